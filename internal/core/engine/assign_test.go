package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAHospitalLeavesADeadRegisterOnceItsDoubtIsVoid(t *testing.T) {
	c := et.New(t)
	wantAssign(t, c, "", "register *", "register/east h1")
	c.Open("register/east", et.Neither)
	controlled(c, "owed")
	releaseAndBill(c, "owed")
	c.Close("register/east")
	lost := c.Call("register", "owed", 1)
	c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: &wire.Reply{Call: lost}, Instance: "east"}}})

	wantAssign(t, c, "", "register *", "register/east")
	answerOnlyVote(c, "register", "owed", et.Done)
	c.Want("owed", "dispensed")

	late := &wire.Reply{Call: lost, Body: []byte(et.Done), Instance: wire.InstanceID("east")}
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: late}})
	if incidents := c.Incidents(); len(incidents) != 1 || incidents[0].Instance != "east" {
		t.Errorf("late proof from the old register raised %v", incidents)
	}
}

func TestNoDoseLeavesForAHospitalThatHasLostItsBilling(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 1000 })
	wantRefusal(t, c, c.Order("o1", "ann", "aspirin"), engine.Accepted)
	wantAssign(t, c, "", "billing h2")
	c.Reply("formulary", "o1", et.Priced)
	c.WantSent("cabinet")
	c.Tick(et.Deadline)
	c.Want("o1", "failed billing_unavailable")
}
