package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

const oldAddress, newAddress, thirdAddress = 1, 2, 3

func reachCabinetAt(c *et.Cell, address uint64) {
	number := c.Epoch("cabinet").Number + 1
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: number, Nonce: number, Settle: true, Address: address}}})
}

func answerQuiz(c *et.Cell, address uint64, body string) {
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call("cabinet", "done", 1), Body: []byte(body), Address: address}}})
	c.Tick(100 * time.Millisecond)
}

// outAtTheOldAddress has had the order "done" answered there, and has two more out.
func outAtTheOldAddress(t *testing.T) *et.Cell {
	c := et.NewAt(t, 0)
	reachCabinetAt(c, oldAddress)
	c.Dispense(c.Order("done", "ann", "aspirin"))
	c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
	c.Place(c.Order("lost2", "cal", "saline"), et.Free)
	c.WantSent("cabinet", "lost", "lost2")
	return c
}

func TestASystemThatHasMovedSettlesItsEarlierCallsOnceItRepeatsAReply(t *testing.T) {
	c := outAtTheOldAddress(t)
	reachCabinetAt(c, newAddress)
	c.WantSent("cabinet", "settle done")
	answerQuiz(c, oldAddress, et.Released) // A late copy shows nothing of the new address.
	c.WantSent("cabinet")
	c.TimeOut()
	c.WantSent("cabinet", "settle done")

	answerQuiz(c, newAddress, et.Released)
	c.WantSent("cabinet", "settle lost", "settle lost2")
	c.Reply("cabinet", "lost", et.Released)
	c.Want("lost", "dispensed")

	reachCabinetAt(c, thirdAddress)
	c.WantSent("cabinet", "settle done")
}

func TestAStrangerAtANewAddressIsAskedAboutNoEarlierCall(t *testing.T) {
	c := outAtTheOldAddress(t)
	reachCabinetAt(c, newAddress)
	c.WantSent("cabinet", "settle done")
	answerQuiz(c, newAddress, et.Void)
	c.TimeOut()
	c.WantSent("cabinet")
	if doubts := c.Doubts(); len(doubts) != 2 || !doubts[0].AddressChanged {
		t.Fatalf("the doubts are %+v", doubts)
	}
	c.Dispense(c.Order("later", "dee", "insulin"))

	c.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{Call: c.Call("cabinet", "done", 1), Void: true}}})
	if c.OpenIncidents() != 0 {
		t.Error("the stranger's answer to the quiz raised an incident")
	}

	reachCabinetAt(c, thirdAddress)
	c.WantSent("cabinet", "settle done") // The stranger's own reply would only show that it has moved too.
	reachCabinetAt(c, oldAddress)
	c.WantSent("cabinet", "settle lost", "settle lost2")
}

func TestAnAddressThatAnsweredNothingLeavesItsCallsToAPerson(t *testing.T) {
	c := et.NewAt(t, 0)
	reachCabinetAt(c, oldAddress)
	c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
	c.WantSent("cabinet", "lost")
	reachCabinetAt(c, newAddress)
	c.TimeOut()
	c.WantSent("cabinet")
	if doubts := c.Doubts(); len(doubts) != 1 || !doubts[0].AddressChanged {
		t.Fatalf("the doubts are %+v", doubts)
	}
}
