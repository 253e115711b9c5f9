package engine_test

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// inBothOrderings gives the test a cell that has room for parked tasks, and defers no system.
func inBothOrderings(t *testing.T, test func(*testing.T, *et.Cell)) {
	for name, total := range map[string]bool{"lanes": false, "total": true} {
		t.Run(name, func(t *testing.T) {
			test(t, et.New(t, func(s *wire.Settings) { s.Total, s.MaxDeferred = total, 10_000 }))
		})
	}
}

func dispenseControlled(c *et.Cell, order pharmacy.Order) {
	c.Place(order, dearer)
	answerOnlyVote(c, "cabinet", order.OrderID, et.Released)
	answerOnlyVote(c, "billing", order.OrderID, et.Done)
	answerOnlyVote(c, "register", order.OrderID, et.Done)
	c.Want(order.OrderID, "dispensed")
}

// forwardAll returns the calls that the system is sent.
func forwardAll(c *et.Cell, system string) (ids []string) {
	epoch := c.Epoch(system)
	for _, vote := range epoch.Stream() {
		if len(vote.Request) > 0 {
			ids = append(ids, vote.Call)
		}
	}
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: system, Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream())), Window: epoch.Window, SureWindow: epoch.SureWindow,
	}}})
	return ids
}

// answerAll answers the calls that the system has been sent, and returns how many those were.
func answerAll(c *et.Cell, system, body string) (calls int) {
	ids := forwardAll(c, system)
	for _, id := range ids {
		c.ReplyTo(id, body)
	}
	return len(ids)
}

// reportControlled takes a removal for a patient of its own as far as its entry.
func reportControlled(t *testing.T, c *et.Cell, id string) {
	t.Helper()
	m := movementOf(c, id, pharmacy.Taken, 1, "")
	m.Patient = "p" + id
	if refusal := offerMovement(t, c, m); refusal != engine.Accepted {
		t.Fatalf("%s met refusal %d", id, refusal)
	}
	answerAll(c, "formulary", dearer)
	answerAll(c, "billing", et.Done)
}

func TestAMovementWithACallInDoubtHoldsUpNothing(t *testing.T) {
	for _, lost := range []string{"formulary", "billing", "register"} {
		t.Run(lost, func(t *testing.T) {
			inBothOrderings(t, func(t *testing.T, c *et.Cell) {
				c.Open(lost, et.Neither)
				offerMovement(t, c, movementOf(c, "t1", pharmacy.Taken, 2, ""))
				replies := map[string]string{"formulary": dearer, "billing": et.Done, "register": et.Done}
				for _, system := range []string{"formulary", "billing", "register"} {
					if system == lost {
						c.WantSent(system, "t1~m")
					} else {
						answerAll(c, system, replies[system])
					}
				}
				c.TimeOut()
				c.Tick(2 * et.Deadline)
				c.Want("t1~m", "in_doubt")
				dispenseControlled(c, c.Order("other", "bob", "warfarin"))

				// A return of it counts at once, and makes its entry. Only its credit needs the removal's price.
				offerMovement(t, c, movementOf(c, "r1", pharmacy.Returned, 1, "t1~m"))
				wantChart(t, c, "ann", "t1~m:1")
				answerOnlyVote(c, "formulary", "r1~m", et.Controlled)
				answerOnlyVote(c, "register", "r1~m", et.Done)
				if credits := answerAll(c, "billing", et.Done); (credits == 0) != (lost == "formulary") {
					t.Errorf("it made %d credits", credits)
				}
				dispenseControlled(c, c.Order("own", "ann", "warfarin"))

				c.Reply(lost, "t1~m", replies[lost])
				answerAll(c, "billing", et.Done)
				answerAll(c, "register", et.Done)
				c.Want("t1~m", "recorded")
				c.Want("r1~m", "recorded")
				if found := c.Incidents(); len(found) > 0 {
					t.Errorf("there are the incidents %v", found)
				}
			})
		})
	}
}

func TestARemovalThatWaitsForAnOrderInDoubtHoldsUpNoOtherBin(t *testing.T) {
	c := et.New(t)
	c.Open("cabinet", et.Neither)
	c.Place(c.Order("lost", "ann", "warfarin"), dearer)
	c.WantSent("cabinet", "lost")
	c.TimeOut()
	m := movementOf(c, "t1", pharmacy.Taken, 1, "lost")
	m.Cabinet = "c2"
	offerMovement(t, c, m)
	other := c.Order("other", "bob", "warfarin")
	other.Cabinet = "c2"
	dispenseControlled(c, other)
	c.Want("t1~m", "pending")
}

func TestMovementsWaitForTheRegisterOnDiskAndKeepNoOrderOut(t *testing.T) {
	inBothOrderings(t, func(t *testing.T, c *et.Cell) {
		const movements = 60
		narrow := func() {
			epoch := c.Epoch("register")
			c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "register", Nonce: epoch.Nonce, Through: epoch.Forwarded, Window: 1}}})
		}
		narrow()
		c.Close("register")
		outlastReconnecting(c)
		for i := range movements {
			reportControlled(t, c, fmt.Sprint("t", i))
		}
		if c.InFlight() != 0 || c.Parked() != movements {
			t.Fatalf("%d are in flight, and %d parked", c.InFlight(), c.Parked())
		}
		c.Dispense(c.Order("meanwhile", "bob", "aspirin"))

		c.Open("register", et.Neither)
		narrow()
		entries := answerAll(c, "register", et.Done)
		c.Tick(100 * time.Millisecond)
		c.Dispense(c.Order("draining", "bob", "aspirin"))
		for range movements {
			c.Tick(100 * time.Millisecond)
			entries += answerAll(c, "register", et.Done)
		}
		if entries != movements || c.InFlight()+c.Parked() > 0 {
			t.Errorf("%d entries were made, and %d movements still wait", entries, c.InFlight()+c.Parked())
		}
	})
}

func TestBillsDoNotWaitBehindMovementsThatWaitForTheRegister(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 100 })
	c.Close("register")
	outlastReconnecting(c)
	reportControlled(t, c, "t1")
	c.Close("billing")
	outlastReconnecting(c)
	reportControlled(t, c, "t2")
	c.Place(c.Order("o1", "bob", "aspirin"), et.Priced)
	answerOnlyVote(c, "cabinet", "o1", et.Released)
	c.Open("billing", et.Settle)
	bills := 0
	for range 10 {
		c.Tick(100 * time.Millisecond)
		bills += answerAll(c, "billing", et.Done)
	}
	if c.Want("o1", "dispensed"); bills != 2 || c.Parked() != 2 {
		t.Errorf("%d bills were made, and %d tasks are parked", bills, c.Parked())
	}
	resumed := savedState(t, c).Parking.Resumed
	if c.TimeOut(); savedState(t, c).Parking.Resumed != resumed {
		t.Error("tasks go round the queue, though none of them can be served")
	}
}

func TestMovementsLeaveFewDoubtsAtARegisterThatHangs(t *testing.T) {
	inBothOrderings(t, func(t *testing.T, c *et.Cell) {
		c.Open("register", et.Neither)
		for i := range 40 {
			reportControlled(t, c, fmt.Sprint("t", i))
			c.TimeOut()
			c.TimeOut()
		}
		if c.InDoubt() > 8 {
			t.Errorf("%d calls are in doubt after 40 reports", c.InDoubt())
		}
		// Their gaps keep no order from finding that it is back.
		epoch := c.Epoch("register")
		c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "register", Nonce: epoch.Nonce, Through: epoch.Forwarded + uint64(len(epoch.Stream()))}}})
		c.Place(c.Order("o1", "bob", "warfarin"), dearer)
		answerOnlyVote(c, "cabinet", "o1", et.Released)
		answerOnlyVote(c, "billing", "o1", et.Done)
		answerOnlyVote(c, "register", "o1", et.Done)
		c.Want("o1", "dispensed")
	})
}

func outlastReconnecting(c *et.Cell) {
	for range instances.ReconnectTicks {
		c.Tick(100 * time.Millisecond)
	}
}

func savedState(t *testing.T, c *et.Cell) *wire.EngineState {
	t.Helper()
	saved, writes := c.Save()
	c.Keep(saved, writes)
	state := &wire.EngineState{}
	if err := state.UnmarshalVT(saved); err != nil {
		t.Fatal(err)
	}
	return state
}

func openWithNoKind(c *et.Cell, system string) {
	number := c.Epoch(system).Number + 1
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
		System: system, Number: number, Nonce: number, Abilities: &wire.Abilities{UnsentMark: "kind"},
	}}})
	c.PassChallenge(system)
}

func TestAMovementWaitsUntilItsSystemsCanBeToldItsKind(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 100 })
	report := func(id string) {
		offerMovement(t, c, movementOf(c, id, pharmacy.Taken, 1, ""))
		answerOnlyVote(c, "formulary", id+"~m", dearer)
	}
	drain := func() (bills, entries int) {
		for range 10 {
			c.Tick(100 * time.Millisecond)
			bills, entries = bills+answerAll(c, "billing", et.Done), entries+answerAll(c, "register", et.Done)
		}
		return bills, entries
	}
	c.Close("register")
	c.Close("billing")
	report("t1") // This comes before the shims have said what they can send.
	outlastReconnecting(c)
	c.Place(c.Order("deferred", "bob", "aspirin"), et.Priced)
	answerOnlyVote(c, "cabinet", "deferred", et.Released)
	openWithNoKind(c, "register")
	openWithNoKind(c, "billing")
	report("t2")
	if bills, entries := drain(); bills != 1 || entries != 0 || c.Parked() != 2 {
		t.Fatalf("there were %d bills and %d entries, and %d tasks are parked", bills, entries, c.Parked())
	}
	c.Want("deferred", "dispensed")
	dispenseControlled(c, c.Order("o1", "bob", "warfarin"))
	resumed := savedState(t, c).Parking.Resumed
	if c.TimeOut(); savedState(t, c).Parking.Resumed != resumed {
		t.Error("the movements go round the queue")
	}
	if found := c.Holdups(); len(found) != 1 || found[0] != (engine.Holdup{System: "billing", Unsent: "kind", Tasks: 2}) {
		t.Errorf("the holdups are %+v", found)
	}

	c.Open("billing", et.Neither)
	if bills, entries := drain(); bills != 2 || entries != 0 {
		t.Errorf("once billing could be told there were %d bills and %d entries", bills, entries)
	}
	c.Open("register", et.Neither)
	if bills, entries := drain(); bills != 0 || entries != 2 || len(c.Incidents()) > 0 {
		t.Errorf("once the register could there were %d bills and %d entries, and the incidents %v", bills, entries, c.Incidents())
	}
	c.Want("t1~m", "recorded")
	c.Want("t2~m", "recorded")
}
