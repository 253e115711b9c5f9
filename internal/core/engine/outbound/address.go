package outbound

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// An instance may be given a new address. What answers there is either the same system, which has moved,
// or a stranger, which would call every earlier call void. Only the same system can repeat a reply
// that the old address gave. So the cell first asks the new address to settle a call that the old one
// answered, which is the quiz. Until it has passed, it is asked about no earlier call.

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

// moveTo is for an epoch that opens at that address, before it takes the place of the latest.
// Disks of format 11 name no address.
func (s *Stream) moveTo(address uint64) {
	if s.Whereabouts == nil {
		s.Whereabouts = &wire.Whereabouts{Address: address}
	}
	if w := s.Whereabouts; w.Address != address {
		w.Former = append(w.Former, &wire.FormerAddress{Address: w.Address, LastEpoch: s.Number, Quiz: string(w.Answered)})
		w.Address, w.Answered = address, nil
	}
}

// formerOf returns nil if the address has not changed since that epoch.
func (s *Stream) formerOf(epoch uint64) *wire.FormerAddress {
	for _, former := range s.Whereabouts.GetFormer() {
		if epoch <= former.LastEpoch {
			return former
		}
	}
	return nil
}

// KeepFormer forgets the former addresses, but for those of these epochs.
func (s *Stream) KeepFormer(epochs []uint64) {
	needed := map[*wire.FormerAddress]bool{}
	for _, epoch := range epochs {
		needed[s.formerOf(epoch)] = true
	}
	s.Whereabouts.Former = slices.DeleteFunc(s.Whereabouts.Former, func(former *wire.FormerAddress) bool { return !needed[former] })
}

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

// NoteAnswered takes the id of a call that the present address has answered.
func (s *Stream) NoteAnswered(call []byte, tick uint64) {
	s.Whereabouts.Answered, s.Whereabouts.AnsweredTick = append(s.Whereabouts.Answered[:0], call...), tick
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
