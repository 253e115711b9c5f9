package migrate

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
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

func TestAConvertedDoubtKeepsItsQuizzesOnlyAsHearsay(t *testing.T) {
	at := func(tick uint64) *wire.Whereabouts {
		return &wire.Whereabouts{Answered: []byte("last"), AnsweredTick: tick}
	}
	placeOf := func(state *message) *message { return state.child(8).child(epochWhereabouts) }
	for name, test := range map[string]struct {
		state   *message
		edit    func(state *message)
		quizzes []string
		address uint64
	}{
		"with quizzes":                 {state: withDoubt(4, at(60), &wire.Recipient{Quizzes: []string{"own"}}), quizzes: []string{"own"}, address: 9},
		"with none":                    {state: withDoubt(4, at(40), &wire.Recipient{}), address: 9},
		"after an answer":              {state: withDoubt(4, at(40), nil), quizzes: []string{"last"}, address: 9},
		"before its epoch's answer":    {state: withDoubt(5, at(60), nil), quizzes: []string{"last"}, address: 9},
		"before a later epoch's":       {state: withDoubt(4, at(60), nil), address: 9},
		"at a system that has no word": {state: withDoubt(5, &wire.Whereabouts{}, nil), address: 9},
		"marked as a stranger's": {state: withDoubt(5, at(40), &wire.Recipient{Quizzes: []string{"old"}}), quizzes: []string{"old"}, address: 9, edit: func(state *message) {
			state.child(9).child(11).child(6).child(840).setUint(recipientStranger, 1)
		}},
		"on one of many sockets": {state: withDoubt(5, at(40), nil), address: 9, edit: func(state *message) {
			state.child(8).setUint(130, 64)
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
		if got := state.Tasks[0].Calls[1].Binding.Recipient; !got.EqualVT(&wire.Recipient{Hearsay: test.quizzes, Interrupted: true, Converted: true, Address: test.address}) {
			t.Errorf("a doubt %s has the recipient %v", name, got)
		}
		if place := state.Epochs[0].Whereabouts; place.Challenge != string(place.Answered) || place.AnsweredHere {
			t.Errorf("the epoch of a doubt %s has %v", name, place)
		}
	}
}

// Format 12 quizzed a call with the last answered one, though that had gone on an earlier connection, and so perhaps to another controller.
func TestAConvertedDoubtIsQuizzedOnlyWithACallOfItsOwnEpoch(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		c := et.New(t)
		c.Dispense(c.Order("earlier", "ann", "aspirin"))
		earlier := string(c.Epoch("cabinet").Whereabouts.Answered)
		if reconnects {
			c.Open("cabinet", et.Ordered|et.Settle)
		}
		c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
		saved, _ := c.Save() // Its disk has every write.
		old := &disk{state: decode(saved)}
		if err := demandProof(old); err != nil {
			t.Fatal(err)
		}
		converted, err := old.state.encode()
		if err != nil {
			t.Fatal(err)
		}
		c = et.Resume(t, c.Now, converted, c.Disk)
		c.Open("cabinet", et.Ordered|et.Settle)
		c.TimeOut()
		votes := c.Epoch("cabinet").Stream()
		if question := votes[len(votes)-1]; question.Call != c.Call("cabinet", "lost", 1) || (question.Quizzes == earlier) == reconnects {
			t.Errorf("with a new connection %t, the question is %+v", reconnects, question)
		}
	}
}
