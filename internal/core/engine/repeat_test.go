package engine_test

import (
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// These are what the cabinet says when it performs one call a second and a third time.
const (
	releasedAgain  = `{"released":true,"remaining":92}`
	releasedThrice = `{"released":true,"remaining":88}`
)

func replyTooLong(c *et.Cell, abridged string) {
	badReply(c, "cabinet", "o1", &wire.BadReply{Performed: true, Abridged: []byte(abridged)})
}

func report(c *et.Cell, reply *wire.Reply) {
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: reply}})
}

func TestNobodyMayContradictAReplyThatTheCellUnderstands(t *testing.T) {
	for name, hear := range map[string]func(c *et.Cell, call string){
		"too long": func(c *et.Cell, _ string) { replyTooLong(c, et.Released) },
		"too long, after garbage": func(c *et.Cell, _ string) {
			badReply(c, "cabinet", "o1", &wire.BadReply{})
			replyTooLong(c, et.Released)
		},
		"no longer waited for": func(c *et.Cell, call string) { replyUnasked(c, call, et.Released) },
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			hear(c, call)
			for _, said := range []string{et.Void, et.Empty, releasedAgain} {
				resolve := &wire.Resolve{Reply: &wire.Reply{Call: call, Body: []byte(said)}, By: "pat"}
				if got := c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}); got.Refusal != engine.Replied {
					t.Fatalf("the resolution %q met %+v", said, got)
				}
			}
			resolveAs(t, c, call, et.Released)
			c.Want("o1", "dispensed")
			wantIncidents(t, c, 4)
		})
	}
}

func TestACallWhoseLongReplyIsOnlyAnErrorMayBeVoided(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	replyTooLong(c, `{"error":"busy"}`)
	resolveAs(t, c, call, et.Void)
	c.Want("o1", "failed cabinet_unavailable")
}

func TestEachPerformanceThatRepliesCountsOnce(t *testing.T) {
	const twice, voided, different = incidents.PerformedTwice, incidents.VoidedButPerformed, incidents.DifferentReply
	for name, test := range map[string]struct {
		// first is all that happens before the second reply comes.
		first func(t *testing.T, c *et.Cell, call string)
		kinds []string
	}{
		"the first reply came late": {func(_ *testing.T, c *et.Cell, call string) {
			c.Open("cabinet", et.Ordered)
			c.ReplyTo(call, et.Released)
		}, []string{twice}},
		"the first reply was too long": {func(_ *testing.T, c *et.Cell, _ string) { replyTooLong(c, et.Released) }, []string{twice}},
		"a person was right": {func(t *testing.T, c *et.Cell, call string) {
			resolveAs(t, c, call, et.Released)
			c.ReplyTo(call, et.Released)
		}, []string{twice}},
		"a person counted the bin after both": {func(t *testing.T, c *et.Cell, call string) {
			resolveAs(t, c, call, releasedAgain)
			c.ReplyTo(call, et.Released)
		}, []string{different, twice}},
		"a person voided the call": {func(t *testing.T, c *et.Cell, call string) {
			resolveAs(t, c, call, et.Void)
			c.ReplyTo(call, et.Released)
		}, []string{twice, voided}},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			test.first(t, c, call)
			for range 2 {
				replyUnasked(c, call, releasedAgain)
			}
			if c.InDoubt() > 0 {
				resolveAs(t, c, call, et.Released)
			}
			wantIncidents(t, c, 8, test.kinds...)
			replyUnasked(c, call, releasedThrice)
			showLog(c, call, false, et.Released, releasedAgain, releasedThrice)
			if doses := c.Doses("ann", c.LastPosition()).Doses; len(doses) != 3 {
				t.Errorf("three performances left the doses %v", doses)
			}
		})
	}
}

func TestAGoodReplyDoesNotHideALongOneThatSaidSomethingElse(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	replyTooLong(c, et.Released)
	c.ReplyTo(call, et.Empty)
	c.Want("o1", "in_doubt")
	resolveAs(t, c, call, et.Released)
	wantIncidents(t, c, 4, incidents.PerformedTwice)
}

func TestTwoShimsThatHeardDifferentRepliesProveASecondDose(t *testing.T) {
	for _, shims := range [][2]string{{"first", "standby"}, {"standby", "first"}} {
		c := et.New(t)
		openAs(c, "first")
		c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
		openAs(c, "standby")
		c.WantSent("cabinet", "settle o1")
		call := c.Call("cabinet", "o1", 1)
		report(c, &wire.Reply{Call: call, Body: []byte(et.Released), Shim: shims[0]})
		report(c, &wire.Reply{Call: call, Body: []byte(releasedThrice), Shim: "stranger"})
		wantIncidents(t, c, 1)
		report(c, &wire.Reply{Call: call, Body: []byte(releasedAgain), Shim: shims[1]})
		wantIncidents(t, c, 2, incidents.PerformedTwice)
	}
}

func TestASecondReplyThatComesAfterAMoveCountsInTheNewCell(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	call := a.Call("cabinet", "o1", 1)
	move(t, a, b)
	replyUnasked(a, call, releasedAgain)
	for range 2 {
		for _, relay := range a.Relays("") {
			report(b, relay.Reply)
		}
		wantIncidents(t, b, 2, incidents.PerformedTwice)
	}
	move(t, b, a)
	wantIncidents(t, a, 2, incidents.PerformedTwice)
}

func TestASecondReplyCountsItsDoseAfterSettleWasAskedAndAPersonAnswered(t *testing.T) {
	const miscounted = `{"released":true,"remaining":50}`
	for name, test := range map[string]struct {
		// resolved is the person's word. first is what the connection owed, and unasked what followed.
		resolved, first, unasked string
		units                    int64
		kinds                    []string
	}{
		"two replies":                   {et.Released, et.Released, releasedAgain, 8, []string{incidents.PerformedTwice}},
		"one reply, twice":              {et.Released, et.Released, et.Released, 4, nil},
		"one reply, and a wrong count":  {miscounted, et.Released, et.Released, 4, []string{incidents.DifferentReply}},
		"a void, and then the one dose": {miscounted, et.Void, et.Released, 4, []string{incidents.DifferentReply, incidents.PerformedButVoid}},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			c.Open("cabinet", et.Ordered|et.Settle)
			c.WantSent("cabinet", "settle o1")
			resolveAs(t, c, call, test.resolved)
			c.ReplyTo(call, test.first)
			replyUnasked(c, call, test.unasked)
			wantIncidents(t, c, test.units, test.kinds...)
		})
	}
}

func releasedAs(refs string) string { return `{` + refs + `,"released":true,"remaining":96}` }

func TestRepliesThatDifferOnlyInTheirRefsAreTwoPerformances(t *testing.T) {
	one, two := releasedAs(`"ref":"one"`), releasedAs(`"ref":"two"`)
	abridgedOne, byHand := releasedAs(`"ref":"manual:c","logged_ref":"one"`), releasedAs(`"ref":"manual:c"`)
	for name, test := range map[string]struct {
		resolved, tooLong, answer string
		unasked                   []string
		twice                     bool
	}{
		"two refs":                      {answer: one, unasked: []string{two, one, two}, twice: true},
		"the first was too long":        {tooLong: abridgedOne, answer: two, unasked: []string{one, two}, twice: true},
		"the first came from the log":   {resolved: abridgedOne, answer: one, unasked: []string{two}, twice: true},
		"one ref, spelt in another way": {answer: one, unasked: []string{releasedAs(`"ref": "\u006fne"`), abridgedOne}},
		"one ref, abridged at first":    {tooLong: abridgedOne, answer: one, unasked: []string{one}},
		"a person's ref":                {resolved: byHand, answer: one, unasked: []string{one}},
		"a ref that a person made up":   {resolved: two, answer: one, unasked: []string{one}},
		"no ref":                        {answer: one, unasked: []string{et.Released}},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			if test.resolved != "" {
				resolveAs(t, c, call, test.resolved)
			}
			if test.tooLong != "" {
				replyTooLong(c, test.tooLong)
			}
			c.ReplyTo(call, test.answer)
			for _, reply := range test.unasked {
				replyUnasked(c, call, reply)
			}
			if c.Want("o1", "dispensed"); test.twice {
				wantIncidents(t, c, 8, incidents.PerformedTwice)
			} else {
				wantIncidents(t, c, 4)
			}
		})
	}
}

func TestADoubleChargeIsAnIncident(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Priced)
	c.Reply("cabinet", "o1", et.Released)
	c.Reply("billing", "o1", `{"ref":"one"}`)
	replyUnasked(c, c.Call("billing", "o1", 1), `{"ref":"two"}`)
	wantIncidents(t, c, 1, incidents.PerformedTwice)
}

// The one reply is unasked if it comes on a new connection, or after its shim has stopped waiting.
func TestOneUnaskedReplyAndAPersonsWrongCountAreOneDose(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, `{"ref":"manual:c","released":true,"remaining":50}`)
	for range 2 {
		replyUnasked(c, call, releasedAs(`"ref":"one"`))
	}
	wantIncidents(t, c, 4, incidents.DifferentReply)
}

func TestTwoRepliesThatBothFollowAResolutionAreTwoPerformances(t *testing.T) {
	one, two, byHand := releasedAs(`"ref":"one"`), releasedAs(`"ref":"two"`), releasedAs(`"ref":"manual:c"`)
	for name, test := range map[string]struct{ resolved, first, second string }{
		"resolved by hand":      {byHand, one, two},
		"resolved from the log": {one, one, two},
		"the counts differ":     {byHand, et.Released, releasedAgain},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			resolveAs(t, c, call, test.resolved)
			for _, reply := range []string{test.first, test.second, test.first, test.second} {
				c.ReplyTo(call, reply)
			}
			wantIncidents(t, c, 8, incidents.PerformedTwice)
		})
	}
}

func TestAReplyThatDiffersFromTheLoggedOneIsASecondDoseThoughItComesFirst(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveFromLog(t, c, call, releasedAs(`"ref":"one"`))
	replyUnasked(c, call, `{"ref":"two","released":true,"remaining":92}`)
	wantIncidents(t, c, 8, incidents.PerformedTwice)
	c.ReplyTo(call, releasedAs(`"ref": "one"`))
	wantIncidents(t, c, 8, incidents.PerformedTwice)
}

func TestASecondReplyToAResolvedCallCountsInTheNewCell(t *testing.T) {
	a, b := twoCells(t)
	call := doubtFour(a)
	resolveAs(t, a, call, et.Released)
	a.ReplyTo(call, et.Released)
	move(t, a, b)
	replyUnasked(a, call, releasedAgain)
	for _, relay := range a.Relays("") {
		relay.Reply.RelayedBy = "a"
		report(b, relay.Reply)
	}
	wantIncidents(t, b, 8, incidents.PerformedTwice)
}

func TestAReplyThatFollowedAResolutionIsGoneWithItsRecord(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Released)
	c.ReplyTo(call, et.Released)
	for range 8 * 24 {
		c.Tick(time.Hour)
	}
	for key := range c.Disk {
		if strings.Contains(key, "o1") {
			t.Errorf("the disk still has %q", key)
		}
	}
}

// A shim hears one reply twice if it asked settle meanwhile, and its reports can pass each other.
func TestACopyThatOvertakesItsReplyIsNoSecondDoseAfterAWrongGuess(t *testing.T) {
	for _, guess := range []string{
		`{"ref":"manual:c","released":false}`, `{"ref":"manual:c","released":true,"remaining":50}`,
		`{"ref":"guess","released":true,"remaining":50}`, `{"ref":"manual:c","logged_ref":"guess","released":true,"remaining":50}`,
	} {
		c := et.New(t)
		call, reply := doubtFour(c), releasedAs(`"ref":"one"`)
		resolveAs(t, c, call, guess)
		replyUnasked(c, call, reply)
		c.ReplyTo(call, reply)
		showLog(c, call, false, reply)
		wantIncidents(t, c, 4, incidents.DifferentReply)
	}
}

func TestAReplyThatDiffersFromTheLoggedOneOnlyInItsRefIsASecondDose(t *testing.T) {
	for _, logged := range []string{`"ref":"one"`, `"ref":"manual:c","logged_ref":"one"`} {
		c := et.New(t)
		call := doubtFour(c)
		resolveFromLog(t, c, call, releasedAs(logged))
		replyUnasked(c, call, releasedAs(`"ref":"two"`))
		wantIncidents(t, c, 8, incidents.PerformedTwice)
		c.ReplyTo(call, releasedAs(`"ref":"one"`))
		wantIncidents(t, c, 8, incidents.PerformedTwice)
	}
}

func TestAnErrorWithARefOfItsOwnHidesNoSecondRelease(t *testing.T) {
	const first, second = `{"ref":"r1","released":true,"remaining":96}`, `{"ref":"r2","released":true,"remaining":92}`
	c := et.New(t)
	call := doubtFour(c)
	c.ReplyTo(call, first)
	replyUnasked(c, call, `{"ref":"e7","error":"busy"}`)
	showLog(c, call, false, first, second)
	wantIncidents(t, c, 8, incidents.PerformedTwice)
}
