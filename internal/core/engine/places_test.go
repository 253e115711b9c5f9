package engine_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOrdersThatWaitForADeadCabinetAreNoOtherCabinetsBacklog(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = 60 })
	wantAssign(t, c, "", "cabinet *", "cabinet/west h2")
	c.Open("cabinet/west", et.Neither)
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "register", Number: 2, Nonce: 2, Window: 1}}})
	c.Close("cabinet")
	stranded := 0
	for ; stranded < 100 && offerAt(c, fmt.Sprint("far", stranded), "o").Refusal == engine.Accepted; stranded++ {
		answerOnlyVote(c, "formulary", "o", et.Controlled)
		tick(c, 1)
	}
	if stranded > 40 {
		t.Errorf("%d orders were admitted, which the register could not serve in time once their cabinet is back", stranded)
	}
	if receipt := offerAt(c, "h2", "w1"); receipt.Refusal != engine.Accepted {
		t.Errorf("behind %d stranded orders, the other cabinet's hospital got %+v", stranded, receipt)
	}
}

// This cabinet is in reach, since it answers other calls (N1663).
func TestOrdersInDoubtAtOneCabinetAreNoOtherCabinetsBacklog(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.CallTicks = 60 })
	wantAssign(t, c, "", "cabinet *", "cabinet/west h2")
	c.Open("cabinet", et.Neither)
	c.Open("cabinet/west", et.Neither)
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "register", Number: 2, Nonce: 2, Window: 1}}})
	c.Place(c.Order("plain", "ann", "saline"), et.Free)
	for i := 0; offerAt(c, fmt.Sprint("far", i), "o").Refusal == engine.Accepted; i++ {
		answerOnlyVote(c, "formulary", "o", et.Controlled)
	}
	c.Reply("cabinet", "plain", et.Released)
	tick(c, 61)
	if c.Epoch("cabinet").Health.Probation {
		t.Fatal("the cabinet was found to be away")
	}
	if receipt := offerAt(c, "h2", "w1"); receipt.Refusal != engine.Accepted {
		t.Errorf("behind %d doubts, the other cabinet's hospital got %+v", len(c.Doubts()), receipt)
	}
}
