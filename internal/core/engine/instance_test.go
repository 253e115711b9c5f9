package engine_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
)

// assign takes instances such as "cabinet/east h1 h2", where * is the rest and @NAME a shim. It returns why the act was declined.
func assign(c *et.Cell, instances ...string) string {
	all := &wire.Instances{}
	for _, text := range instances {
		words, listing := strings.Fields(text), &wire.Instance{}
		listing.System, listing.Name, _ = strings.Cut(words[0], "/")
		for _, word := range words[1:] {
			if shim, isShim := strings.CutPrefix(word, "@"); isShim {
				listing.Shims = append(listing.Shims, shim)
			} else if word == "*" {
				listing.Rest = true
			} else {
				listing.Tenants = append(listing.Tenants, word)
			}
		}
		all.List = append(all.List, listing)
	}
	return c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1000 + c.ActCount(), Kind: &wire.Act_Assign{Assign: all}}}}).Why
}

func wantAssign(t *testing.T, c *et.Cell, why string, instances ...string) {
	t.Helper()
	if got := assign(c, instances...); !strings.Contains(got, why) || why == "" && got != "" {
		t.Fatalf("assigning %q: got %q, want %q", instances, got, why)
	}
}

// eastAndWest returns a cell in which h1 has the cabinet east, and h2 west.
func eastAndWest(t *testing.T, edits ...func(*wire.Settings)) *et.Cell {
	c := et.New(t, edits...)
	wantAssign(t, c, "", "cabinet/east h1", "cabinet/west h2")
	c.Open("cabinet/east", et.Ordered|et.Settle)
	c.Open("cabinet/west", et.Ordered|et.Settle)
	return c
}

func offerAt(c *et.Cell, hospital, id string) engine.Receipt {
	order := c.Order(id, id, "d1")
	order.Hospital = hospital
	return c.Offer(order)
}

func placeAt(c *et.Cell, hospital, id string) {
	offerAt(c, hospital, id)
	answerOnlyVote(c, "formulary", id, et.Free)
}

var allToWest = []string{"cabinet/east", "cabinet/west h1 h2"}

func TestOneInstancesOutageIsOnlyItsOwnHospitals(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "lost")
	c.WantSent("cabinet/east", "lost")
	c.Close("cabinet/east")
	c.TimeOut()
	placeAt(c, "h2", "w1")
	placeAt(c, "h2", "w2")
	c.WantSent("cabinet/west", "w1", "w2")
	if doubts := c.Doubts(); len(doubts) != 1 || doubts[0].Instance != "east" || c.Holdups()[0].System != "cabinet/east" {
		t.Fatalf("the doubts are %+v, and the holdups %+v", doubts, c.Holdups())
	}
	c.Open("cabinet/east", et.Settle)
	c.WantSent("cabinet/east", "settle lost")
	c.WantSent("cabinet/west")
}

func TestInTotalOrderingEachInstanceHasItsOwnLane(t *testing.T) {
	c := eastAndWest(t, func(s *wire.Settings) { s.Total = true })
	c.Open("cabinet/west", et.Neither)
	placeAt(c, "h1", "e1")
	placeAt(c, "h2", "w1")
	placeAt(c, "h2", "w2")
	c.WantSent("cabinet/east", "e1")
	c.WantSent("cabinet/west", "w1")
}

func TestOnlyANewOrderOfAnUnservedHospitalIsRefused(t *testing.T) {
	c := eastAndWest(t)
	order := c.Order("o1", "ann", "d1")
	c.Place(order, et.Unlisted)
	wantAssign(t, c, "", "cabinet/west h2")
	if resend, fresh := c.Offer(order), offerAt(c, "h1", "o2"); resend.Record == nil || fresh.Refusal != engine.Unserved {
		t.Fatalf("the resend got %+v, and the new order %+v", resend, fresh)
	}
}

func TestAnInstancesWordOnAnothersCallIsIgnored(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "o1")
	call, west := c.Call("cabinet", "o1", 1), wire.InstanceID("west")
	meddle := func() {
		c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: call, Instance: west, Body: []byte(et.Empty)}}})
		c.Commit(&wire.Command{Kind: &wire.Command_BadReply{BadReply: &wire.BadReply{Call: call, Instance: west, Performed: true}}})
	}
	meddle()
	c.Want("o1", "pending")
	c.ReplyTo(call, et.Released)
	if meddle(); c.OpenIncidents() > 0 {
		t.Error("it raised an incident")
	}
	c.Want("o1", "dispensed")
}

func TestOnlyAListedShimHoldsAnInstancesEpochs(t *testing.T) {
	c, east := et.New(t), wire.InstanceID("east")
	wantAssign(t, c, "", "cabinet/east * @own")
	report := func(shim string, command *wire.Command) {
		sections := wire.SectionsOf(command)
		wire.Stamp(sections, shim, "cabinet")
		c.CommitSections(sections)
	}
	for i, shim := range []string{"own", "other"} {
		number := uint64(i + 1)
		open := &wire.OpenEpoch{System: "cabinet", Instance: east, Number: number, Nonce: wire.NonceOf(number), Secret: number, Shim: shim}
		report(shim, &wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})
	}
	closing := &wire.CloseEpoch{System: "cabinet", Instance: east, Number: 2, Nonce: wire.NonceOf(2), Secret: 2}
	report("other", &wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})
	if epoch := c.Epoch("cabinet/east"); !epoch.Open || epoch.Shim != "own" {
		t.Fatalf("the epoch is %v", epoch)
	}
	if wantAssign(t, c, "", "cabinet/east * @other"); c.Epoch("cabinet/east").Open {
		t.Error("a shim keeps the epoch of an instance that was taken from it")
	}
}

// A shim makes no second attempt until it has seen the number of its first one used.
func TestAnEpochThatAWithdrawnShimMayHaveTriedIsSkipped(t *testing.T) {
	for _, withdrawn := range []string{"cabinet/east", "cabinet/east * @other", "cabinet/west *"} {
		c := et.New(t)
		for _, listing := range []string{"cabinet/east * @own", withdrawn, "cabinet/east * @own"} {
			wantAssign(t, c, "", listing)
		}
		if number := c.Epoch("cabinet/east").Number; number == 0 {
			t.Errorf("after %q the epoch is %d", withdrawn, number)
		}
	}
}

func TestABusyHospitalIsReassignedOnceItsCallsHaveEnded(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "out")
	wantAssign(t, c, engine.AssignAgain, allToWest...)
	placeAt(c, "h1", "next")
	c.WantSent("cabinet/east", "out")

	c.TimeOut()
	c.WantSent("cabinet/east", "settle out")
	c.Reply("cabinet", "out", et.Void)
	wantAssign(t, c, engine.AssignAgain, allToWest...)
	answerOnlyVote(c, "cabinet/east", "out", et.Released)

	wantAssign(t, c, "", allToWest...)
	c.WantSent("cabinet/west", "next")
	if c.Epoch("cabinet/east").Open {
		t.Error("a retired instance has an open epoch")
	}
}

func TestASwitchoverEndsByItself(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "out")
	wantAssign(t, c, engine.AssignAgain, allToWest...)
	placeAt(c, "h1", "next")
	answerOnlyVote(c, "cabinet/east", "out", et.Released)
	tick(c, 10)
	c.WantSent("cabinet/east", "next")
}

// An order that had noted no wait would note one only on the replicas that then restarted.
func TestAnOrderThatASwitchoverHoldsHasNotedItsWait(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "out")
	c.Place(c.Order("billed", "ann", "d2"), et.Controlled)
	c.Reply("cabinet", "billed", et.Released)
	wantAssign(t, c, engine.AssignAgain, "cabinet/east h1", "cabinet/west h2", "register", "register/west h1")
	c.Place(c.Order("held", "bob", "d3"), et.Controlled)
	c.Close("cabinet/east")
	tick(c, 1)
	wantWaits(t, c, "held", record.Wait{Call: "cabinet", Cause: "system_full", System: "register"})
}

func TestAHospitalWithACallInDoubtOrDeferredIsNotReassigned(t *testing.T) {
	c := eastAndWest(t, func(s *wire.Settings) { s.Deferrable, s.MaxDeferred = []string{"billing"}, 100 })
	c.Close("billing")
	c.Place(c.Order("unbilled", "ann", "d1"), et.Priced)
	answerOnlyVote(c, "cabinet/east", "unbilled", et.Released)
	tick(c, 10)
	wantAssign(t, c, "h1 still owes deferred calls to billing", "cabinet/east h1", "cabinet/west h2", "billing/new *")
	placeAt(c, "h1", "lost")
	c.TimeOut()
	wantAssign(t, c, "h1 has a call in doubt at cabinet/east", allToWest...)
}

func TestARestoredCellTakesUpAReassignmentThatItForgot(t *testing.T) {
	for _, total := range []bool{false, true} {
		c := eastAndWest(t, func(s *wire.Settings) { s.Total = total })
		placeAt(c, "h1", "out")
		testify(c, lostHistory)
		wantAssign(t, c, "", "cabinet/east", "cabinet/new h1")
		unfence(c, 1)
		wantAssign(t, c, "", "cabinet/east", "cabinet/new h1", "cabinet/newer h2")
		c.Want("out", "failed fenced")
		if min(c.Epoch("cabinet/new").Number, c.Epoch("cabinet/newer").Number) <= lostHistory.Epoch {
			t.Error("an instance may use the epochs of the lost history again")
		}
	}
}

func TestARetiredInstanceStaysListedForARetention(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "o1")
	answerOnlyVote(c, "cabinet/east", "o1", et.Released)
	wantAssign(t, c, "", allToWest...)
	c.Tick(et.Retention - time.Minute)
	wantAssign(t, c, "the action log of cabinet/east until 2027-01-11T08:00:00Z", allToWest[1])
	c.Tick(time.Hour)
	if wantAssign(t, c, "", allToWest[1]); c.Epoch("cabinet/east") != nil {
		t.Fatal("it is still there")
	}
	if wantAssign(t, c, "", allToWest...); c.Epoch("cabinet/east").Number == 0 {
		t.Error("one that comes back has forgotten its epochs")
	}
}

func TestInstancesThatClashAreDeclined(t *testing.T) {
	c := et.New(t)
	wantAssign(t, c, "both cabinet/a and cabinet/b serve h1", "cabinet/a h1", "cabinet/b h1")
	wantAssign(t, c, "serve all the rest", "cabinet *", "cabinet/b *")
	wantAssign(t, c, "the name of another", "cabinet/a h1", "cabinet/a h2")
	wantAssign(t, c, "the name of another", "cabinet/- h1")
	wantAssign(t, c, `no system "fridge"`, "fridge *")
}

func TestIdleInstancesAreInNoCheckpointAndMakeNoNews(t *testing.T) {
	c := eastAndWest(t)
	awake := func() (names []string) {
		saved, _ := c.Backup().Save()
		state := &wire.EngineState{}
		if err := state.UnmarshalVT(saved); err != nil {
			t.Fatal(err)
		}
		for _, epoch := range state.Epochs {
			names = append(names, epoch.Instance)
		}
		return slices.DeleteFunc(names, func(name string) bool { return name == "" })
	}
	if tick(c, 10); len(awake()) > 0 {
		t.Fatalf("%q are awake", awake())
	}
	for range c.Instances().TakeNews {
	}
	placeAt(c, "h2", "o1")
	if news := slices.Collect(c.Instances().TakeNews); !slices.Equal(awake(), []string{"west"}) || len(news) != 2 || news[1].Label() != "cabinet/west" {
		t.Fatalf("%q are awake, and there is news of %d", awake(), len(news))
	}
}

func TestInstancesThatAreAwayLeaveRoomForOthers(t *testing.T) {
	for _, away := range []int{1, 30} {
		c := et.New(t, func(s *wire.Settings) { s.MaxInFlight = 60 })
		instances := []string{"cabinet/well h1"}
		for i := range 90 {
			if i < away {
				instances = append(instances, fmt.Sprint("cabinet/away", i))
			}
			instances[1+i%away] += fmt.Sprint(" x", i)
		}
		wantAssign(t, c, "", instances...)
		c.Open("cabinet/well", et.Ordered)
		for i := range 90 {
			offerAt(c, fmt.Sprint("x", i), "o")
			c.Tick(time.Millisecond)
		}
		for i := range 14 {
			if receipt := offerAt(c, "h1", fmt.Sprint("o", i)); receipt.Refusal != engine.Accepted {
				t.Fatalf("with %d away, order %d got %+v beside %d in flight", away, i, receipt, c.InFlight())
			}
		}
	}
}

func TestAnInstanceHasItsOwnTimeForACall(t *testing.T) {
	c := et.New(t)
	slow := &wire.Instances{List: []*wire.Instance{{System: "cabinet", Rest: true, CallTicks: 20}}}
	c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_Assign{Assign: slow}}}})
	placeAt(c, "h1", "o1")
	tick(c, 19)
	c.Want("o1", "pending")
	tick(c, 1)
	c.Want("o1", "in_doubt")
}

func TestAShortReplyDropsItsVoteOnlyIfItIsBelieved(t *testing.T) {
	c, name := awaitingHolder(t)
	for i, shim := range []string{"standby", "holder"} {
		if replyShort(c, shim, "formulary", name); c.Epoch("formulary").Forwarded != uint64(i) {
			t.Fatalf("after the %s's reply the epoch is %v", shim, c.Epoch("formulary"))
		}
	}
}

func TestAFindingAtOneInstanceSettlesNoCallOfAnother(t *testing.T) {
	c := eastAndWest(t)
	placeAt(c, "h1", "o1")
	c.WantSent("cabinet/east", "o1")
	c.Close("cabinet/east")
	c.TimeOut()
	call := c.Call("cabinet", "o1", 1)
	resolve := func(instance, reply string) engine.Refusal {
		return c.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: &wire.Resolve{Reply: &wire.Reply{Call: call, Body: []byte(reply)}, Instance: instance}}}).Refusal
	}
	for _, instance := range []string{"", "west"} {
		if resolve(instance, "") != engine.OtherInstance || resolve(instance, et.Empty) != engine.OtherInstance {
			t.Fatalf("a finding at %q was not refused", instance)
		}
	}
	resolve("east", et.Released)
	c.Want("o1", "dispensed")
	for incidents, instance := range []string{"west", "east"} {
		c.Commit(&wire.Command{Kind: &wire.Command_Evidence{Evidence: &wire.Evidence{Call: call, Void: true, Instance: instance}}})
		if c.OpenIncidents() != incidents {
			t.Errorf("after a void in the log of %s there are %d incidents", instance, c.OpenIncidents())
		}
	}
	if got := c.Incidents()[0].Instance; got != "east" {
		t.Errorf("the incident names the instance %q", got)
	}
}

func TestAnInstanceThatIsRemovedWhileAnOrderWaitsForItDisplacesNoOther(t *testing.T) {
	c := et.New(t)
	wantAssign(t, c, "", "cabinet/mistake h1", "cabinet/west h2")
	c.Open("cabinet/west", et.Ordered)
	placeAt(c, "h1", "o1")
	wantAssign(t, c, "", "cabinet/west h1 h2")
	c.WantSent("cabinet/west", "o1")
	if c.TimeOut(); len(c.Doubts()) != 1 {
		t.Errorf("no tick attends to the other: the doubts are %+v", c.Doubts())
	}
}
