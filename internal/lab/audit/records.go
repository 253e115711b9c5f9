package audit

import (
	"fmt"
	"net/http"
)

// summarize works out, from the answers and the logs, which order was admitted
// under this id, when, and with what replies.
func (o *order) summarize() {
	var newestUS int64
	for _, a := range o.answers {
		if a.record == nil {
			continue
		}
		o.seenUS = min(o.seenUS, a.EndUS)
		if a.record.Position != 0 {
			o.placedUS = min(o.placedUS, a.EndUS)
		}
		if a.record.final() && a.EndUS < o.endedUS {
			o.record, o.endedUS = a.record, a.EndUS
		} else if o.endedUS == never && (o.record == nil || a.supersedes(o.record, newestUS)) {
			o.record, newestUS = a.record, a.StartUS
		}
	}
	for s := range systems {
		o.agreed[s] = o.agreedReply(s)
	}
	if o.record != nil {
		o.fields = o.record.Request
	} else if o.isMovement() {
		o.inferMovement()
	} else {
		o.inferFields()
	}
	for _, a := range o.answers {
		if a.Op == opOrder && !a.refused() && sameOrder(a.Request, o.fields) {
			o.sentUS = min(o.sentUS, a.StartUS)
		}
	}
}

// supersedes compares two unfinished records, the second from an attempt that began at startUS.
func (a *answer) supersedes(other *record, startUS int64) bool {
	if (a.record.Position == 0) != (other.Position == 0) {
		return other.Position == 0
	}
	return a.StartUS >= startUS
}

// agreedReply prefers the log to any record, but a pharmacist to the log.
func (o *order) agreedReply(s system) *reply {
	var logged *reply
	if o.actions[s] != nil {
		logged = &o.actions[s].reply
	}
	for _, a := range o.answers {
		if a.record == nil {
			continue
		}
		text := a.record.reply(s)
		if text == nil || logged != nil && sameJSON(text, logged.text) {
			continue
		}
		if told := (&reply{text: text}); decode(text, told) == nil && told.manual() {
			return told
		}
	}
	return logged
}

// inferFields picks, among different orders sent under one id and never
// answered, the one that explains the logs.
func (o *order) inferFields() {
	for _, a := range o.answers {
		if a.Op != opOrder || a.refused() {
			continue
		}
		o.fields = a.Request
		explains := true
		for s := range systems {
			explains = explains && (o.actions[s] == nil || o.actions[s].request == o.request(s))
		}
		if explains {
			return
		}
	}
}

// checkRecords checks that all answers about an order tell one story, which
// only moves forward.
func (h *hospital) checkRecords(o *order) {
	if o.seenUS < o.sentUS {
		h.found.add(NoGuess, "record_of_nothing", "a record came back for an order that had not been sent, or only refused", o)
	}
	repliedUS, admittedUS := o.repliedUS(), h.admittedByUS(o)
	for _, a := range o.answers {
		if a.record != nil {
			h.checkRecord(o, a, repliedUS)
			continue
		}
		// With no record, the order that has the id may be a rival that the logs can't tell from this one.
		denied := a.notFound() || o.record != nil && a.Op == opOrder && a.HTTP == http.StatusUnprocessableEntity && sameOrder(a.Request, o.fields)
		if denied && a.StartUS > admittedUS && !h.mayHaveExpired(o, a.EndUS) {
			h.found.add(Durable, "record_lost", fmt.Sprintf("%s answered %d at %d, though the order was admitted by %d", a.Op, a.HTTP, a.EndUS, admittedUS), o)
		}
	}
}

// repliedUS is when each system's reply was first seen in a record.
func (o *order) repliedUS() [systems]int64 {
	firstUS := [systems]int64{never, never, never, never}
	for _, a := range o.answers {
		for s := range systems {
			if a.record != nil && a.record.reply(s) != nil {
				firstUS[s] = min(firstUS[s], a.EndUS)
			}
		}
	}
	return firstUS
}

// admittedByUS is when a client or any log first showed that the order had been admitted.
func (h *hospital) admittedByUS(o *order) int64 {
	us := o.seenUS
	for _, called := range o.actions {
		if called != nil && called.atUS != 0 {
			us = min(us, called.atUS+h.ClockSlack.Microseconds())
		}
	}
	return us
}

// placedByUS is when a client or the cabinet's log first showed that the order had a position.
func (h *hospital) placedByUS(o *order) int64 {
	if called := o.actions[cabinet]; called != nil && called.atUS != 0 {
		return min(o.placedUS, called.atUS+h.ClockSlack.Microseconds())
	}
	return o.placedUS
}

func (h *hospital) checkRecord(o *order, a *answer, repliedUS [systems]int64) {
	got, want := a.record, o.record
	switch {
	case a.Op == opOrder && !sameOrder(a.Request, got.Request):
		h.found.add(NoGuess, "wrong_order", fmt.Sprintf("sent %+v, and got the record of %+v", a.Request, got.Request), o)
	case !sameOrder(got.Request, want.Request):
		h.found.add(Durable, "record_changed", fmt.Sprintf("both %+v and %+v were admitted", want.Request, got.Request), o)
	case !got.AdmittedAt.Equal(want.AdmittedAt):
		h.found.add(Durable, "record_changed", fmt.Sprintf("admitted both at %v and at %v", want.AdmittedAt, got.AdmittedAt), o)
	case got.Admission != want.Admission:
		h.found.add(Durable, "record_changed", fmt.Sprintf("admitted both as number %d and as %d", want.Admission, got.Admission), o)
	case got.Position == 0 && (got.final() || got.reply(cabinet) != nil || h.Total || a.StartUS > h.placedByUS(o)):
		h.found.add(Durable, "position_missing", fmt.Sprintf("%s with no position at %d", got.State, a.StartUS), o)
	case got.Cell != want.Cell, got.Position != 0 && got.Position != want.Position, got.Moves != want.Moves:
		h.found.add(Durable, "position_changed", fmt.Sprintf("both %s:%d and %s:%d", want.Cell, want.Position, got.Cell, got.Position), o)
	case got.final() && !sameOutcome(got, want):
		h.found.add(Durable, "record_changed", fmt.Sprintf("ended as %s, and differently as %s", want.outcome(), got.outcome()), o)
	case !got.final() && a.StartUS > o.endedUS:
		h.found.add(Durable, "record_regressed", fmt.Sprintf("%s at %d, after %s at %d", got.State, a.StartUS, want.State, o.endedUS), o)
	}
	for s := range systems {
		text := got.reply(s)
		switch {
		case text != nil && (o.agreed[s] == nil || !sameJSON(text, o.agreed[s].text)):
			h.found.add(NoGuess, "invented_reply", fmt.Sprintf("%s never replied %s", s, text), o)
		case text == nil && repliedUS[s] != never && (got.final() || a.StartUS > repliedUS[s]):
			h.found.add(Durable, "reply_lost", fmt.Sprintf("a later record lacks the %s's reply", s), o)
		}
	}
}

func sameOutcome(a, b *record) bool {
	for s := range systems {
		if !sameJSON(a.reply(s), b.reply(s)) {
			return false
		}
	}
	return a.State == b.State && a.Reason == b.Reason && a.DailyTotal == b.DailyTotal
}

func (r *record) outcome() string {
	return fmt.Sprintf("%s (reason %q, daily_total %d)", r.State, r.Reason, r.DailyTotal)
}

// mayHaveExpired counts retention from the earliest moment of admission.
func (h *hospital) mayHaveExpired(o *order, atUS int64) bool {
	return atUS-o.sentUS >= (h.Retention - h.ClockSlack).Microseconds()
}
