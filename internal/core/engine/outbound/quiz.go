package outbound

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// This file is for cells at library 0. Such a cell first asks a new address to settle a call that the old
// one answered, which is the quiz. Until the address has passed, it is asked about no earlier call.

// Memory says whether the system at the present address knows what became of an epoch's calls.
type Memory uint8

const (
	// Remembers: the calls went to this address, or it has passed the quiz.
	Remembers Memory = iota
	// Unproven: it has not answered the quiz yet.
	Unproven
	// Stranger: it has failed the quiz in the latest epoch, or the old address had answered nothing to ask about.
	Stranger
)

// maxQuizzed bounds the calls that are kept for WasQuizzed.
const maxQuizzed = 16

// MemoryOf says whether the system may be asked to settle a call of that epoch.
func (s *Stream) MemoryOf(epoch uint64) Memory {
	switch former := s.formerOf(epoch); {
	case former == nil, former.Address == s.Whereabouts.Address:
		return Remembers
	case former.Quiz == "", former.FailedEpoch == s.Number:
		return Stranger
	}
	return Unproven
}

// WantsAnswered reports whether NoteAnswered should follow a reply to a call that was bound under that nonce.
// One in each tick keeps the quiz recent, at no cost to the other calls.
func (s *Stream) WantsAnswered(nonce, tick uint64) bool {
	w := s.Whereabouts
	return w != nil && nonce == s.Nonce && (w.AnsweredTick != tick || len(w.Answered) == 0)
}

// Quiz returns the call to ask about for an epoch that is Unproven. It returns "" if the question has been put in the
// open epoch, and its answer is not overdue.
func (s *Stream) Quiz(epoch, tick uint64, overdue func(askedTick uint64) bool) (call string) {
	w, former := s.Whereabouts, s.formerOf(epoch)
	if former.AskedEpoch == s.Number && !overdue(former.AskedTick) {
		return ""
	}
	former.AskedEpoch, former.AskedTick = s.Number, tick
	if !s.WasQuizzed(former.Quiz) {
		w.Quizzed = append(w.Quizzed[max(len(w.Quizzed)+1-maxQuizzed, 0):], former.Quiz)
	}
	return former.Quiz
}

// Grade takes any answer that a shim has heard, and reports whether it was the one to a quiz.
func (s *Stream) Grade(answer *wire.Reply) (graded bool) {
	w := s.Whereabouts
	if w == nil || answer.Address != w.Address || answer.Shim != s.Shim {
		return false // It may be a copy of the old address's own reply.
	}
	for _, former := range w.Former {
		if former.Quiz != answer.Call || former.AskedEpoch != s.Number {
			continue
		}
		if graded = true; len(answer.Body) == 0 {
			former.FailedEpoch = s.Number
			continue
		}
		if former.Address = w.Address; len(w.Answered) == 0 {
			w.Answered = []byte(former.Quiz)
		}
	}
	return graded
}

// WasQuizzed reports whether a stranger may have been asked about that call. Its log would then call it void.
func (s *Stream) WasQuizzed(call string) bool {
	return slices.Contains(s.Whereabouts.GetQuizzed(), call)
}
