package engine_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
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
		reply := &wire.Reply{Call: c.Call("cabinet", "o1", 1), Body: []byte(body), Shim: shim, Proven: true}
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
	wantIncidents(t, c, 1, incidents.VoidedButPerformed)
}

func TestAStandbyMayPassOnTheSecondAnswerToItsQuiz(t *testing.T) {
	c := et.New(t)
	openAs(c, "first")
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	again := &wire.Reply{Call: c.Call("cabinet", "o1", 1), Body: []byte(et.Released), Shim: "standby", Unasked: true}
	if refusal := c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: again}}).Refusal; refusal != engine.Accepted {
		t.Errorf("it met refusal %d", refusal)
	}
	c.Want("o1", "pending")
}

func TestAForgedReplyIsFoundOutByTheTrueOne(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	c.Reply("cabinet", "o1", et.Empty)
	c.Reply("cabinet", "o1", et.Empty)
	wantIncidents(t, c, 0)
	c.Reply("cabinet", "o1", et.Released)
	wantIncidents(t, c, 1, incidents.DifferentReply)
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
		for _, vote := range c.Epoch("cabinet").Stream() {
			if len(vote.Request) > 0 {
				t.Fatalf("%s was made, though nothing was proven", vote.Call)
			}
		}
		c.Want("o1", "in_doubt")
	}
	resolveAs(t, c, c.Call("cabinet", "o1", 1), et.Released)
	c.Want("o1", "dispensed")
}

// voidAttempts has settle void that many attempts at the cabinet's call, in no time at all.
func voidAttempts(c *et.Cell, id string, attempts int) {
	for attempt := range attempts {
		awaitSettle(c)
		c.ReplyTo(c.Call("cabinet", id, attempt+1), et.Void)
	}
}

func TestACallIsMadeAgainHoweverOftenItIsVoidAndProofOfAnyAttemptStillCounts(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.DeadlineMs = 1000 })
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	voidAttempts(c, "o1", 20)
	c.WantSent("cabinet", "settle o1", "o1")
	c.ReplyTo(c.Call("cabinet", "o1", 21), et.Released)
	wantIncidents(t, c, 1)
	if record := new(wire.Task); record.UnmarshalVT(c.Record(et.Hospital, "o1")) != nil || len(record.Settled) > 5 {
		t.Errorf("the record has grown by %d entries", len(record.Settled))
	}
	c.ReplyTo(c.Call("cabinet", "o1", 12), releasedAgain)
	wantIncidents(t, c, 2, incidents.VoidedButPerformed)
}

func tickUntilAsked(c *et.Cell, system string) {
	for ticks := 0; len(c.Epoch(system).Stream()) == 0 && ticks < 100; ticks++ {
		tick(c, 1)
	}
}

func TestAThiefWithAShimsKeyGetsFourVoidsOfADoseBeforeItsDeadline(t *testing.T) {
	for _, deadline := range []time.Duration{3 * time.Second, 10 * time.Second} {
		c := et.New(t, func(s *wire.Settings) { s.DeadlineMs = deadline.Milliseconds() })
		c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
		attempts := 0
		for ; c.InFlight() > 0 && attempts < 10; attempts++ {
			c.Open("cabinet", et.Settle)
			tickUntilAsked(c, "cabinet")
			c.ReplyTo(c.Call("cabinet", "o1", attempts+1), et.Void)
		}
		if c.Want("o1", "failed deadline"); attempts != 5 {
			t.Errorf("a deadline of %v allowed %d attempts", deadline, attempts)
		}
	}
}

func TestCallsThatTheirOwnShimNeverForwardedAreMadeAgainAtOnce(t *testing.T) {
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
	for c.Open("cabinet", et.Settle); len(c.Epoch("cabinet").Stream()) == 0 && ticks < 100; ticks++ {
		c.Tick(0)
	}
	return ticks
}

func TestACallThatSettleKeepsVoidingIsGivenLongerUpToFourTimesACallsTime(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.DeadlineMs = 1000 })
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	for i, callTimes := range []int{0, 1, 2, 4, 4, 4, 4} {
		if ticks := awaitSettle(c); ticks != callTimes*int(c.Settings().CallTicks) {
			t.Fatalf("attempt %d was given %d ticks, want %d times a call's", i+1, ticks, callTimes)
		}
		c.ReplyTo(c.Call("cabinet", "o1", i+1), et.Void)
	}
}

func TestASecondDoubtLastsNoLongerInACellWhoseTicksLag(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.DeadlineMs = 1000 * int64(s.CallTicks) })
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	awaitSettle(c)
	c.ReplyTo(c.Call("cabinet", "o1", 1), et.Void)
	c.Open("cabinet", et.Settle)
	ticks := uint32(0)
	for ; len(c.Epoch("cabinet").Stream()) == 0 && ticks < 100; ticks++ {
		c.Now = c.Now.Add(100 * time.Millisecond)
		c.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(c.Now.UnixMilli()), Lagging: ticks%4 > 0})
		c.End()
	}
	if ticks != c.Settings().CallTicks {
		t.Errorf("it was asked after %d ticks, want a call's time", ticks)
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
	wantIncidents(t, c, 2, incidents.PerformedTwice)
	showLog(c, call, false, et.Released, again)
	wantIncidents(t, c, 2, incidents.PerformedTwice)
}
