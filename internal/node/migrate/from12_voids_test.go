package migrate

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"larchfield.example/unidose/internal/core/engine/recipient"
	"larchfield.example/unidose/internal/core/wire"
)

// withDoubt is a state of format 12. Its cabinet is in epoch 5 at address 9, and has a call that was sent at tick 50.
func withDoubt(epoch uint64, place *wire.Whereabouts, known *wire.Recipient) *message {
	place.Address = 9
	call := &wire.Call{Stage: wire.Call_BOUND, Epoch: epoch, Instance: "east", Binding: &wire.Binding{Tick: 50, Recipient: known}}
	return decode(wire.Marshal(&wire.EngineState{
		Epochs: []*wire.Epoch{{System: "cabinet", Instance: "east", Number: 5, Open: true, Settle: true, Whereabouts: place}},
		Tasks:  []*wire.Task{{CallNames: "formulary cabinet", Calls: []*wire.Call{{Stage: wire.Call_ANSWERED}, call}}},
	}))
}

func TestNoVoidOfAConvertedDoubtCanBeProven(t *testing.T) {
	at := func(tick uint64) *wire.Whereabouts {
		return &wire.Whereabouts{Answered: []byte("last"), AnsweredTick: tick}
	}
	placeOf := func(state *message) *message { return state.child(8).child(epochWhereabouts) }
	for name, test := range map[string]struct {
		state   *message
		edit    func(state *message)
		address uint64
	}{
		"with quizzes":                 {state: withDoubt(4, at(60), &wire.Recipient{Quizzes: []string{"own"}}), address: 9},
		"with none":                    {state: withDoubt(4, at(40), &wire.Recipient{}), address: 9},
		"after an answer":              {state: withDoubt(4, at(40), nil), address: 9},
		"before its epoch's answer":    {state: withDoubt(5, at(60), nil), address: 9},
		"before a later epoch's":       {state: withDoubt(4, at(60), nil), address: 9},
		"at a system that has no word": {state: withDoubt(5, &wire.Whereabouts{}, nil), address: 9},
		"marked as a stranger's": {state: withDoubt(5, at(40), &wire.Recipient{Quizzes: []string{"old"}}), address: 9, edit: func(state *message) {
			state.child(9).child(11).child(6).child(840).setUint(recipientStranger, 1)
		}},
		"sent to a stranger": {state: withDoubt(5, at(40), nil), address: 9, edit: func(state *message) {
			placeOf(state).setUint(placeStranger, 1)
		}},
		"at a former address": {state: withDoubt(4, at(40), nil), address: 7, edit: func(state *message) {
			former := placeOf(state).addChild(placeFormer)
			former.set(&field{number: formerAddress, kind: protowire.Fixed64Type, scalar: 7})
			former.setUint(formerLastEpoch, 4)
			former.setBytes(3, []byte("former"))
		}},
	} {
		if test.edit != nil {
			test.edit(test.state)
		}
		if err := demandProof(&disk{state: test.state}); err != nil {
			t.Fatal(err)
		}
		var state wire.EngineState
		if encoded, err := test.state.encode(); err != nil || state.UnmarshalVT(encoded) != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if got := state.Tasks[0].Calls[1].Binding.Recipient; !got.EqualVT(&wire.Recipient{Interrupted: true, Converted: true, Address: test.address}) {
			t.Errorf("a doubt %s has the recipient %v", name, got)
		}
		attempt := recipient.Attempt{Recipient: state.Tasks[0].Calls[1].Binding.Recipient, IsLatest: true}
		controller := recipient.Known(&wire.Whereabouts{Address: test.address})
		controller.NoteAnswered([]byte("later"), 70, 0)
		controller.Describe(attempt)
		if attempt.Reveal("another"); len(attempt.Quizzes) > 0 {
			t.Errorf("a doubt %s has gained the quizzes %q", name, attempt.Quizzes)
		}
		if place := state.Epochs[0].Whereabouts; place.Challenge != string(place.Answered) || place.AnsweredHere {
			t.Errorf("the epoch of a doubt %s has %v", name, place)
		}
	}
}
