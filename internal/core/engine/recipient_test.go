package engine_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/importer"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

const oldAddress, newAddress, thirdAddress = 1, 2, 3

// openCabinet leaves the challenge unanswered.
func openCabinet(c *et.Cell, open *wire.OpenEpoch) {
	open.System, open.Settle, open.Number = "cabinet", true, c.Epoch("cabinet").Number+1
	open.Nonce = open.Number
	c.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
}

func reachCabinetAt(c *et.Cell, address uint64) {
	openCabinet(c, &wire.OpenEpoch{Address: address})
	c.PassChallenge("cabinet")
}

// wantQuizzes checks that the cabinet is asked about "lost" alone, with the calls of those orders as its quizzes.
func wantQuizzes(t *testing.T, c *et.Cell, want ...string) {
	t.Helper()
	var got []string
	for _, vote := range c.Epoch("cabinet").Stream() {
		for quiz := range strings.FieldsSeq(vote.Quizzes) {
			_, id, _ := callid.Parse(quiz)
			got = append(got, cmp.Or(id, quiz))
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the quizzes are %q, want %q", got, want)
	}
	c.WantSent("cabinet", "settle lost")
}

func restartCabinetInPlace(c *et.Cell) {
	openCabinet(c, &wire.OpenEpoch{Address: oldAddress, Restarted: true})
	c.PassChallenge("cabinet")
}

func replaceCabinetBySpare(c *et.Cell) {
	openCabinet(c, &wire.OpenEpoch{Address: oldAddress, Restarted: true})
	c.AnswerChallenge("cabinet", "")
}

// reachStore opens an epoch whose connection gives that name.
func reachStore(c *et.Cell, name string) {
	openCabinet(c, &wire.OpenEpoch{Address: oldAddress, Abilities: &wire.Abilities{Store: true}})
	c.AnswerChallenge("cabinet", callid.StorePrefix+name)
}

// voidLost is what a shim reports once the call's quizzes are passed or failed.
func voidLost(c *et.Cell, address uint64, failedQuiz bool) { voidOrder(c, "lost", address, failedQuiz) }

func voidOrder(c *et.Cell, id string, address uint64, failedQuiz bool) {
	report(c, &wire.Reply{Call: c.Call("cabinet", id, 1), Address: address, Proven: !failedQuiz, FailedQuiz: failedQuiz})
}

// voidUnquizzed answers a question that had no quiz, on another socket than the call's.
func voidUnquizzed(c *et.Cell, id string) {
	report(c, &wire.Reply{Call: c.Call("cabinet", id, 1), Address: oldAddress})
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
	replaceCabinetBySpare(c)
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

func TestWithoutStoreAFirstCallIsVoidedOnlyOnItsOwnSocket(t *testing.T) {
	for _, restarted := range []bool{true, false} {
		c := lostAfter(t)
		openCabinet(c, &wire.OpenEpoch{Address: oldAddress, Restarted: restarted})
		wantQuizzes(t, c)
		voidUnquizzed(c, "lost")
		wantLeftToAPerson(t, c)
	}

	c := lostAfter(t)
	c.TimeOut()
	wantQuizzes(t, c)
	voidLost(c, oldAddress, false)
	c.WantSent("cabinet", "lost")
}

func TestWithStoreEvenAFirstCallHasAQuiz(t *testing.T) {
	c := et.New(t)
	reachStore(c, "first")
	c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
	c.WantSent("cabinet", "lost")
	reachStore(c, "first")
	wantQuizzes(t, c, "store:first")
	voidLost(c, oldAddress, false)
	c.WantSent("cabinet", "lost")
}

func TestAConnectionThatOutlivesItsDatabaseIsAskedForItsNameAgain(t *testing.T) {
	c := et.New(t)
	reachStore(c, "first")
	c.Place(c.Order("old", "ann", "insulin"), et.Free)
	c.TimeOut()
	c.WantSent("cabinet", "old", "settle old")
	voidOrder(c, "old", oldAddress, true)
	c.AnswerChallenge("cabinet", callid.StorePrefix+"second")
	c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
	c.Tick(100 * time.Millisecond)
	c.Tick(100 * time.Millisecond)
	c.WantSent("cabinet", "lost")
	c.TimeOut()
	wantQuizzes(t, c, "store:second")
}

func TestAConnectionGetsNoCallUntilItHasAnsweredItsChallenge(t *testing.T) {
	for _, answer := range []func(*et.Cell){
		func(c *et.Cell) { c.PassChallenge("cabinet") },
		func(c *et.Cell) { c.AnswerChallenge("cabinet", "") },
	} {
		c := et.New(t)
		reachCabinetAt(c, oldAddress)
		c.Dispense(c.Order("done", "ann", "saline"))
		openCabinet(c, &wire.OpenEpoch{Address: oldAddress})
		c.Place(c.Order("next", "bob", "aspirin"), et.Free)
		if votes := c.Epoch("cabinet").Stream(); len(votes) != 1 || !votes[0].Challenge || votes[0].Call != c.Call("cabinet", "done", 1) {
			t.Fatalf("the votes are %v", votes)
		}
		c.TimeOut()
		c.WantSent("cabinet")
		if !c.Epoch("cabinet").Health.Probation {
			t.Error("a system that has not answered in a call's time is not away")
		}
		answer(c)
		c.Tick(100 * time.Millisecond)
		c.WantSent("cabinet", "next")
	}
}

func TestAReplyFromAnEarlierEpochIsAQuizOnlyOnceTheConnectionHasRepeatedIt(t *testing.T) {
	for _, repeats := range []bool{true, false} {
		c := et.New(t)
		reachCabinetAt(c, oldAddress)
		c.Place(c.Order("old", "ann", "insulin"), et.Free)
		restartCabinetInPlace(c)
		c.Place(c.Order("lost", "bob", "aspirin"), et.Free)
		c.WantSent("cabinet", "settle old", "lost")
		if !repeats {
			c.Close("cabinet")
		}
		c.Reply("cabinet", "old", et.Released)
		restartCabinetInPlace(c)
		wantQuizzes(t, c, map[bool][]string{true: {"old"}}[repeats]...)
	}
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
	im, err := importer.New("a", engine.PlannerOf(pharmacytest.Rules), wire.Marshal(old), nil)
	if err != nil {
		t.Fatal(err)
	}
	for slot, id := range []string{"first", "last", "lost"} {
		record, err := im.Record(uint64(slot+1), c.Record(et.Hospital, id))
		if err != nil {
			t.Fatal(err)
		}
		im.Filed(record)
	}
	var converted wire.EngineState
	if err := converted.UnmarshalVT(im.Saved()); err != nil {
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
	voidUnquizzed(c, "lost")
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
	voidUnquizzed(c, "lost")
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
	replaceCabinetBySpare(c)
	c.Place(c.Order("spares", "dee", "insulin"), et.Free)
	restartCabinetInPlace(c)
	if asked := c.Epoch("cabinet").Stream(); asked[1].Quizzes != "" {
		t.Errorf("the spare's call has the quizzes %q", asked[1].Quizzes)
	}
	c.WantSent("cabinet", "settle lost", "settle spares")
	voidLost(c, oldAddress, false)
	voidUnquizzed(c, "spares")
	c.WantSent("cabinet", "lost")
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
