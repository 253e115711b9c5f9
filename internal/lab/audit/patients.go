package audit

import (
	"fmt"
	"net/http"
	"slices"

	"larchfield.example/unidose/internal/lab/history"
)

// A link or a discharge has no record, so real time places it, as it does a change of a prescription.

// A link is all the messages about one pair of ids.
type link struct {
	ends [2]string
	// sentUS is when one was first sent, madeUS when one was first answered, and settledUS when that was with 200.
	sentUS, madeUS, settledUS int64
	// undoSentUS is the first sending of an unlink.
	undoSentUS int64
	answers    []*answer
}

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
	ends := [2]string{min(a.Request.Patient, a.Request.SameAs), max(a.Request.Patient, a.Request.SameAs)}
	i := slices.IndexFunc(h.links[ends[0]], func(l *link) bool { return l.ends == ends })
	l := &link{ends: ends, sentUS: never, madeUS: never, settledUS: never, undoSentUS: never}
	if i >= 0 {
		l = h.links[ends[0]][i]
	} else {
		h.links[ends[0]], h.links[ends[1]] = append(h.links[ends[0]], l), append(h.links[ends[1]], l)
	}
	if l.answers = append(l.answers, a); a.Op == opUnlink {
		l.undoSentUS = min(l.undoSentUS, sentUS)
	} else {
		l.sentUS, l.madeUS, l.settledUS = min(l.sentUS, sentUS), min(l.madeUS, madeUS), min(l.settledUS, settledUS)
	}
}

// holds says whether the link does all through a period.
func (l *link) holds(during period) certainty {
	switch {
	case l.sentUS > during.toUS, l.isUndoneFor(during):
		return no
	case l.madeUS < during.fromUS && l.undoSentUS > during.toUS:
		return yes
	}
	return maybe
}

// isUndoneFor reports whether an unlink had been answered that came after each of the link's messages so far. A resend is no new message.
func (l *link) isUndoneFor(during period) bool {
	return slices.ContainsFunc(l.answers, func(undo *answer) bool {
		if undo.Op != opUnlink || !undo.wasTaken() || undo.EndUS >= during.fromUS {
			return false
		}
		return !slices.ContainsFunc(l.answers, func(made *answer) bool {
			cameFirst := func(a *answer) bool {
				return a.Op == opLink && a.Request.OrderedAt == made.Request.OrderedAt && a.wasTaken() && a.EndUS < undo.StartUS
			}
			return made.Op == opLink && made.StartUS <= during.toUS && !slices.ContainsFunc(l.answers, cameFirst)
		})
	})
}

// kin has the ids that may be one patient's.
type kin map[string]certainty

// kinOf follows the links that hold, as the function says.
func (h *hospital) kinOf(patient string, holds func(*link) certainty) kin {
	found := kin{patient: yes}
	for next := []string{patient}; len(next) > 0; next = next[1:] {
		for _, l := range h.links[next[0]] {
			for _, end := range l.ends {
				if sure := min(found[next[0]], holds(l)); sure > found[end] {
					found[end], next = sure, append(next, end)
				}
			}
		}
	}
	return found
}

func (h *hospital) kinDuring(patient string, during period) kin {
	return h.kinOf(patient, func(l *link) certainty { return l.holds(during) })
}

// kinOfOrder is for an order's checks. For those of a dose that left after a link's 200, the link holds.
func (h *hospital) kinOfOrder(o *order, atRelease bool) kin {
	during, unreleasedUS := period{o.sentUS, o.endedUS}, o.unreleasedUS()
	return h.kinOf(o.fields.Patient, func(l *link) certainty {
		if atRelease && o.released() && l.settledUS < unreleasedUS && l.undoSentUS > o.endedUS {
			return yes
		}
		return l.holds(during)
	})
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
	now, ever := h.kinDuring(patient, during), h.kinOf(patient, func(l *link) certainty { return min(maybe, certainly(l.sentUS <= during.toUS)) })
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
