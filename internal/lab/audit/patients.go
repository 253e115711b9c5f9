package audit

import (
	"fmt"
	"net/http"

	"larchfield.example/unidose/internal/lab/history"
)

// A discharge has no record, so real time places it, as it does a change of a prescription.

type discharge struct {
	history.Request
	atUS                      int64
	sentUS, madeUS, settledUS int64
}

func (a *answer) wasTaken() bool { return a.HTTP == http.StatusOK || a.HTTP == http.StatusAccepted }

// times returns never for each that the answer does not show.
func (a *answer) times() (sentUS, madeUS, settledUS int64) {
	sentUS, madeUS, settledUS = a.StartUS, never, never
	if a.wasTaken() {
		madeUS = a.EndUS
	}
	if a.HTTP == http.StatusOK {
		settledUS = a.EndUS
	}
	return sentUS, madeUS, settledUS
}

func (h *hospital) filePatient(a *answer) {
	if a.refused() {
		return
	}
	sentUS, madeUS, settledUS := a.times()
	if a.Op == opDischarge {
		h.discharges = append(h.discharges, discharge{a.Request, parseTime(a.Request.OrderedAt).UnixMicro(), sentUS, madeUS, settledUS})
		return
	}
	h.fileLink(a)
}

// unreleasedUS is the last time at which the cell is known to have had no word of the order's release.
func (o *order) unreleasedUS() int64 {
	us := o.sentUS
	for _, a := range o.answers {
		if a.record != nil && a.record.reply(cabinet) == nil {
			us = max(us, a.StartUS)
		}
	}
	return us
}

// dischargedSo says whether the patient had a discharge that does something, as the function says, all through a period.
// One that a link has brought stays, whatever becomes of the link.
func (h *hospital) dischargedSo(patient string, does func(discharge) certainty, during period) (found certainty) {
	if len(h.discharges) == 0 {
		return no
	}
	now, ever := h.kinDuring(patient, during), h.kinUntil(patient, during.toUS)
	for _, d := range h.discharges {
		switch {
		case d.sentUS > during.toUS || ever[d.Patient] == no || does(d) == no:
		case d.madeUS < during.fromUS && now[d.Patient] == yes && does(d) == yes:
			return yes
		default:
			found = maybe
		}
	}
	return found
}

func certainly(is bool) certainty {
	if is {
		return yes
	}
	return no
}

// discharged says whether a discharge had stopped the prescription. All the terms that it has had count.
func (h *hospital) discharged(p *life, during period) (found certainty) {
	for _, m := range p.messages {
		if m.Status == "" && m.sentUS <= during.toUS {
			found = max(found, min(h.dischargedSo(m.Patient, m.isStoppedBy, during), max(maybe, certainly(m.doneUS < during.fromUS))))
		}
	}
	return found
}

// mayBeCutOff reports whether a discharge can have cancelled the order.
func (h *hospital) mayBeCutOff(o *order) bool {
	during := period{o.sentUS, o.endedUS}
	return h.dischargedSo(o.fields.Patient, h.cancels(o), during) != no ||
		o.fields.Prescription != "" && h.discharged(h.prescription(o.fields.Prescription).lives[0], during) != no
}

// checkDischarges holds that no dose which is dated before a discharge leaves after its 200, and that one which comes later is cancelled.
func (h *hospital) checkDischarges(o *order) {
	if len(h.discharges) == 0 || o.isMovement() || o.sentUS == never {
		return
	}
	cancels := h.cancels(o)
	if h.dischargedSo(o.fields.Patient, cancels, period{o.sentUS, o.endedUS}) == yes && (o.actions[cabinet] != nil || o.acknowledged()) {
		h.found.add(NoGuess, "served_after_discharge", "it is dated before a discharge that was answered before it was sent, and was not cancelled", o)
	}
	for _, d := range h.discharges {
		if o.released() && d.Patient == o.fields.Patient && cancels(d) == yes && d.settledUS < o.unreleasedUS() {
			h.found.add(NoGuess, "released_after_discharge", fmt.Sprintf("its dose left after its patient's discharge had got 200 at %d", d.settledUS), o)
		}
	}
}
