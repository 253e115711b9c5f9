package engine_test

import (
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// wantNextProbe checks that exactly one more dose leaves, and only after that many times a call's time.
func wantNextProbe(c *et.Cell, callTimes int, id string) {
	tick(c, callTimes*et.CallTicks-1)
	c.WantSent("cabinet")
	tick(c, 1)
	c.WantSent("cabinet", id)
}

// probing returns a cell whose register is on probation, and whose cabinet has the call of
// "probe". Two more doses wait.
func probing(t *testing.T, cabinet, register et.Abilities) *et.Cell {
	c := et.New(t)
	c.Open("cabinet", cabinet)
	c.Close("register")
	c.Open("register", register)
	controlled(c, "probe", "second", "third")
	c.WantSent("cabinet", "probe")
	return c
}

func releaseAndBill(c *et.Cell, id string) {
	c.Reply("cabinet", id, et.Released)
	c.Reply("billing", id, et.Done)
}

func restart(c *et.Cell, system string, settle bool) {
	c.Close(system)
	number := c.Epoch(system).Number + 1
	open := &wire.OpenEpoch{System: system, Number: number, Nonce: number, Settle: settle, Restarted: true}
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

func TestAProbeThatIsInDoubtAtAnotherSystemGivesUpItsTurnAndTheNextWaitsTwiceAsLong(t *testing.T) {
	c := probing(t, et.Neither, et.Neither)
	badReply(c, "cabinet", "probe", &wire.BadReply{Performed: true})
	wantNextProbe(c, 2, "second")
	badReply(c, "cabinet", "second", &wire.BadReply{Performed: true})
	wantNextProbe(c, 4, "third")
}

func TestAProbeWaitsLongerForASystemThatSeemsAwayItself(t *testing.T) {
	wantNextProbe(probing(t, et.Neither, et.Neither), 4, "second")
}

func TestAProbeKeepsItsTurnWhileASystemThatItNeedsIsClosed(t *testing.T) {
	c := probing(t, et.Neither, et.Neither)
	c.Close("cabinet")
	tick(c, 10*et.CallTicks)
	c.Open("cabinet", et.Neither)
	releaseAndBill(c, "probe")
	tick(c, 1)
	c.WantSent("cabinet")
}

func TestEachRestartOfASystemThatLosesItsProbeLetsOneMoreDoseOutEverLater(t *testing.T) {
	c := probing(t, et.Ordered, et.Neither)
	releaseAndBill(c, "probe")
	restart(c, "register", false)
	wantNextProbe(c, 2, "second")
	releaseAndBill(c, "second")
	restart(c, "register", false)
	wantNextProbe(c, 4, "third")
}

func TestARestartFreesNoProbeThatCanStillGetItsAnswer(t *testing.T) {
	for _, settle := range []bool{true, false} {
		c := probing(t, et.Ordered, et.Neither)
		if settle {
			releaseAndBill(c, "probe")
			restart(c, "register", true)
		} else {
			restart(c, "register", false) // The probe has yet to call it.
			releaseAndBill(c, "probe")
		}
		tick(c, 10*et.CallTicks)
		c.WantSent("cabinet")
	}
}

func TestACabinetThatNeitherAnswersNorSettlesItsProbeGetsAnother(t *testing.T) {
	c := et.New(t)
	c.Close("cabinet")
	c.Open("cabinet", et.Settle)
	controlled(c, "probe", "second")
	tick(c, 4*et.CallTicks-1)
	c.Want("second", "pending")
	tick(c, 1)
	c.Reply("cabinet", "second", et.Empty)
	c.Want("second", "rejected out_of_stock")
}

func TestAnAttemptAfterAVoidDoesNotUseUpItsSystemsTurn(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("dropped", "ann", "aspirin"), et.Free)
	c.Close("cabinet")
	voidAttempts(c, "dropped", 2)
	c.WantSent("cabinet", "settle dropped", "dropped")
	c.Dispense(c.Order("other", "bob", "saline"))
}

func TestAnAttemptAfterAVoidIsStillTheProbeOfAnotherSystem(t *testing.T) {
	c := probing(t, et.Settle, et.Neither)
	voidAttempts(c, "probe", 1)
	c.WantSent("cabinet", "settle probe", "probe")
}

func TestAProbeWhoseCallNeverGetsThroughGivesUpItsTurnInTheEnd(t *testing.T) {
	c := probing(t, et.Ordered, et.Settle)
	releaseAndBill(c, "probe")
	for attempt := 1; attempt <= 16; attempt++ {
		c.WantSent("register", "probe")
		tickUntilAsked(c, "register")
		c.WantSent("cabinet")
		c.WantSent("register", "settle probe")
		c.ReplyTo(c.Call("register", "probe", attempt), et.Void)
	}
	tick(c, 1)
	c.WantSent("cabinet", "second")
}

// probingBehind returns a cell whose probe has released its dose, and can't call the hung register
// until that has answered an earlier order of the same bin. One more dose, of another bin, waits.
func probingBehind(t *testing.T, register et.Abilities) *et.Cell {
	c := et.New(t)
	c.Place(c.Order("earlier", "ann", "morphine"), et.Controlled)
	c.Close("register")
	c.Open("register", register)
	c.Place(c.Order("probe", "bob", "morphine"), et.Controlled)
	c.WantSent("cabinet", "earlier", "probe")
	releaseAndBill(c, "earlier")
	c.WantSent("register", "earlier")
	c.Reply("cabinet", "probe", et.Released)
	c.Reply("billing", "probe", et.Done)
	controlled(c, "second")
	return c
}

func TestAProbeThatWaitsBehindACallToTheHungSystemKeepsItsTurn(t *testing.T) {
	for _, register := range []et.Abilities{et.Neither, et.Settle} {
		c := probingBehind(t, register)
		tick(c, 10*et.CallTicks)
		c.WantSent("cabinet")
	}
}

func TestAProbeGivesUpItsTurnIfTheCallThatItWaitsBehindWillGetNoAnswer(t *testing.T) {
	for name, lose := range map[string]func(*et.Cell){
		"a restart":   func(c *et.Cell) { restart(c, "register", false) },
		"a bad reply": func(c *et.Cell) { badReply(c, "register", "earlier", &wire.BadReply{}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := probingBehind(t, et.Neither)
			lose(c)
			wantNextProbe(c, 2, "second")
		})
	}
}

// The call was wrongly voided, and the proof of that can't be read, so it waits for a person and not for the register.
func TestAProbeGivesUpItsTurnIfItsCallOrOneAheadIsInDoubtUnsent(t *testing.T) {
	for id, start := range map[string]func(t *testing.T) *et.Cell{
		"earlier": func(t *testing.T) *et.Cell { return probingBehind(t, et.Neither) },
		"probe": func(t *testing.T) *et.Cell {
			c := probing(t, et.Ordered, et.Neither)
			releaseAndBill(c, "probe")
			return c
		},
	} {
		t.Run(id, func(t *testing.T) {
			c := start(t)
			call := c.Call("register", id, 1)
			c.Close("register")
			resolveAs(t, c, call, et.Void)
			c.Commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: &wire.BadReply{Call: call, Performed: true}}})
			c.Open("register", et.Neither)
			c.WantSent("register")
			wantNextProbe(c, 2, "second")
		})
	}
}

func TestAProbeGivesUpItsTurnOnlyIfTheSystemHasPassedOverItsOwnCall(t *testing.T) {
	c := probing(t, et.Ordered, et.Neither)
	passOver := func(through uint64) {
		forwarded := &wire.Forwarded{System: "register", Nonce: c.Epoch("register").Nonce, Through: through, PassedOver: true}
		c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: forwarded}})
	}
	releaseAndBill(c, "probe")
	passOver(0) // This report was made before the probe's call left.
	tick(c, 10*et.CallTicks)
	c.WantSent("cabinet")
	passOver(1)
	tick(c, 1)
	c.WantSent("cabinet", "second")
}

// probingBoth returns a cell in which "probe" is the probe of billing as well as of the register.
func probingBoth(t *testing.T) *et.Cell {
	c := et.New(t)
	c.Open("cabinet", et.Neither)
	for _, system := range []string{"billing", "register"} {
		c.Close(system)
		c.Open(system, et.Neither)
	}
	controlled(c, "probe", "second", "third")
	c.WantSent("cabinet", "probe")
	return c
}

func TestAProbeOfTwoSystemsThatIsInDoubtAtTheCabinetMakesWayForOneDose(t *testing.T) {
	wantNextProbe(probingBoth(t), 4, "second")
}

func TestAProbeOfTwoSystemsKeepsItsTurnWhileEitherHangs(t *testing.T) {
	for _, answers := range []string{"billing", "register"} {
		c := probingBoth(t)
		c.Reply("cabinet", "probe", et.Released)
		c.Reply(answers, "probe", et.Done)
		tick(c, 10*et.CallTicks)
		c.WantSent("cabinet")
	}
}

func TestAProbeKeepsItsTurnWhileACabinetThatIsBackSettlesItsCall(t *testing.T) {
	for _, answered := range []bool{true, false} {
		c := probing(t, et.Settle, et.Neither)
		c.Close("cabinet")
		tick(c, 10*et.CallTicks)
		c.Open("cabinet", et.Settle)
		tick(c, 1)
		c.WantSent("cabinet", "settle probe")
		if answered {
			releaseAndBill(c, "probe")
			tick(c, 10*et.CallTicks)
			c.WantSent("cabinet")
		} else {
			tick(c, 1)
			c.WantSent("cabinet", "second")
		}
	}
}
