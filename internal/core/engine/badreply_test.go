package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

func badReply(c *et.Cell, system, id string, bad *wire.BadReply) {
	bad.Call = c.Call(system, id, 1)
	c.Commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: bad}})
}

// oneOut returns a cell with a harmful call out, and another task behind it in its lane.
func oneOut(t *testing.T, abilities et.Abilities, listing string) *et.Cell {
	c := et.New(t)
	c.Open("cabinet", abilities)
	c.Place(c.Order("first", "ann", "aspirin"), listing)
	c.Place(c.Order("second", "bob", "aspirin"), listing)
	c.WantSent("cabinet", "first")
	return c
}

func TestACallThatWasPerformedDoesNotHoldItsBinForAnUnreadableReply(t *testing.T) {
	c := oneOut(t, et.Neither, et.Free)
	c.Reply("cabinet", "first", `{"released":true,"remaining":3,"released":false}`)
	c.Want("first", "in_doubt")
	c.WantSent("cabinet", "second")
	c.Reply("cabinet", "second", et.Released)
	c.Want("second", "dispensed")

	c.Place(c.Order("same-patient", "ann", "aspirin"), et.Free)
	c.WantSent("cabinet") // The second task depends on the first one's reply.
	resolveAs(t, c, c.Call("cabinet", "first", 1), et.Released)
	c.Want("first", "dispensed")
	c.WantSent("cabinet", "same-patient")
}

func TestAControlledDoseWithAnUnreadableReplyHoldsItsBinForTheRegistersOrder(t *testing.T) {
	c := oneOut(t, et.Neither, et.Controlled)
	badReply(c, "cabinet", "first", &wire.BadReply{Performed: true})
	c.WantSent("cabinet")
}

func TestAGarbledReplyHoldsItsBinUntilSettleGivesAGoodOne(t *testing.T) {
	c := oneOut(t, et.Settle, et.Free)
	badReply(c, "cabinet", "first", &wire.BadReply{})
	c.Tick(0)
	c.WantSent("cabinet", "settle first")
	c.Reply("cabinet", "first", et.Released)
	c.WantSent("cabinet", "second")
}

func TestACallThatWasPerformedIsNeverMadeAgain(t *testing.T) {
	c := oneOut(t, et.Settle, et.Free)
	badReply(c, "cabinet", "first", &wire.BadReply{Performed: true})
	c.Tick(0)
	c.WantSent("cabinet", "second", "settle first")
	c.Reply("cabinet", "first", et.Void)
	c.Want("first", "in_doubt")
	resolveAs(t, c, c.Call("cabinet", "first", 1), et.Void)
	c.Want("first", "failed cabinet_unavailable")
	c.WantSent("cabinet")
}

func TestABadReplyIsAskedForEverMoreRarelyEvenIfItWasEndless(t *testing.T) {
	const want = "[1 7 19 43]"
	for _, endless := range []bool{false, true} {
		c := et.New(t)
		c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
		badReply(c, "cabinet", "o1", &wire.BadReply{Endless: endless})
		var asked []int
		for tick := 1; tick < 60; tick++ {
			c.Open("cabinet", et.Settle)
			if len(c.Epoch("cabinet").Stream()) == 0 {
				c.Tick(100 * time.Millisecond)
			}
			if len(c.Epoch("cabinet").Stream()) > 0 {
				asked = append(asked, tick)
				if !c.Epoch("cabinet").Stream()[0].Apart {
					t.Error("it was asked for on the socket that other replies need")
				}
				badReply(c, "cabinet", "o1", &wire.BadReply{})
			}
		}
		if fmt.Sprint(asked) != want {
			t.Errorf("it was asked for at the ticks %v, want %s", asked, want)
		}
	}
}

func TestAQuestionThatGotNoAnswerIsNextAskedApart(t *testing.T) {
	c := et.New(t)
	c.Place(c.Order("o1", "ann", "aspirin"), et.Free)
	for _, apart := range []bool{false, true, true} {
		c.Open("cabinet", et.Settle)
		if stream := c.Epoch("cabinet").Stream(); len(stream) != 1 || stream[0].Apart != apart {
			t.Fatalf("the votes are %v, want one question with apart %v", stream, apart)
		}
	}
}

func TestBadRepliesAreNotSilenceUnlessThereAreNoOthers(t *testing.T) {
	c := et.New(t)
	c.Open("cabinet", et.Neither)
	for i := 1; i <= 17; i++ {
		id := fmt.Sprint("o", i)
		c.Place(c.Order(id, id, id), et.Free)
		c.Reply("cabinet", id, `{}`)
		if c.TimeOut(); c.Epoch("cabinet").Health.Probation != (i == 17) {
			t.Fatalf("the 17th should bring probation, and this is number %d", i)
		}
	}
}

func TestABadListingFailsItsOrderAtOnceAndFreesItsBin(t *testing.T) {
	for _, edit := range [][2]string{
		{`"max_daily":4`, `"max_daily":-4`}, {`"max_daily":4`, `"max_daily":4.5`}, {`"max_daily":4`, `"max_daily":"4"`},
		{`"max_daily":4`, `"max_daily":4,"MAX_DAILY":400`}, {`"price_cents":0`, `"price_cents":-1`},
		{`"controlled":false`, `"controlled":true,"controlled":false`}, {`"controlled":false`, `"controlled":null`},
		{`[]`, `[null]`}, {`[]`, `"aspirin"`}, {`[]`, "[\"\xff\"]"},
		{`[]`, `[],"note":` + strings.Repeat("[", 20_000) + strings.Repeat("]", 20_000)},
	} {
		c := et.New(t)
		c.Open("formulary", et.Neither)
		c.Place(c.Order("first", "ann", "aspirin"), strings.Replace(et.Free, edit[0], edit[1], 1))
		c.Place(c.Order("second", "bob", "aspirin"), et.Free)
		c.Tick(0)
		c.Want("first", "failed formulary_unavailable")
		c.WantSent("cabinet", "second")
	}
}

func TestAnErrorFromTheRegisterIsNoEntry(t *testing.T) {
	c := oneOut(t, et.Neither, et.Controlled)
	c.Reply("cabinet", "first", et.Released)
	c.Reply("billing", "first", et.Done)
	c.Reply("register", "first", `{"error":"busy"}`)
	c.Want("first", "in_doubt")
}

func TestALateReplyThatIsTooLongStillContradictsAResolution(t *testing.T) {
	c := et.New(t)
	resolveAs(t, c, doubtFour(c), et.Empty)
	badReply(c, "cabinet", "o1", &wire.BadReply{Performed: true, Abridged: []byte(et.Released)})
	wantIncidents(t, c, 4, incidents.DifferentReply)
}

func TestRepliesThatAreOnlyTooLongNeverMeanThatASystemIsBroken(t *testing.T) {
	c := et.New(t)
	for i := range 20 {
		id := fmt.Sprint("o", i)
		c.Place(c.Order(id, id, id), et.Free)
		badReply(c, "cabinet", id, &wire.BadReply{Performed: true, Abridged: []byte(et.Released)})
		if c.TimeOut(); c.Epoch("cabinet").Health.Probation {
			t.Fatalf("number %d brought probation", i+1)
		}
		c.Want(id, "in_doubt")
	}
}
