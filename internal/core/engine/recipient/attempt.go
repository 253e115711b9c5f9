package recipient

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

// UnknownAddress stands for that of a disk's format which kept none.
const UnknownAddress = 0

// maxCalls bounds the answered calls among an attempt's quizzes: one from before it was sent, one from when its
// reply was first missed, and the latest. A successor may have given the later ones, and a stale copy would know the earlier.
const maxCalls = 3

// An Attempt is one that is out. Its Recipient is nil until its reply is missed, or its epoch is no longer the latest.
type Attempt struct {
	*wire.Recipient
	// IsLatest says that it went in its instance's latest epoch.
	IsLatest bool
	SentTick uint64
}

// Describe returns what is now known of the attempt's recipient.
//
// The first quiz is the proof, so it is always a reply of the attempt's own connection. The others can only refuse a void.
func (c Controller) Describe(a Attempt) *wire.Recipient {
	w, r := c.w, a.Recipient
	if r == nil {
		r = &wire.Recipient{Address: w.Address}
	}
	switch {
	case r.Interrupted, r.UnprovenVoid, r.Address != w.Address:
		return r
	case len(r.Quizzes) > 0:
	case !a.IsLatest, !c.isIdentified():
		return r
	default:
		if w.NamedHere {
			addQuiz(r, w.Store)
		}
		addQuiz(r, c.answeredBefore(a.SentTick))
		addQuiz(r, w.Displaced)
	}
	addQuiz(r, string(w.Answered))
	return r
}

// addQuiz lets a further one take the place of the last.
func addQuiz(r *wire.Recipient, id string) {
	if id == "" || slices.Contains(r.Quizzes, id) {
		return
	}
	room := maxCalls
	if len(r.Quizzes) > 0 && callid.IsStore(r.Quizzes[0]) {
		room++
	}
	r.Quizzes = append(r.Quizzes[:min(len(r.Quizzes), room-1)], id)
}

// CheckHearsay gives a converted attempt its quizzes, if one of them went on its own connection. That one is the proof.
func (a Attempt) CheckHearsay(wentWithIt func(call string) bool) {
	if len(a.GetHearsay()) == 0 {
		return
	}
	if proof := slices.IndexFunc(a.Hearsay, wentWithIt); proof >= 0 {
		a.Quizzes = a.Hearsay
		a.Quizzes[0], a.Quizzes[proof] = a.Quizzes[proof], a.Quizzes[0]
	}
	a.Hearsay = nil
}

// LacksProof reports whether the attempt has no quiz, and can get none but from Reveal.
func (a Attempt) LacksProof() bool {
	if a.Recipient == nil || len(a.Quizzes) > 0 {
		return false
	}
	return a.Interrupted || !a.IsLatest
}

// Reveal takes another call of the attempt's epoch that has been answered. That was performed by the same controller,
// except in an earlier format, whose epochs could have sockets to several.
func (a Attempt) Reveal(call string) {
	if !a.Converted {
		a.Quizzes, a.Interrupted, a.UnprovenVoid = []string{call}, true, false
	}
}

func (a Attempt) wentTo(address uint64) bool {
	return a.GetAddress() == address || a.GetAddress() == UnknownAddress
}

// A Verdict says what a void is worth.
type Verdict uint8

const (
	// Unproven: the attempt is left to a person.
	Unproven Verdict = iota
	// Premature: its question was put before the attempt had a quiz, so the next may do better.
	Premature
	// Believed: the attempt was never performed.
	Believed
)

// Judge weighs a void. A copy at another address might pass every quiz, so none from there is believed.
func (a Attempt) Judge(void *wire.Reply) Verdict {
	switch {
	case void.FailedQuiz, !a.wentTo(void.Address):
		return Unproven
	case void.Proven:
		return Believed
	case len(a.GetQuizzes()) > 0:
		return Premature
	}
	return Unproven
}

// MayGetAnothersVoid reports whether a void that is still on its way could have passed its quizzes, and yet not be the recipient's.
func (c Controller) MayGetAnothersVoid(a Attempt) bool {
	return a.GetUnprovenVoid() || !a.wentTo(c.w.Address)
}
