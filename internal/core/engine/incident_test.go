package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// doubtFour leaves the task o1 in doubt, for all of its subject's limit,
// and returns the call.
func doubtFour(c *et.Cell) string {
	c.Open("cabinet", et.Ordered)
	order := c.Order("o1", "ann", "aspirin")
	order.Quantity = 4
	c.Place(order, et.Free)
	c.WantSent("cabinet", "o1")
	c.TimeOut()
	return c.Call("cabinet", "o1", 1)
}

func resolveAs(t *testing.T, c *et.Cell, call, body string) {
	t.Helper()
	commitResolve(t, c, &wire.Resolve{Reply: &wire.Reply{Call: call, Body: []byte(body)}, By: "pat", Why: "a guess"})
}

func resolveFromLog(t *testing.T, c *et.Cell, call, body string) {
	t.Helper()
	commitResolve(t, c, &wire.Resolve{Reply: &wire.Reply{Call: call, Body: []byte(body)}, By: "pat", Why: "the log", Logged: true})
}

func commitResolve(t *testing.T, c *et.Cell, resolve *wire.Resolve) {
	t.Helper()
	if receipt := c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}); receipt.Refusal != engine.Accepted {
		t.Fatalf("resolving %s: %+v", resolve.Reply.Call, receipt)
	}
}

func showLog(c *et.Cell, call string, void bool, replies ...string) engine.Refusal {
	evidence := &wire.Evidence{Call: call, Void: void, By: "olga"}
	for _, reply := range replies {
		evidence.Replies = append(evidence.Replies, []byte(reply))
	}
	return c.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: evidence}}).Refusal
}

func closeCall(c *et.Cell, call string) engine.Refusal {
	return c.Commit(&wire.Command{Kind: &wire.Command_Closure{Closure: &wire.Closure{Call: call, By: "pat", Why: "dealt with"}}}).Refusal
}

// wantIncidents checks the kinds of the open incidents, and the total of ann's history.
func wantIncidents(t *testing.T, c *et.Cell, units int64, kinds ...string) {
	t.Helper()
	var open []string
	for _, incident := range c.Incidents() {
		if incident.Closed == nil {
			open = append(open, incident.Kind)
		}
	}
	var charted int64
	for _, dose := range c.Doses("ann", c.LastPosition()).Doses {
		charted += dose.Quantity
	}
	if !slices.Equal(open, kinds) || charted != units || c.OpenIncidents() != len(kinds) {
		t.Fatalf("cell %s has the incidents %q and %d units, want %q and %d", c.Cell(), open, charted, kinds, units)
	}
}

func TestATrueReplyIsHeldAgainstAResolution(t *testing.T) {
	for name, test := range map[string]struct {
		resolved, truth string
		units           int64
		kinds           []string
	}{
		"out of stock, but released":  {et.Empty, et.Released, 4, []string{incidents.DifferentReply}},
		"released, but refused":       {et.Released, et.Empty, 4, []string{incidents.DifferentReply}},
		"miscounted":                  {`{"released":true,"remaining":7}`, et.Released, 4, []string{incidents.DifferentReply}},
		"right, but for the ref":      {`{"ref":"manual","released":true,"remaining":96}`, et.Released, 4, nil},
		"right, and the reply is bad": {et.Released, `{"released":true,"remaining":-1}`, 4, nil},
		"right, as far as it went":    {`{"released":false}`, et.Empty, 0, nil},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			resolveAs(t, c, call, test.resolved)
			record := c.Record(et.Hospital, "o1")
			for range 2 {
				c.ReplyTo(call, test.truth)
				wantIncidents(t, c, test.units, test.kinds...)
			}
			if len(test.kinds) > 0 {
				showLog(c, call, false, test.truth)
				wantIncidents(t, c, test.units, test.kinds...)
			}
			if !slices.Equal(record, c.Record(et.Hospital, "o1")) {
				t.Error("a final record changed")
			}
		})
	}
}

func TestAnExtraDoseCountsTowardTheLimitAndInteractions(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Empty)
	c.ReplyTo(call, et.Released)
	c.Place(c.Order("more", "ann", "aspirin"), et.Free)
	c.Want("more", "rejected dose_limit")
	c.Place(c.Order("clash", "ann", "warfarin"), et.Clashing)
	c.Want("clash", "rejected interaction")
}

func TestAnOrderThatPassedTheLimitButHasNotReachedTheCabinetIsCheckedAgain(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Empty)
	c.Close("cabinet")
	c.Place(c.Order("more", "ann", "aspirin"), et.Free)
	c.ReplyTo(call, et.Released)
	c.Want("more", "rejected dose_limit")
}

func TestACallThatWasWronglyVoided(t *testing.T) {
	for name, test := range map[string]struct {
		play  func(c *et.Cell, proof func())
		state string
		units int64
	}{
		"is not made again if the proof comes first": {func(c *et.Cell, proof func()) {
			proof()
			c.Open("cabinet", et.Ordered)
		}, "dispensed", 4},
		"counts twice if its second attempt is performed": {func(c *et.Cell, proof func()) {
			c.Open("cabinet", et.Ordered)
			c.WantSent("cabinet", "o1")
			proof()
			c.ReplyTo(c.Call("cabinet", "o1", 2), et.Released)
		}, "dispensed", 8},
		"has no third attempt if its second is void": {func(c *et.Cell, proof func()) {
			c.Open("cabinet", et.Ordered|et.Settle)
			c.WantSent("cabinet", "o1")
			proof()
			c.TimeOut()
			c.Tick(0)
			c.WantSent("cabinet", "settle o1")
			c.ReplyTo(c.Call("cabinet", "o1", 2), et.Void)
		}, "dispensed", 4},
		"counts though its order has failed": {func(c *et.Cell, proof func()) {
			c.Tick(et.Deadline)
			proof()
		}, "failed cabinet_unavailable", 4},
	} {
		t.Run(name, func(t *testing.T) {
			c := et.New(t)
			call := doubtFour(c)
			resolveAs(t, c, call, et.Void)
			test.play(c, func() { c.ReplyTo(call, et.Released) })
			c.ReplyTo(call, et.Released)
			c.WantSent("cabinet")
			c.Want("o1", test.state)
			wantIncidents(t, c, test.units, incidents.VoidedButPerformed)
		})
	}
}

func TestProofThatCannotBeReadStopsTheNextAttemptToo(t *testing.T) {
	c := et.New(t)
	call := doubtFour(c)
	resolveAs(t, c, call, et.Void)
	c.Commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: &wire.BadReply{Call: call, Performed: true}}})
	c.Open("cabinet", et.Settle)
	c.TimeOut()
	c.WantSent("cabinet")
	c.Want("o1", "in_doubt")

	showLog(c, call, false, et.Released)
	resolveAs(t, c, c.Call("cabinet", "o1", 2), et.Void)
	c.Want("o1", "dispensed")
	wantIncidents(t, c, 4, incidents.VoidedButPerformed, incidents.VoidedButPerformed)
}

func TestBillingAndTheRegisterHaveIncidentsToo(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "morphine"), et.Controlled)
	c.Reply("cabinet", "o1", et.Released)
	c.TimeOut()
	c.Tick(0)
	resolveAs(t, c, c.Call("billing", "o1", 1), et.Done)
	resolveAs(t, c, c.Call("register", "o1", 1), `{"ref":"r","entry":3}`)
	c.Reply("billing", "o1", et.Void)
	c.Reply("register", "o1", `{"ref":"r","entry":4}`)
	wantIncidents(t, c, 1, incidents.PerformedButVoid, incidents.DifferentReply)
}

func TestAnActionLogShowsWhatNoReplyCan(t *testing.T) {
	const again = `{"released":true,"remaining":95}`
	// A void that the cell never believed may be a spare's answer to a quiz.
	want := []string{incidents.PerformedTwice}
	c := et.New(t)
	c.Dispense(c.Order("o1", "ann", "aspirin"))
	call := c.Call("cabinet", "o1", 1)
	showLog(c, call, false, et.Released)
	showLog(c, c.Call("cabinet", "o1", 2), false, et.Released)
	wantIncidents(t, c, 1)
	for range 2 {
		showLog(c, call, true, again, et.Released)
		wantIncidents(t, c, 2, want...)
	}
}

func TestAnIncidentStaysUntilItIsClosedAndItsProofCannotReopenIt(t *testing.T) {
	sweep := func(c *et.Cell) {
		c.Tick(et.Retention)
		for range 64 {
			c.Tick(time.Millisecond)
		}
	}
	closed, open := et.New(t), et.New(t)
	var call string
	for _, c := range []*et.Cell{closed, open} {
		call = doubtFour(c)
		resolveAs(t, c, call, et.Empty)
		if closeCall(c, call) != engine.NoIncident {
			t.Fatal("an incident was closed before there was one")
		}
		c.ReplyTo(call, et.Released)
	}
	closeCall(closed, call)
	closed.ReplyTo(call, et.Released)
	wantIncidents(t, closed, 4)
	if got := closed.Incidents()[0]; got.Closed.By != "pat" || got.Resolved.Why != "a guess" {
		t.Errorf("the incident is %v", got)
	}
	if sweep(closed); len(closed.Incidents()) > 0 {
		t.Error("a closed incident outlasted its record")
	}
	sweep(open)
	wantIncidents(t, open, 0, incidents.DifferentReply)
}

func TestAnIncidentAndItsDoseMoveWithTheirHospital(t *testing.T) {
	a, b := twoCells(t)
	call := doubtFour(a)
	resolveAs(t, a, call, et.Empty)

	m := begin(t, a, b)
	copyAll(t, m, a, b)
	a.ReplyTo(call, et.Released)
	step(t, a, handOver(b), engine.OutOfStep) // The last page lacks it.

	move(t, a, b)
	wantIncidents(t, b, 4, incidents.DifferentReply)
	if a.OpenIncidents() > 0 {
		t.Error("it stayed open where the hospital was")
	}
	closeCall(b, call)
	move(t, b, a)
	wantIncidents(t, a, 4)
}

func TestProofThatComesAfterAMoveIsRelayedToTheNewCell(t *testing.T) {
	a, b := twoCells(t)
	call := doubtFour(a)
	resolveAs(t, a, call, et.Empty)
	move(t, a, b)
	a.ReplyTo(call, et.Released)
	relays := a.Relays("")
	if len(relays) != 1 || relays[0].Cell != "b" || len(a.Relays("another shim")) > 0 {
		t.Fatalf("the relays are %v", relays)
	}
	b.ReplyTo(relays[0].Reply.Call, string(relays[0].Reply.Body))
	wantIncidents(t, b, 4, incidents.DifferentReply)
	move(t, b, a)
	wantIncidents(t, a, 4, incidents.DifferentReply)
}

func TestADoseCountsThoughItsHospitalMovesBackBeforeItsProofIsRelayed(t *testing.T) {
	a, b := twoCells(t)
	call := doubtFour(a)
	resolveAs(t, a, call, et.Empty)
	move(t, a, b)
	a.ReplyTo(call, et.Released)
	move(t, b, a) // The history that comes back lacks the entry.
	wantIncidents(t, a, 4, incidents.DifferentReply)
}

func TestTooManyOpenIncidentsHaltTheCellUntilSomeAreClosed(t *testing.T) {
	a, b := twoCells(t)
	a.Dispense(a.Order("o1", "ann", "aspirin"))
	m := begin(t, a, b)
	step(t, a, freeze(m), engine.Accepted)
	page := a.Page(et.Hospital, 0)
	for n := range 2047 {
		call := fmt.Sprintf("a:%d:h1:old:billing:1", n)
		page.Incidents = append(page.Incidents, &wire.Incident{Id: call + "/kind", Call: call})
	}
	step(t, b, copyOf(page), engine.Accepted)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)

	b.Open("cabinet", et.Ordered)
	b.Place(b.Order("o2", "bob", "aspirin"), et.Free)
	b.TimeOut()
	call := b.Call("cabinet", "o2", 1)
	resolveAs(t, b, call, et.Empty)
	if showLog(b, call, false, et.Released) != engine.Declined {
		t.Error("a person's evidence took the last of the room")
	}
	b.ReplyTo(call, et.Released)
	wantRefusal(t, b, b.Order("o3", "cat", "aspirin"), engine.Halted)
	closeCall(b, call)
	wantRefusal(t, b, b.Order("o3", "cat", "aspirin"), engine.Accepted)
}
