package engine_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func openAs(c *et.Cell, shim string) {
	number := c.Epoch("cabinet").Number + 1
	open := &wire.OpenEpoch{System: "cabinet", Number: number, Nonce: number, Shim: shim, Settle: true}
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

func TestOnlyAShimThatCanKnowMayReportACall(t *testing.T) {
	c := et.New(t)
	report := func(shim, body string, want engine.Refusal) {
		t.Helper()
		reply := &wire.Reply{Call: c.Call("cabinet", "o1", 1), Body: []byte(body), Shim: shim}
		if got := c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: reply}}).Refusal; got != want {
			t.Fatalf("%q from the %s shim met refusal %d, want %d", body, shim, got, want)
		}
	}
	openAs(c, "first")
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet", "o1")
	report("standby", et.Empty, engine.Unentitled)
	report("first", et.Void, engine.Unentitled) // Nobody has been asked to settle it.
	c.WantSent("cabinet")

	openAs(c, "standby")
	c.WantSent("cabinet", "settle o1")
	report("first", et.Void, engine.Unentitled)
	c.Close("cabinet")
	report("standby", et.Void, engine.Accepted)

	report("stranger", et.Released, engine.Unentitled)
	c.Want("o1", "pending")
	report("first", et.Released, engine.Accepted)
	c.Want("o1", "dispensed")
	wantIncidents(t, c, 1, engine.VoidedButPerformed)
}

func TestAForgedReplyIsFoundOutByTheTrueOne(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	c.Reply("cabinet", "o1", et.Empty)
	c.Reply("cabinet", "o1", et.Empty)
	wantIncidents(t, c, 0)
	c.Reply("cabinet", "o1", et.Released)
	wantIncidents(t, c, 1, engine.DifferentReply)
}

func TestADoubtWaitsForAPersonIfItsSystemIgnoresSettle(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet", "o1")
	awaitSettle(c)
	c.WantSent("cabinet", "settle o1")
	for range 10 {
		c.Open("cabinet", et.Settle)
		c.TimeOut()
		for _, vote := range c.Epoch("cabinet").Stream {
			if len(vote.Request) > 0 {
				t.Fatalf("%s was made, though nothing was proven", vote.Call)
			}
		}
		c.Want("o1", "in_doubt")
	}
	resolveAs(t, c, c.Call("cabinet", "o1", 1), et.Released)
	c.Want("o1", "dispensed")
}

func TestRepeatedVoidsStopACallUntilAPersonResolvesIt(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	attempts := 0
	for c.OpenIncidents() == 0 && attempts < 10 {
		attempts++
		c.WantSent("cabinet", "o1")
		awaitSettle(c)
		c.WantSent("cabinet", "settle o1")
		c.ReplyTo(c.Call("cabinet", "o1", attempts), et.Void)
	}
	c.Open("cabinet", et.Settle)
	c.TimeOut()
	c.WantSent("cabinet")
	c.Want("o1", "in_doubt")
	resolveAs(t, c, c.Call("cabinet", "o1", attempts), et.Released)
	c.Want("o1", "dispensed")
	wantIncidents(t, c, 1, engine.RepeatedVoids)
}

func TestCallsThatTheirOwnShimNeverForwardedAreNotRepeatedVoids(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	for range 20 {
		epoch := c.Epoch("cabinet")
		closing := &wire.CloseEpoch{System: "cabinet", Number: epoch.Number, Nonce: epoch.Nonce, Forwarded: new(uint64(0))}
		c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
		c.Open("cabinet", et.Settle)
	}
	c.ReplyTo(c.Call("cabinet", "o1", 21), et.Released)
	wantIncidents(t, c, 1)
}

// awaitSettle opens a new epoch, and counts the ticks until its system is asked to settle.
func awaitSettle(c *et.Cell) (ticks int) {
	for c.Open("cabinet", et.Settle); len(c.Epoch("cabinet").Stream) == 0 && ticks < 100; ticks++ {
		c.Tick(0)
	}
	return ticks
}

func TestACallThatSettleKeepsVoidingIsGivenEverLonger(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	for i, callTimes := range []int{0, 0, 1, 2, 4} {
		if ticks := awaitSettle(c); ticks != callTimes*int(c.Settings().CallTicks) {
			t.Fatalf("attempt %d was given %d ticks, want %d times a call's", i+1, ticks, callTimes)
		}
		c.ReplyTo(c.Call("cabinet", "o1", i+1), et.Void)
	}
}

func replyUnasked(c *et.Cell, call, body string) {
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: call, Body: []byte(body), Unasked: true}}})
}

func TestAnUnaskedReplyAnswersNothingButCanProveASecondDose(t *testing.T) {
	const again = `{"released":true,"remaining":95}`
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	call := c.Call("cabinet", "o1", 1)
	replyUnasked(c, call, et.Released)
	c.Want("o1", "pending")

	c.ReplyTo(call, et.Released)
	replyUnasked(c, call, `{"remaining": 96, "released": true}`)
	wantIncidents(t, c, 1)
	replyUnasked(c, call, again)
	wantIncidents(t, c, 2, engine.PerformedTwice)
	showLog(c, call, false, et.Released, again)
	wantIncidents(t, c, 2, engine.PerformedTwice)
}
