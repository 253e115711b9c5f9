package engine_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A vendor plays the shim of one system that is reached over HTTP.
type vendor struct {
	*et.Cell
	t      *testing.T
	system string
}

func keyed() *wire.Abilities { return &wire.Abilities{KeyKeptMs: time.Hour.Milliseconds(), Wording: 7} }

// callOut returns once the order "first" has its call out at that system.
func callOut(t *testing.T, system string, abilities *wire.Abilities) vendor {
	v := vendor{et.New(t, func(s *wire.Settings) { s.CallTicks, s.Deferrable, s.MaxDeferred = 30, []string{"billing"}, 1000 }), t, system}
	v.reopen(abilities)
	switch order := v.Order("first", "ann", "aspirin"); system {
	case "formulary":
		v.Offer(order)
	case "cabinet":
		v.Place(order, et.Free)
	default:
		v.Place(order, et.Priced)
		v.WantSent("cabinet", "first")
		v.Reply("cabinet", "first", et.Released)
	}
	v.WantSent(system, "first")
	return v
}

func (v vendor) reopen(abilities *wire.Abilities) {
	number := v.Epoch(v.system).Number + 1
	v.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: v.system, Number: number, Nonce: number, Abilities: abilities}}})
}

// end reports how the first sending of an order's latest attempt ended.
func (v vendor) end(id string, report *wire.Unsent) {
	var task wire.Task
	if err := task.UnmarshalVT(v.Record(et.Hospital, id)); err != nil {
		v.t.Fatal(err)
	}
	for name, call := range ondisk.CallsOf(&task) {
		if name == v.system {
			report.System, report.Nonce, report.Number, report.Call = name, call.Binding.Nonce, call.Binding.Number, v.Call(name, id, int(call.Voids)+1)
		}
	}
	v.Commit(&wire.Command{Kind: &wire.Command_Unsent{Unsent: report}})
}

func (v vendor) sendsAfter(wait time.Duration, want ...string) []string {
	v.t.Helper()
	v.Tick(wait)
	return v.WantSent(v.system, want...)
}

// votesOver ticks that often, and returns all that was voted for.
func (v vendor) votesOver(ticks int, each time.Duration) []*batch.Vote {
	before := len(v.Epoch(v.system).Stream())
	for range ticks {
		v.Tick(each)
	}
	return v.Epoch(v.system).Stream()[before:]
}

func (v vendor) void(redeliveries uint32) engine.Refusal {
	resolve := &wire.Resolve{Reply: &wire.Reply{Call: v.Call(v.system, "first", 1)}, By: "asha", Why: "not in the log", Redeliveries: redeliveries}
	return v.Commit(&wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}).Refusal
}

func TestARefusedCallIsMadeAgainAfterRetryAfterOrABackoff(t *testing.T) {
	v := callOut(t, "cabinet", nil)
	v.end("first", &wire.Unsent{Refused: true, RetryAfterMs: 2000})
	v.sendsAfter(2 * time.Second)
	v.sendsAfter(100*time.Millisecond, "first")
	v.end("first", &wire.Unsent{Refused: true})
	v.sendsAfter(300 * time.Millisecond)
	v.sendsAfter(100*time.Millisecond, "first")
	v.ReplyTo(v.Call("cabinet", "first", 3), et.Released)
	v.Want("first", "dispensed")
}

func TestARetryAfterBeyondTheDeadlineFailsTheTaskAndFreesItsLane(t *testing.T) {
	v := callOut(t, "cabinet", nil)
	v.Place(v.Order("second", "bob", "aspirin"), et.Free)
	v.end("first", &wire.Unsent{Refused: true, RetryAfterMs: 60_000})
	v.Want("first", "failed cabinet_unavailable")
	v.WantSent("cabinet", "second")
}

func TestAnUnlistedErrorLeavesACallInDoubt(t *testing.T) {
	v := callOut(t, "cabinet", &wire.Abilities{Repeatable: true})
	v.end("first", &wire.Unsent{NoReply: true})
	if votes := v.votesOver(40, time.Second); len(votes) > 0 {
		t.Errorf("it voted for %v", votes)
	}
	v.Want("first", "in_doubt")
}

func TestADoubtSaysThatAVoidFailsItsTaskIfThePauseOutlastsTheDeadline(t *testing.T) {
	for retryAfterMS, want := range map[uint32]string{5_000: engine.SentAgain, 120_000: engine.TaskFails} {
		v := callOut(t, "cabinet", nil)
		v.end("first", &wire.Unsent{NoReply: true, RetryAfterMs: retryAfterMS})
		v.votesOver(40, 100*time.Millisecond)
		if doubts := v.Doubts(); len(doubts) != 1 || doubts[0].IfVoid != want {
			t.Errorf("with a pause of %d ms, the doubts are %+v", retryAfterMS, doubts)
		}
	}
}

func TestAReadOnlyCallWithNoReplyFailsItsTaskAtOnce(t *testing.T) {
	v := callOut(t, "formulary", nil)
	v.end("first", &wire.Unsent{NoReply: true})
	v.sendsAfter(100 * time.Millisecond)
	v.Want("first", "failed formulary_unavailable")
}

func TestAnOutageBehindAProxyHoldsTasksBackRatherThanFailThemAll(t *testing.T) {
	v := callOut(t, "formulary", nil)
	for i := range 16 {
		id := fmt.Sprint("o", i)
		v.Offer(v.Order(id, id, "aspirin"))
		v.WantSent("formulary", id)
		v.end(id, &wire.Unsent{NoReply: true})
	}
	v.Offer(v.Order("probe", "bob", "aspirin"))
	v.Offer(v.Order("held", "cy", "aspirin"))
	v.votesOver(20, 100*time.Millisecond)
	v.WantSent("formulary", "probe")
	v.Reply("formulary", "probe", et.Free)
	v.WantSent("formulary", "held")
}

func TestBillsThatAreAllRefusedWaitOnTheDisk(t *testing.T) {
	v := callOut(t, "billing", nil)
	for i := range 16 {
		id := fmt.Sprint("o", i)
		v.Place(v.Order(id, id, "aspirin"), et.Priced)
		v.Reply("cabinet", id, et.Released)
		v.WantSent("billing", id)
		v.end(id, &wire.Unsent{Refused: true})
	}
	if v.votesOver(6, 100*time.Millisecond); v.Parked() != 16 {
		t.Errorf("%d are parked", v.Parked())
	}
}

func TestARepeatableCallIsMadeAgainAfterAnyTrouble(t *testing.T) {
	repeatable := &wire.Abilities{Repeatable: true}
	for name, trouble := range map[string]func(vendor){
		"an error":    func(v vendor) { v.end("first", &wire.Unsent{NoReply: true}) },
		"a bad reply": func(v vendor) { v.Reply("formulary", "first", `{"error":"busy"}`) },
		"a lost shim": func(v vendor) { v.reopen(repeatable) },
		"silence":     func(v vendor) { v.votesOver(29, 100*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			v := callOut(t, "formulary", repeatable)
			trouble(v)
			v.votesOver(3, 100*time.Millisecond)
			v.WantSent("formulary", "first")
			v.Reply("formulary", "first", et.Unlisted) // It is late, and answers nothing.
			v.ReplyTo(v.Call("formulary", "first", 2), et.Free)
			v.WantSent("cabinet", "first")
		})
	}
}

func TestALookupNeverMakesTheCallAgain(t *testing.T) {
	v := callOut(t, "cabinet", &wire.Abilities{Lookups: []string{"cabinet"}})
	v.end("first", &wire.Unsent{NoReply: true})
	votes := v.votesOver(120, time.Second)
	for _, vote := range votes {
		if !vote.Lookup || len(vote.Request) == 0 {
			t.Fatalf("it voted for %+v", vote)
		}
	}
	if len(votes) < 5 || len(votes) > 20 {
		t.Errorf("it made %d lookups in two minutes", len(votes))
	}
	v.Want("first", "in_doubt")
	v.Reply("cabinet", "first", et.Released)
	v.Want("first", "dispensed")
}

func TestANewShimLooksACallUpAndThenRedeliversIt(t *testing.T) {
	both := keyed()
	both.Lookups = []string{"cabinet"}
	v := callOut(t, "cabinet", both)
	v.reopen(both)
	v.sendsAfter(100*time.Millisecond, "lookup first")
	vote := v.votesOver(1, 200*time.Millisecond)[0]
	if !vote.Redelivery || vote.Call != v.Call("cabinet", "first", 1) || vote.DeadlineMs != v.Lookup("first").AdmittedAt.Add(et.CallsUntil).UnixMilli() {
		t.Errorf("it voted for %+v", vote)
	}
}

func TestRedeliveriesEnd(t *testing.T) {
	reworded := keyed()
	reworded.Wording++
	for name, c := range map[string]struct {
		system string
		first  *wire.Abilities
		then   func(vendor)
		goesOn bool
	}{
		"not by themselves":            {"cabinet", keyed(), func(vendor) {}, true},
		"at the deadline":              {"cabinet", keyed(), func(v vendor) { v.Tick(et.Deadline) }, false},
		"not at a bill's deadline":     {"billing", keyed(), func(v vendor) { v.Tick(29 * time.Minute) }, true},
		"at half of the key's life":    {"billing", keyed(), func(v vendor) { v.Tick(30 * time.Minute) }, false},
		"if the mapping changes":       {"billing", keyed(), func(v vendor) { v.reopen(reworded) }, false},
		"if the ability is withdrawn":  {"billing", keyed(), func(v vendor) { v.reopen(&wire.Abilities{Wording: 7}) }, false},
		"if the call went with no key": {"billing", &wire.Abilities{Lookups: []string{"other"}, Wording: 7}, func(v vendor) { v.reopen(keyed()) }, false},
		"on a cancellation": {"cabinet", keyed(), func(v vendor) {
			v.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "first", Why: "not needed"}}})
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			v := callOut(t, c.system, c.first)
			c.then(v)
			if votes := v.votesOver(60, 100*time.Millisecond); (len(votes) > 0) != c.goesOn {
				t.Errorf("it voted for %v", votes)
			}
		})
	}
}

func TestNothingFromBeforeARedeliveryVoidsItsCall(t *testing.T) {
	v := callOut(t, "cabinet", keyed())
	first := v.Epoch("cabinet").Number
	v.reopen(keyed())
	v.sendsAfter(100*time.Millisecond, "redeliver first")

	v.end("first", &wire.Unsent{Refused: true})
	v.end("first", &wire.Unsent{})
	v.Commit(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "cabinet", Number: first, Nonce: first, Forwarded: new(uint64(0))}}})
	if refusal := v.void(0); refusal != engine.Redelivered {
		t.Errorf("a void from an earlier list met the refusal %d", refusal)
	}
	v.Want("first", "in_doubt")

	if refusal := v.void(v.Doubts()[0].Redeliveries); refusal != engine.Accepted || v.Epoch("cabinet").Open {
		t.Errorf("a void from a later list met the refusal %d, or left the redelivery's epoch open", refusal)
	}
}

func TestATimeThatIsSetBackDelaysNoLookup(t *testing.T) {
	v := callOut(t, "cabinet", &wire.Abilities{Lookups: []string{"cabinet"}})
	v.end("first", &wire.Unsent{NoReply: true})
	v.sendsAfter(time.Second, "lookup first")
	const back = -3 * time.Minute
	for range 10 {
		v.TickWith(100*time.Millisecond, et.Clocks{back, back, back, back, back})
	}
	v.WantSent("cabinet", "lookup first", "lookup first")
}

func TestARefThatIsOnlyTheCallsIDProvesNoSecondPerformance(t *testing.T) {
	for _, refs := range [][2]string{{"vendors", "CALL"}, {"CALL", "vendors"}} {
		v := callOut(t, "cabinet", &wire.Abilities{Lookups: []string{"cabinet"}})
		v.votesOver(40, 100*time.Millisecond)
		call := v.Call("cabinet", "first", 1)
		for _, ref := range refs {
			v.ReplyTo(call, `{"ref":"`+strings.Replace(ref, "CALL", call, 1)+`","released":true,"remaining":96}`)
		}
		if v.Want("first", "dispensed"); v.OpenIncidents() != 0 {
			t.Errorf("the refs %q raised %v", refs, v.Incidents())
		}
	}
}

// Responses that echo may cross, and the first shim can't know that its standby has sent a lookup under the same id.
func TestAShimIsNotBelievedOnceItsStandbyHasFollowedTheCallUp(t *testing.T) {
	for echoes, want := range map[bool]string{true: "in_doubt", false: "dispensed"} {
		abilities := &wire.Abilities{Lookups: []string{"cabinet"}, Echoes: echoes}
		v := callOut(t, "cabinet", abilities)
		v.Commit(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "cabinet", Number: v.Epoch("cabinet").Number + 1, Nonce: 9, Shim: "standby", Abilities: abilities}}})
		v.sendsAfter(100*time.Millisecond, "lookup first")
		if echoes {
			v.end("first", &wire.Unsent{Refused: true})
		}
		v.Reply("cabinet", "first", et.Released)
		v.votesOver(40, 100*time.Millisecond)
		v.Want("first", want)
		v.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: v.Call("cabinet", "first", 1), Body: []byte(et.Released), Shim: "standby"}}})
		v.Want("first", "dispensed")
	}
}

// Were it woken only by the next tick, a replica that had restarted meanwhile would number its calls otherwise.
func TestAReplyEndsItsTenantsRestAtOnce(t *testing.T) {
	v := callOut(t, "cabinet", &wire.Abilities{})
	others := strings.Fields("b c d e f g h i j k l m n o p q") // Enough to begin a probation.
	for _, id := range append(others, "answered") {
		v.Place(v.Order(id, id, id), et.Free)
		v.WantSent("cabinet", id)
	}
	for _, id := range others {
		v.end(id, &wire.Unsent{Refused: true, RetryAfterMs: 5000})
	}
	v.end("first", &wire.Unsent{Refused: true})
	for range 5 {
		v.Tick(100 * time.Millisecond)
	}
	v.WantSent("cabinet")

	v.Reply("cabinet", "answered", et.Released)
	v.WantSent("cabinet", "first")
}
