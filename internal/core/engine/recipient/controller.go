// Package recipient decides whose void is believed.
//
// Any controller calls an attempt void if it has never heard of it, and a spare or a copy may have taken the place of
// the one that had the call. So a void needs proof. It must come on the socket that took the call, or its author must
// repeat a reply that the call's own connection had given. The ids of such replies are the attempt's quizzes, which a
// shim puts after the void. A reply needs no proof, since only the recipient can have it.
//
// An epoch has one connection. It gets no call until it has answered a challenge: a settle for the name of its
// database, or else for the last answered call. So even an epoch's first call has a quiz.
package recipient

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/wire"
)

// Controller is what a cell knows of whoever answers for one instance.
type Controller struct{ w *wire.Whereabouts }

// Known returns the one that has that state, which only it may change.
func Known(state *wire.Whereabouts) Controller { return Controller{state} }

// Connect is for an epoch that opens. All that was known is hearsay until its connection has repeated it.
func (c Controller) Connect(open *wire.OpenEpoch) {
	c.Disconnect()
	switch c.w.Address = open.Address; {
	case !open.Settle:
	case open.Abilities.GetStore():
		c.w.Challenge = callid.AskStore
	default:
		c.ChallengeHearsay()
	}
}

// Disconnect is for an epoch that is no longer the latest.
func (c Controller) Disconnect() {
	w := c.w
	w.AnsweredHere, w.NamedHere, w.Earlier = false, false, nil
	w.Challenge, w.ChallengeTick = "", 0
}

// DoubtsName reports whether an attempt's first failed quiz suggests that the name which its connection gave is out of date.
// A gateway, or an application's own code, may keep a connection open while its database is replaced.
func (c Controller) DoubtsName(a Attempt, void *wire.Reply) bool {
	isNews := void.FailedQuiz && a.IsLatest && !a.GetUnprovenVoid()
	return isNews && c.w.NamedHere && slices.Contains(a.GetQuizzes(), c.w.Store)
}

// AskNameAgain takes the connection for a new one.
func (c Controller) AskNameAgain() {
	c.Disconnect()
	c.w.Challenge = callid.AskStore
}

// isIdentified reports whether the latest epoch's connection has given a reply that could be a quiz.
func (c Controller) isIdentified() bool { return c.w.AnsweredHere || c.w.NamedHere }

// ChallengeHearsay has a connection that has said nothing asked about the last answered call, if there is one.
func (c Controller) ChallengeHearsay() {
	if !c.isIdentified() && !c.IsChallenged() {
		c.w.Challenge = string(c.w.Answered)
	}
}

// IsChallenged reports whether the connection must answer before it gets a call.
func (c Controller) IsChallenged() bool { return c.w.Challenge != "" }

// ChallengedAt returns the tick at which the challenge was put. It reports false if it is yet to be.
func (c Controller) ChallengedAt() (tick uint64, put bool) {
	return c.w.ChallengeTick, c.w.ChallengeTick != 0
}

// PutChallenge returns the id to settle. The shim repeats the question until it is answered.
func (c Controller) PutChallenge(tick uint64) (id string) {
	c.w.ChallengeTick = max(tick, 1)
	return c.w.Challenge
}

// Awaits reports whether that answers the present challenge.
func (c Controller) Awaits(answer *wire.ChallengeAnswer) bool {
	return c.IsChallenged() && answer.GetCall() == c.w.Challenge
}

// IsAnother reports whether an awaited answer shows that earlier epochs went to another database.
func (c Controller) IsAnother(answer *wire.ChallengeAnswer) bool {
	if callid.IsStore(answer.Call) {
		return answer.Quiz != "" && answer.Quiz != c.w.Store
	}
	return answer.Quiz == ""
}

// Grade takes an awaited answer. A system that names no database is next asked about the last answered call.
func (c Controller) Grade(answer *wire.ChallengeAnswer) {
	w := c.w
	if c.IsAnother(answer) && !w.AnsweredHere {
		w.Answered, w.Displaced = nil, ""
	}
	w.Challenge, w.ChallengeTick = "", 0
	if callid.IsStore(answer.Call) {
		w.Store, w.NamedHere = answer.Quiz, answer.Quiz != ""
	} else if answer.Quiz != "" && !w.AnsweredHere {
		displaced := w.Displaced
		c.KnowOnlyBy(answer.Quiz)
		w.Displaced = displaced
	}
	c.ChallengeHearsay()
}

// NoteAnswered takes a call that went on the latest epoch's connection, and has just been answered. It keeps
// enough earlier ones to look back by that many ticks.
func (c Controller) NoteAnswered(call []byte, tick, lookBack uint64) {
	w := c.w
	w.Answered, w.AnsweredTick, w.AnsweredHere, w.Displaced = append(w.Answered[:0], call...), tick, true, ""
	latest := w.Earlier[max(len(w.Earlier)-1, 0):]
	if len(latest) == 0 || tick > latest[0].Tick+lookBack {
		w.Earlier = append(latest, &wire.AnsweredCall{Call: string(call), Tick: tick})
	}
}

// Prefetch readies NoteAnswered, in two stages.
func (c Controller) Prefetch(burst *prefetch.Burst, second bool) {
	switch last := len(c.w.Earlier) - 1; {
	case last < 0:
	case second:
		prefetch.Add(burst, &c.w.Earlier[last].Tick)
	default:
		prefetch.Add(burst, &c.w.Earlier[last])
		prefetch.AddStart(burst, c.w.Answered, 64)
	}
}

// NoteDoubtAnswered is NoteAnswered for an attempt whose reply was missed. A stale copy may know it, and not a
// call that its recipient has answered since it was sent. So that one stays a quiz until the next reply.
func (c Controller) NoteDoubtAnswered(a Attempt, call []byte, tick, lookBack uint64) {
	later := c.w.Displaced
	if later == "" {
		later = string(c.w.Answered)
	}
	isLater := c.w.AnsweredTick >= a.SentTick && slices.Contains(a.GetQuizzes(), later)
	if c.NoteAnswered(call, tick, lookBack); isLater && !a.UnprovenVoid {
		c.w.Displaced = later
	}
}

// KnowOnlyBy takes a call that the latest epoch's connection answered before any that is awaited was sent.
func (c Controller) KnowOnlyBy(call string) {
	c.w.Earlier = nil
	c.NoteAnswered([]byte(call), 0, 0)
}

// NoteHearsay takes an earlier epoch's attempt that has just been answered. The report may be a resent one, so
// it does not show that the present connection knows the call.
func (c Controller) NoteHearsay(a Attempt, call string) {
	switch w := c.w; {
	case !a.wentTo(w.Address):
	case w.NamedHere && !slices.Contains(a.GetQuizzes(), w.Store):
	case len(w.Answered) > 0:
		w.Displaced = call
	default:
		w.Answered = []byte(call)
	}
}

// answeredBefore returns a recent call that was answered before the tick, or else the first that is kept.
func (c Controller) answeredBefore(tick uint64) (call string) {
	if c.w.AnsweredTick < tick {
		return string(c.w.Answered)
	}
	for i, answered := range c.w.Earlier {
		if i == 0 || answered.Tick < tick {
			call = answered.Call
		}
	}
	return call
}
