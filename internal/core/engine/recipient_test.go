package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

const oldAddress, newAddress, thirdAddress = 1, 2, 3

func reachCabinetAt(c *et.Cell, address uint64) {
	number := c.Epoch("cabinet").Number + 1
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: number, Nonce: number, Settle: true, Address: address}}})
}

// wantQuizzes checks that the cabinet is asked about "lost" alone, with the calls of those orders as its quizzes.
func wantQuizzes(t *testing.T, c *et.Cell, want ...string) {
	t.Helper()
	var got []string
	for _, vote := range c.Epoch("cabinet").Stream() {
		for quiz := range strings.FieldsSeq(vote.Quizzes) {
			_, id, _ := callid.Parse(quiz)
			got = append(got, id)
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the quizzes are %q, want %q", got, want)
	}
	c.WantSent("cabinet", "settle lost")
}

func restartCabinetInPlace(c *et.Cell) {
	number := c.Epoch("cabinet").Number + 1
	open := &wire.OpenEpoch{System: "cabinet", Number: number, Nonce: number, Settle: true, Address: oldAddress, Restarted: true}
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

func voidLost(c *et.Cell, address uint64, failedQuiz bool) {
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call("cabinet", "lost", 1), Address: address, FailedQuiz: failedQuiz}}})
}

func wantLeftToAPerson(t *testing.T, c *et.Cell) {
	t.Helper()
	c.TimeOut()
	c.WantSent("cabinet")
	if doubts := c.Doubts(); len(doubts) != 1 || !doubts[0].AddressChanged {
		t.Fatalf("the doubts are %+v", doubts)
	}
}

// lostAfter has had those orders answered at the old address, and has the order "lost" out.
func lostAfter(t *testing.T, answered ...string) *et.Cell {
	c := et.New(t)
	reachCabinetAt(c, oldAddress)
	for _, id := range answered {
		c.Dispense(c.Order(id, id, "saline"))
	}
	c.Tick(100 * time.Millisecond)
	c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
	c.WantSent("cabinet", "lost")
	return c
}

func TestAControllerThatKnowsTheLastAnsweredCallIsBelieved(t *testing.T) {
	c := lostAfter(t, "first", "last")
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "last")
	voidLost(c, oldAddress, false)
	c.WantSent("cabinet", "lost")
}

func TestASparesOwnRepliesNeverVouchForIt(t *testing.T) {
	c := lostAfter(t, "done")
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "done")
	voidLost(c, oldAddress, true)
	wantLeftToAPerson(t, c)
	c.Dispense(c.Order("later", "dee", "insulin"))

	restartCabinetInPlace(c)
	wantQuizzes(t, c, "done")
	voidLost(c, oldAddress, false) // The first controller is back.
	c.WantSent("cabinet", "lost")
}

func TestAControllerMustKnowCallsFromBeforeAndAfterTheOneThatItVoids(t *testing.T) {
	c := lostAfter(t, "before")
	c.Dispense(c.Order("after", "dee", "insulin"))
	c.TimeOut()
	wantQuizzes(t, c, "before", "after")
	c.Dispense(c.Order("last", "eve", "insulin"))
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "before", "after", "last")
}

func TestANewAddressCanReplyToAnEarlierCallButNotVoidIt(t *testing.T) {
	c := lostAfter(t, "done")
	reachCabinetAt(c, newAddress)
	wantQuizzes(t, c, "done")
	voidLost(c, newAddress, false)
	wantLeftToAPerson(t, c)
	c.Reply("cabinet", "lost", et.Released)
	c.Want("lost", "dispensed")
}

func TestAControllerThatHasAnsweredNothingVoidsNoDoseOnceItHasRestarted(t *testing.T) {
	c := lostAfter(t)
	restartCabinetInPlace(c)
	wantQuizzes(t, c)
	voidLost(c, oldAddress, false)
	wantLeftToAPerson(t, c)

	c = lostAfter(t)
	reachCabinetAt(c, oldAddress) // Only its shim has.
	wantQuizzes(t, c)
	voidLost(c, oldAddress, false)
	c.WantSent("cabinet", "lost")
}

func TestASparesLogRaisesNoIncident(t *testing.T) {
	c := lostAfter(t, "done")
	c.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{Call: c.Call("cabinet", "done", 1), Void: true}}})
	if c.OpenIncidents() != 0 {
		t.Error("a failed quiz raised an incident")
	}
}

func TestOnlyTheRecipientsLateVoidIsHeldAgainstAPerson(t *testing.T) {
	for name, void := range map[string]struct {
		address    uint64
		failedQuiz bool
		incidents  int
	}{"the recipient": {oldAddress, false, 1}, "a spare": {oldAddress, true, 0}, "a copy": {newAddress, false, 0}} {
		c := lostAfter(t, "done")
		reachCabinetAt(c, void.address)
		counted := &wire.Reply{Call: c.Call("cabinet", "lost", 1), Body: []byte(et.Released)}
		c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: counted, By: "asha", Why: "I counted the drawer"}}})
		c.Want("lost", "dispensed")
		if voidLost(c, void.address, void.failedQuiz); c.OpenIncidents() != void.incidents {
			t.Errorf("the void of %s raised %d incidents", name, c.OpenIncidents())
		}
	}
}

func TestAConvertedSystemIsKnownByTheLastCallThatItAnsweredItself(t *testing.T) {
	c := lostAfter(t, "first", "last")
	c.TimeOut()
	counted := &wire.Reply{Call: c.Call("cabinet", "lost", 1), Body: []byte(et.Released)}
	c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: counted}}})

	old := &wire.EngineState{Settings: c.Settings(), Epochs: []*wire.Epoch{{System: "cabinet", Number: 2}}}
	importer, err := engine.NewImporter("a", pharmacytest.Rules, wire.Marshal(old), nil)
	if err != nil {
		t.Fatal(err)
	}
	for slot, id := range []string{"first", "last", "lost"} {
		record, err := importer.Record(uint64(slot+1), c.Record(et.Hospital, id))
		if err != nil {
			t.Fatal(err)
		}
		importer.Filed(record)
	}
	var converted wire.EngineState
	if err := converted.UnmarshalVT(importer.Saved()); err != nil {
		t.Fatal(err)
	}
	if got, want := string(converted.Epochs[0].Whereabouts.GetAnswered()), c.Call("cabinet", "last", 1); got != want {
		t.Errorf("the cabinet is known by %q, want %q", got, want)
	}
}

func TestAVoidThatWasNeverQuizzedDoesNotCountOnceItsRecipientIsKnown(t *testing.T) {
	c := lostAfter(t)
	c.Place(c.Order("performed", "dee", "insulin"), et.Free)
	restartCabinetInPlace(c)
	c.WantSent("cabinet", "settle lost", "settle performed")
	c.Reply("cabinet", "performed", et.Released)
	voidLost(c, oldAddress, false)
	c.Tick(100 * time.Millisecond)
	wantQuizzes(t, c, "performed")
}

func TestAReplyInALaterEpochRevealsNoRecipient(t *testing.T) {
	c := lostAfter(t)
	restartCabinetInPlace(c)
	c.Place(c.Order("spares", "dee", "insulin"), et.Free)
	restartCabinetInPlace(c)
	c.WantSent("cabinet", "settle lost", "settle spares")
	c.Reply("cabinet", "spares", et.Released)
	voidLost(c, oldAddress, false)
	wantLeftToAPerson(t, c)
}

func TestAQuietCellQuizzesWithTheLastCallOfAnyCell(t *testing.T) {
	c := lostAfter(t, "early")
	epoch := c.Epoch("cabinet")
	closing := &wire.CloseEpoch{System: "cabinet", Number: epoch.Number, Nonce: epoch.Nonce, Answered: "b:9:h2:busy:cabinet:1"}
	c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "early", "busy")
}

func TestAControllerThatIsBroughtBackVoidsNoCallOfItsSpare(t *testing.T) {
	c := lostAfter(t, "done")
	restartCabinetInPlace(c)
	voidLost(c, oldAddress, true)
	c.Place(c.Order("spares", "dee", "insulin"), et.Free)
	restartCabinetInPlace(c)
	c.WantSent("cabinet", "settle lost", "settle spares")
	for _, id := range []string{"lost", "spares"} {
		c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call("cabinet", id, 1), Address: oldAddress, Quizzed: true}}})
	}
	c.WantSent("cabinet", "lost")
}

func TestASpareThatAnotherCellFoundOutHasItsCallsVoidedByNoOtherController(t *testing.T) {
	c := lostAfter(t, "done")
	epoch := c.Epoch("cabinet")
	closing := &wire.CloseEpoch{System: "cabinet", Number: epoch.Number, Nonce: epoch.Nonce, Stranger: true}
	c.Close("cabinet") // The leader's may come first.
	c.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "done")
	c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: c.Call("cabinet", "lost", 1), Address: oldAddress, Quizzed: true}}})
	wantLeftToAPerson(t, c)
}

func TestAQuietCellDoesNotQuizWithARetiredControllersCall(t *testing.T) {
	c := lostAfter(t, "retired")
	news := &wire.Forwarded{System: "cabinet", Nonce: c.Epoch("cabinet").Nonce, Answered: "b:9:h2:busy:cabinet:1"}
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: news}})
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "busy")
}

func tellOfCabinet(c *et.Cell, news *wire.Forwarded) {
	news.System, news.Nonce = "cabinet", c.Epoch("cabinet").Nonce
	c.Commit(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: news}})
}

func TestNewsOfAStrangerCoversTheCallsBeforeAndAfterIt(t *testing.T) {
	c := lostAfter(t, "done")
	tellOfCabinet(c, &wire.Forwarded{Stranger: true})
	c.Place(c.Order("later", "dee", "insulin"), et.Free)
	restartCabinetInPlace(c)
	c.WantSent("cabinet", "settle lost", "settle later")
	for _, id := range []string{"lost", "later"} {
		report(c, &wire.Reply{Call: c.Call("cabinet", id, 1), Address: oldAddress, Quizzed: true})
	}
	c.WantSent("cabinet")
}

func TestAnotherCellsLaterCallIsAQuizBesideTheEarlierOne(t *testing.T) {
	c := lostAfter(t, "early")
	tellOfCabinet(c, &wire.Forwarded{JustAnswered: "b:9:h2:busy:cabinet:1"})
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "early", "busy")
}

func TestTheReplyThatSettlesAnOldDoubtMovesNoQuizBack(t *testing.T) {
	c := et.New(t)
	reachCabinetAt(c, oldAddress)
	c.Place(c.Order("old", "ann", "insulin"), et.Free)
	c.WantSent("cabinet", "old")
	c.Tick(100 * time.Millisecond)
	c.Dispense(c.Order("last", "dee", "saline"))
	c.TimeOut()
	c.WantSent("cabinet", "settle old")
	c.Reply("cabinet", "old", et.Released)
	c.Tick(100 * time.Millisecond)
	c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
	c.WantSent("cabinet", "lost")
	restartCabinetInPlace(c)
	wantQuizzes(t, c, "old", "last")
}
