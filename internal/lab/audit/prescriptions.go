package audit

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/history"
)

// A change has no record, so real time places it: it took effect after it was first sent, and before it was first
// answered. This file finds what a prescription can have been between two moments, and holds its answers against that.
// The run must have no restore. lives.go has the moments at which it can have been forgotten.

const (
	active  = "active"
	held    = "held"
	stopped = "stopped"
)

type prescription struct {
	id string
	// sendings are the attempts to change it that were not refused.
	sendings []*answer
	views    []*view
	// orders are those that name it, and doses those of them that released one.
	orders, doses []*order
	// unsure are the removals among those that may not count. strays are for another patient or drug, and count only until it has terms.
	unsure, strays []*order
	// lives begin with the one in which nothing is forgotten, and are in the order of their beginnings.
	lives []*life
}

// A message is a change, however often it was sent.
type message struct {
	history.Change
	asOf           time.Time
	sentUS, doneUS int64
}

// A view is an answer that shows the prescription.
type view struct {
	*answer `json:"-"`
	history.Change
	StatusAsOf string `json:"status_as_of"`
	Doses      int    `json:"doses"`
	Unsettled  bool   `json:"unsettled"`
	Discharged bool   `json:"discharged"`
	// Revision is zero in the answers of a build that doesn't place its changes.
	Revision int64 `json:"revision"`
	Moves    int64 `json:"moves"`
	Position int64 `json:"position"`
}

// allowsADose reports whether it says that one may yet leave. Only a read can say so with 200.
func (v *view) allowsADose() bool {
	return v.HTTP == http.StatusAccepted || v.Unsettled && v.answer.Change == nil
}

// A standing is what a prescription is at one moment. Its terms are nil until some have come.
type standing struct {
	terms  *message
	status string
}

func (h *hospital) prescription(id string) *prescription {
	if h.prescriptions[id] == nil {
		p := &prescription{id: id}
		h.prescriptions[id], p.lives = p, []*life{{prescription: p}}
	}
	return h.prescriptions[id]
}

func (p *prescription) add(o *order) {
	if p.orders = append(p.orders, o); o.isDose() != no {
		p.doses = append(p.doses, o)
	}
}

func (h *hospital) filePrescription(a *answer) {
	p, shows := h.prescription(a.Request.Prescription), a.showsPrescription()
	if a.Change != nil && !a.refused() {
		p.sendings = append(p.sendings, a)
		p.lives[0].take(a, shows)
	}
	if v := (&view{answer: a}); shows && decode(a.Body, v) != nil {
		h.found.add(NoGuess, "malformed_answer", fmt.Sprintf("%s/%s was shown as %s", h.name, p.id, a.Body))
	} else if shows || a.HTTP == http.StatusNotFound {
		p.views = append(p.views, v)
	}
}

func (a *answer) showsPrescription() bool {
	return a.HTTP == http.StatusOK || a.HTTP == http.StatusAccepted
}

// take is told whether the sending has surely reached this life by its end.
func (p *life) take(a *answer, done bool) {
	i := slices.IndexFunc(p.messages, func(m *message) bool { return m.Change == *a.Change })
	if i < 0 {
		i, p.messages = len(p.messages), append(p.messages, &message{*a.Change, parseTime(a.Change.AsOf), never, never})
	}
	m := p.messages[i]
	if m.sentUS = min(m.sentUS, a.StartUS); done {
		m.doneUS = min(m.doneUS, a.EndUS)
	}
}

// beats reports whether a message leaves another of its kind without effect.
func (m *message) beats(other *message) bool {
	if m.Status == stopped || other.Status == stopped {
		return other.Status != stopped
	}
	return m.asOf.After(other.asOf) || m.asOf.Equal(other.asOf) && m.Status == held && other.Status == active
}

// mayHold returns the messages of one kind that can have held at some moment of a period, and nil if none need have.
// The one that is given, if any, is known to have come by then.
func (p *life) mayHold(isStatus bool, during period, given *history.Change) (possible []*message) {
	var come []*message
	for _, m := range p.messages {
		if (m.Status != "") != isStatus || m.sentUS > during.toUS {
			continue
		}
		if possible = append(possible, m); m.doneUS < during.fromUS || given != nil && m.Change == *given {
			come = append(come, m)
		}
	}
	if len(come) == 0 {
		return append(possible, nil)
	}
	return slices.DeleteFunc(possible, func(m *message) bool {
		return slices.ContainsFunc(come, func(other *message) bool { return other.beats(m) })
	})
}

func (p *life) standings(during period, given *history.Change) (all []standing) {
	for _, terms := range p.mayHold(false, during, given) {
		for _, status := range p.mayHold(true, during, given) {
			s := standing{terms, active}
			if status != nil {
				s.status = status.Status
			}
			if !slices.Contains(all, s) {
				all = append(all, s)
			}
		}
	}
	return all
}

func (v *view) shows(s standing) bool {
	shown := v.Change
	shown.Status, shown.Why = "", ""
	return (v.Status == s.status || v.Discharged && v.Status == stopped) && (s.terms == nil && shown == history.Change{} || s.terms != nil && shown == s.terms.Change)
}

// firstHoldUS is when the first hold or stop of the order's prescription was sent.
func (h *hospital) firstHoldUS(o *order) int64 {
	if o.fields.Prescription == "" {
		return never
	}
	return h.prescription(o.fields.Prescription).lives[0].firstSentUS(func(m *message) bool { return m.Status == held || m.Status == stopped })
}

func (p *life) firstSentUS(such func(*message) bool) int64 {
	us := int64(never)
	for _, m := range p.messages {
		if such(m) {
			us = min(us, m.sentUS)
		}
	}
	return us
}

func (h *hospital) checkPrescriptions() {
	for _, id := range slices.Sorted(maps.Keys(h.prescriptions)) {
		for _, v := range h.prescriptions[id].views {
			if promise, rule, what := h.flawInEvery(h.prescriptions[id].livesBy(v.EndUS), v); rule != "" {
				h.found.add(promise, rule, fmt.Sprintf("%s/%s got %d at %d, %s", h.name, id, v.HTTP, v.EndUS, what), h.prescriptions[id].doses...)
			}
		}
	}
}

// flawInEvery returns the flaw in the last life, unless there is one that the view fits.
func (h *hospital) flawInEvery(lives []*life, v *view) (promise Promise, rule, what string) {
	for _, p := range lives {
		if promise, rule, what = h.flawIn(p, v); rule == "" {
			break
		}
	}
	return promise, rule, what
}

// mayBeUnder reports whether a movement names the prescription, itself or by way of the doses that it names.
func (h *hospital) mayBeUnder(m *order, prescription string) bool {
	const mostSteps = 3 // A return, its removal, and the order of that.
	for range mostSteps {
		if m == nil || m.fields.Prescription == prescription {
			break
		}
		m = h.byID[m.fields.Of]
	}
	return m != nil && m.fields.Prescription == prescription
}

func (h *hospital) flawIn(p *life, v *view) (promise Promise, rule, what string) {
	count := func(orders []*order, such func(*order) bool) (n int) {
		for _, o := range orders {
			if such(o) {
				n++
			}
		}
		return n
	}
	wasSent := func(o *order) bool { return o.sentUS <= v.EndUS }
	mayHaveCome := func(o *order) certainty { return certainly(wasSent(o)) }
	// A movement counts from its first answer, unless the view is a change's 202.
	hadCome := func(o *order) certainty {
		return certainly(o.endedUS < v.StartUS || o.isMovement() && o.seenUS < v.StartUS && v.HTTP == http.StatusOK)
	}
	mayLag := v.HTTP == http.StatusAccepted && slices.ContainsFunc(h.orders, func(o *order) bool {
		return o.isMovement() && wasSent(o) && o.endedUS >= v.StartUS && h.mayBeUnder(o, p.id)
	})
	least := count(p.doses, func(o *order) bool { return min(hadCome(o), p.counts(o), o.remains(mayHaveCome)) == yes })
	most := count(p.doses, func(o *order) bool { return min(mayHaveCome(o), p.counts(o), o.remains(hadCome)) != no })
	if v.Patient == "" {
		most += len(p.strays)
	}
	discharged := h.discharged(p, period{v.StartUS, v.EndUS})
	resumedUS := p.firstSentUS(func(m *message) bool {
		return v.Status == held && m.Status == active && m.asOf.After(parseTime(v.StatusAsOf))
	})
	resumedUS = min(resumedUS, p.mayEndUS(v.StartUS))
	leftUnderIt := func(o *order) bool { return p.counts(o) == yes && (resumedUS == never || h.placedByUS(o) < resumedUS) }
	switch {
	case v.HTTP == http.StatusNotFound:
		if slices.ContainsFunc(p.messages, func(m *message) bool { return m.doneUS < v.StartUS }) {
			return Durable, "prescription_lost", "after a change of it had been answered"
		}
	case !slices.ContainsFunc(p.standings(period{v.StartUS, v.EndUS}, v.answer.Change), v.shows):
		return Serial, "wrong_prescription", fmt.Sprintf("and no order of its changes gives %+v", v.Change)
	case discharged == certainly(!v.Discharged):
		return Serial, "wrong_discharge", fmt.Sprintf("and discharged is %t", v.Discharged)
	case v.Doses < least || v.Doses > most:
		return Serial, "wrong_count", fmt.Sprintf("with %d doses, where %d to %d had been released", v.Doses, least, most)
	case v.allowsADose() && !mayLag && (v.Status == active || count(p.orders, wasSent) == 0):
		return NoGuess, "unsettled_for_nothing", "though it is active or has had no order"
	case !v.allowsADose() && v.Status != active && v.Doses < count(p.doses, func(o *order) bool {
		return !o.isMovement() && o.remains(mayHaveCome) == yes && leftUnderIt(o)
	}):
		return NoGuess, "released_after_stop", fmt.Sprintf("as %s with %d doses, and another left afterwards", v.Status, v.Doses)
	}
	return promise, "", ""
}
