package outbound

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A stream keeps the addresses that its calls went to, and some calls that were answered at each.
// By those the engine knows the controller that had a call from one that has taken its place.

// moveTo is for an epoch that opens at that address, before it takes the place of the latest.
func (s *Stream) moveTo(address uint64) {
	if s.Whereabouts == nil {
		s.Whereabouts = &wire.Whereabouts{Address: address}
	}
	if w := s.Whereabouts; w.Address != address {
		w.Former = append(w.Former, &wire.FormerAddress{Address: w.Address, LastEpoch: s.Number, Quiz: string(w.Answered)})
		w.Address, w.Answered, w.Earlier, w.Displaced = address, nil, nil, ""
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

// UnknownAddress stands for that of a disk's format which kept none.
const UnknownAddress = 0

// WentTo reports whether that epoch's calls may have gone to the address.
func (s *Stream) WentTo(epoch, address uint64) bool {
	own := s.Whereabouts.GetAddress()
	if former := s.formerOf(epoch); former != nil {
		own = former.Address
	}
	return own == address || own == UnknownAddress
}

// NoteAnswered takes the id of a call that the present address has answered.
func (s *Stream) NoteAnswered(call []byte, tick uint64) {
	if w := s.Whereabouts; w != nil {
		w.Answered, w.AnsweredTick, w.Displaced = append(w.Answered[:0], call...), tick, ""
	}
}

// NoteDisplaced follows NoteAnswered, and keeps one more call until the next.
func (s *Stream) NoteDisplaced(call string) {
	if w := s.Whereabouts; w != nil {
		w.Displaced = call
	}
}

// KnowOnlyBy takes a call that was answered before any that is awaited was sent. Earlier ones may be a retired controller's.
func (s *Stream) KnowOnlyBy(call string) {
	s.NoteAnswered([]byte(call), 0)
	if w := s.Whereabouts; w != nil {
		w.Earlier = []*wire.AnsweredCall{{Call: string(w.Answered)}}
	}
}

// Forget takes an answered call that the present controller does not know. It knows none of the earlier ones either.
func (s *Stream) Forget(call string) {
	w := s.Whereabouts
	if w.Earlier, w.Displaced = nil, ""; string(w.Answered) == call {
		w.Answered = nil
	}
}

// KeepAnswered follows NoteAnswered. It keeps enough for AnsweredBefore to look back by that many ticks.
func (s *Stream) KeepAnswered(ticks uint64) {
	w := s.Whereabouts
	if w == nil {
		return
	}
	latest := w.Earlier[max(len(w.Earlier)-1, 0):]
	if len(latest) == 0 || w.AnsweredTick > latest[0].Tick+ticks {
		w.Earlier = append(latest, &wire.AnsweredCall{Call: string(w.Answered), Tick: w.AnsweredTick})
	}
}

// LastAnswered returns the latest call that was answered at that epoch's address, or "".
func (s *Stream) LastAnswered(epoch uint64) string {
	if former := s.formerOf(epoch); former != nil {
		return former.Quiz
	}
	return string(s.Whereabouts.GetAnswered())
}

// AnsweredBefore returns a recent call that was answered there before the tick, or else the first that is kept.
func (s *Stream) AnsweredBefore(epoch, tick uint64) (call string) {
	if s.formerOf(epoch) != nil || s.Whereabouts.GetAnsweredTick() < tick {
		return s.LastAnswered(epoch)
	}
	for i, answered := range s.Whereabouts.GetEarlier() {
		if i == 0 || answered.Tick < tick {
			call = answered.Call
		}
	}
	return call
}
