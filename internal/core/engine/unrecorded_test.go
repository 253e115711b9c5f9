package engine_test

import (
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// lostRelease was made by a history that the cell has forgotten, at a position of its own.
	lostRelease    = "a:77:h1:o1:cabinet:1"
	lostWithdrawal = `{"patient":"ann","cabinet":"icu","drug":"saline","quantity":1,"daily_total":1}`
	onlyOneADay    = `{"listed":true,"max_daily":1,"interacts":[],"controlled":false,"price_cents":0}`
)

func showLine(c *et.Cell, call, request, reply string) {
	evidence := &wire.Evidence{Call: call, Request: []byte(request), Replies: [][]byte{[]byte(reply)}, AtUs: c.Now.UnixMicro(), By: "olga"}
	c.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}})
}

func offerResend(c *et.Cell, patient string) {
	order := c.Order("o1", patient, "saline")
	order.Cabinet = "icu"
	c.Offer(order)
	c.WantSent("formulary", "o1")
}

func TestAResendInFlightTakesTheReleaseThatALogShowsInPlaceOfItsOwn(t *testing.T) {
	for name, play := range map[string]func(c *et.Cell, show func()){
		"while it asks the formulary": func(c *et.Cell, show func()) {
			show()
			c.Reply("formulary", "o1", et.Free)
		},
		"while it waits for the cabinet": func(c *et.Cell, show func()) {
			c.Close("cabinet")
			c.Reply("formulary", "o1", onlyOneADay)
			show()
			c.Open("cabinet", et.Ordered|et.Settle)
		},
		"while its own attempt is out, which proves void": func(c *et.Cell, show func()) {
			c.Reply("formulary", "o1", et.Free)
			c.WantSent("cabinet", "o1")
			show()
			c.Open("cabinet", et.Ordered|et.Settle)
			c.WantSent("cabinet", "settle o1")
			c.Reply("cabinet", "o1", et.Void)
		},
	} {
		for _, total := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := et.New(t, func(s *wire.Settings) { s.Total = total })
				offerResend(c, "ann")
				show := func() { showLine(c, lostRelease, lostWithdrawal, et.Released) }
				play(c, show)
				c.WantSent("cabinet")
				c.Want("o1", "dispensed")
				show()
				wantIncidents(t, c, 1, incidents.VoidedButPerformed)
			})
		}
	}
}

func resolveLostRelease(c *et.Cell, reply string) {
	c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: &wire.Reply{Call: lostRelease, Body: []byte(reply)}}}})
}

func TestAResendThatIsKnownOnlyByItsBillCountsTheDaysOtherDoses(t *testing.T) {
	for _, secondAttempt := range []bool{false, true} {
		c := et.New(t)
		c.Dispense(c.Order("earlier", "ann", "saline"))
		offerResend(c, "ann")
		showLine(c, "a:77:h1:o1:billing:1", `{}`, `{"ref":"r"}`)
		reply := et.Released
		if secondAttempt {
			showLine(c, "a:77:h1:o1:cabinet:2", strings.Replace(lostWithdrawal, `"daily_total":1`, `"daily_total":2`, 1), et.Released)
			reply = et.Void
		}
		c.Reply("formulary", "o1", strings.Replace(et.Priced, `"max_daily":4`, `"max_daily":2`, 1))
		resolveLostRelease(c, reply)
		if order := c.Lookup("o1"); order.State != "dispensed" || order.DailyTotal != 2 {
			t.Errorf("it is the day's second dose, and it is %s with a total of %d", order.State, order.DailyTotal)
		}
	}
}

func TestAResendInFlightNeitherReleasesNorFailsOnceALogShowsItsBill(t *testing.T) {
	for name, reconcileCabinet := range map[string]func(*et.Cell){
		"released by its first attempt": func(c *et.Cell) { resolveLostRelease(c, et.Released) },
		"released by its second": func(c *et.Cell) {
			showLine(c, "a:77:h1:o1:cabinet:2", lostWithdrawal, et.Released)
			resolveLostRelease(c, et.Void)
		},
	} {
		for _, total := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				c := et.New(t, func(s *wire.Settings) { s.Total = total })
				offerResend(c, "ann")
				showLine(c, "a:77:h1:o1:billing:1", `{}`, `{"ref":"r"}`)
				c.Reply("formulary", "o1", et.Priced)
				c.Tick(2 * et.Deadline)
				c.Want("o1", "in_doubt")
				reconcileCabinet(c)
				c.WantSent("cabinet")
				c.WantSent("billing")
				c.Want("o1", "dispensed")
				if doses := c.Doses("ann", c.LastPosition()).Doses; len(doses) != 1 {
					t.Errorf("one dose left, and the chart has %v", doses)
				}
			})
		}
	}
}

func TestAResendWhoseOwnAttemptProvesVoidReleasesNothingOnceALogShowsItsBill(t *testing.T) {
	c := et.New(t)
	offerResend(c, "ann")
	c.Reply("formulary", "o1", et.Priced)
	c.WantSent("cabinet", "o1")
	showLine(c, "a:77:h1:o1:billing:1", `{}`, `{"ref":"r"}`)
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "settle o1")
	c.Reply("cabinet", "o1", et.Void)
	c.Tick(2 * et.Deadline)
	c.WantSent("cabinet")
	c.Want("o1", "in_doubt")
	resolveLostRelease(c, et.Released)
	c.WantSent("billing")
	c.Want("o1", "dispensed")
}

func TestAParkedResendIsNotBilledOnceALogShowsItsBill(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 100 })
	c.Close("billing")
	c.TimeOut()
	c.TimeOut()
	offerResend(c, "ann")
	c.Reply("formulary", "o1", et.Priced)
	if c.Reply("cabinet", "o1", et.Released); c.Parked() != 1 {
		t.Fatal("it was not parked")
	}
	showLine(c, "a:77:h1:o1:billing:1", `{}`, `{"ref":"r"}`)
	c.Open("billing", et.Ordered|et.Settle)
	c.TimeOut()
	c.WantSent("billing")
	c.Want("o1", "dispensed")
}

func TestAnotherOrderUnderAForgottenIDStillGetsItsDose(t *testing.T) {
	c := et.New(t)
	offerResend(c, "bob")
	showLine(c, lostRelease, lostWithdrawal, et.Released)
	c.Reply("formulary", "o1", et.Free)
	c.WantSent("cabinet", "o1")
	c.Open("cabinet", et.Ordered|et.Settle)
	c.WantSent("cabinet", "settle o1")
	c.Reply("cabinet", "o1", et.Void)
	c.WantSent("cabinet", "o1")
}

func TestALineWithNoTimeStopsNoOrderThatMayHaveUsedItsIDAgain(t *testing.T) {
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "saline"))
	c.Tick(2 * et.Retention)
	offerResend(c, "ann")
	showLog(c, "a:1:h1:o1:cabinet:1", false, et.Released)
	c.Reply("formulary", "o1", et.Free)
	if c.WantSent("cabinet", "o1"); c.OpenIncidents() > 0 {
		t.Errorf("the incidents are %v", c.Incidents())
	}
}

func TestAnAttemptThatWasNeverSentIsBorneOutByTheOneThatItStoodFor(t *testing.T) {
	for name, log := range map[string]struct {
		replies []string
		alarm   bool
	}{
		"the log has that one": {[]string{et.Released}, false},
		"it released nothing":  {[]string{`{"released":false}`}, true},
		"the log has neither":  {nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			first := doubtFour(c)
			resolveAs(t, c, first, "")
			c.ReplyTo(first, `{"released":"maybe"}`)
			second := c.Call("cabinet", "o1", 2)
			resolveAs(t, c, second, et.Released)
			if log.replies != nil {
				showLog(c, first, false, log.replies...)
			}
			showLog(c, second, true)
			alarm := false
			for _, incident := range c.Incidents() {
				alarm = alarm || incident.Kind == incidents.PerformedButVoid
			}
			if alarm != log.alarm {
				t.Errorf("the incidents are %v", c.Incidents())
			}
		})
	}
}

func TestEvidenceOfACallThatNoCellCouldHaveNamedRaisesNothing(t *testing.T) {
	c := et.New(t)
	for _, part := range []string{strings.Repeat("x", 60_000), "\x1b[2J"} {
		showLine(c, part+":77:h1:o1:cabinet:1", lostWithdrawal, et.Released)
		showLine(c, "a:77:h1:"+part+":cabinet:1", lostWithdrawal, et.Released)
	}
	if showLine(c, lostRelease, lostWithdrawal, et.Released); c.OpenIncidents() != 1 {
		t.Errorf("%d incidents are open", c.OpenIncidents())
	}
}
