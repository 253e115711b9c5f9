package engine_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// A queuedBilling works through its calls in the order that they came. Settle voids one
// that is still in its queue.
type queuedBilling struct {
	*backlog
	queue     []string
	performed map[string]bool
	// Unless empty, drops is in the ids of the calls that never reach the queue.
	drops string
}

// owing returns a cell with the default limits, whose billing has just come back to that many orders.
func owing(t *testing.T, orders int, settle bool) *queuedBilling {
	q := awayFrom(t, orders)
	q.comeBack(settle)
	return q
}

func awayFrom(t *testing.T, orders int) *queuedBilling {
	b := newBacklog(t)
	settings := &wire.Settings{
		MaxInFlight: 32768, WindowMs: hourMS, DeadlineMs: 30_000, RetentionMs: 9 * hourMS, CallTicks: 30,
		Deferrable: []string{"billing"}, MaxDeferred: 5_000_000,
	}
	b.apply(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 1, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}})
	b.apply(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{System: "billing", Number: 1, Nonce: 1}}})
	b.tick(5)
	for range orders {
		b.order()
	}
	return &queuedBilling{backlog: b, performed: map[string]bool{}}
}

func (q *queuedBilling) comeBack(settle bool) {
	q.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: "billing", Number: 2, Nonce: 2, Settle: settle}}})
	repeated := &wire.ChallengeAnswer{Call: q.Epoch("billing").Whereabouts.Challenge, Quiz: q.Epoch("billing").Whereabouts.Challenge}
	q.apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "billing", Nonce: 2, Challenge: repeated}}})
}

func (q *queuedBilling) reply(call, body string) {
	q.apply(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: call, Body: []byte(body), Proven: body == et.Void}}})
}

// work lets one tick pass, in which billing performs up to that many calls.
func (q *queuedBilling) work(calls int) {
	epoch := q.Epoch("billing")
	votes := epoch.Stream()
	q.apply(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{System: "billing", Nonce: 2, Through: epoch.Forwarded + uint64(len(votes))}}})
	for _, vote := range votes {
		if len(vote.Request) > 0 && q.drops != "" && strings.Contains(vote.Call, q.drops) {
			continue
		}
		if len(vote.Request) > 0 {
			q.queue = append(q.queue, vote.Call)
		} else if !vote.Challenge && !q.performed[vote.Call] {
			q.queue = slices.DeleteFunc(q.queue, func(call string) bool { return call == vote.Call })
			q.reply(vote.Call, et.Void)
		}
	}
	for ; calls > 0 && len(q.queue) > 0; calls-- {
		q.performed[q.queue[0]] = true
		q.reply(q.queue[0], et.Done)
		q.queue = q.queue[1:]
	}
	q.tick(1)
}

func (q *queuedBilling) unbilled() int { return q.Parked() + q.InFlight() }

// Billing that takes 40 calls a second keeps up with the hospitals' mean, which is 23.
func TestABacklogDrainsNoFasterThanBillingCanTakeIt(t *testing.T) {
	t.Parallel()
	for _, settle := range []bool{false, true} {
		q := owing(t, 6000, settle)
		longestQueue, mostDoubts := 0, 0
		for range 1600 {
			q.work(4)
			longestQueue, mostDoubts = max(longestQueue, len(q.queue)), max(mostDoubts, q.InDoubt())
		}
		if mostDoubts > 0 || q.unbilled() > 0 {
			t.Errorf("with settle %v, %d calls queued at billing and %d were in doubt; in the end %d were unbilled, with %d incidents",
				settle, longestQueue, mostDoubts, q.unbilled(), q.OpenIncidents())
		}
	}
}

func TestABacklogDrainsAtFullSpeedIntoAQuickBilling(t *testing.T) {
	t.Parallel()
	q := owing(t, 6000, true)
	for range 40 {
		q.work(1000)
	}
	if q.unbilled() > 0 {
		t.Errorf("%d are unbilled after 4 s", q.unbilled())
	}
}

func TestADrainSlowsDownWhenBillingSuddenlyDoes(t *testing.T) {
	t.Parallel()
	for _, callsPerTick := range []int{1, 4} {
		q := owing(t, 6000, true)
		for range 10 {
			q.work(1000)
		}
		for range 600 {
			q.work(callsPerTick)
		}
		if q.InDoubt() > 0 || q.Parked() == 0 {
			t.Errorf("after a minute at %d calls a tick, %d are in doubt and %d parked, with %d incidents", callsPerTick, q.InDoubt(), q.Parked(), q.OpenIncidents())
		}
	}
}

// Its front answers settle, and the worker behind that is hung. Each probe stays in memory until it is billed.
func TestBillingThatSettlesButPerformsNothingIsSeldomProbed(t *testing.T) {
	q := owing(t, 1000, true)
	for range 6000 {
		q.work(0)
	}
	if q.InFlight() > 40 {
		t.Errorf("in ten minutes of that, %d orders were made to probe it", q.InFlight())
	}
	for range 700 {
		q.work(1000)
	}
	if q.unbilled() > 0 || q.OpenIncidents() > 0 {
		t.Errorf("once it works again, %d orders stay unbilled, with %d incidents", q.unbilled(), q.OpenIncidents())
	}
}

func TestCallsThatBillingAlwaysDropsDoNotStopTheDrain(t *testing.T) {
	q := owing(t, 1000, true)
	q.drops = ":h1"
	for range 3000 {
		q.work(1000)
	}
	if q.unbilled() != 112 {
		t.Errorf("billing drops the calls of 112 orders, and %d are unbilled", q.unbilled())
	}
}

func TestAHospitalWhoseCallsBillingDropsDoesNotTakeEveryProbe(t *testing.T) {
	for _, hospital := range []string{"ahead", "later"} { // Queues are in the order of their names.
		q := awayFrom(t, 0)
		for n := range 50 {
			q.orderAs("dropped", strconv.Itoa(n))
		}
		q.orderAs(hospital, "o")
		q.drops = ":dropped:"
		q.comeBack(true)
		for range 300 {
			q.work(1000)
		}
		if q.unbilled() > 50 {
			t.Errorf("the order of %s is unbilled after 30 s", hospital)
		}
	}
}

func TestABillWaitsOnlyACallsTimeForEachAheadOfItThatBillingDrops(t *testing.T) {
	q := awayFrom(t, 0)
	for n := range 50 {
		q.orderAs("h1", "dropped"+strconv.Itoa(n))
	}
	q.orderAs("h1", "other")
	q.drops = ":dropped"
	q.comeBack(true)
	for range 51 * 30 {
		q.work(1000)
	}
	if q.unbilled() != 50 {
		t.Errorf("%d orders are unbilled, and billing drops the calls of 50", q.unbilled())
	}
}

func TestOrdersWhoseProbesAreAlwaysDroppedDoNotGatherInMemory(t *testing.T) {
	q := owing(t, 20, true)
	for range 9000 {
		if q.work(0); q.InFlight() > 5 {
			t.Fatalf("%d orders are in memory", q.InFlight())
		}
	}
}

// flawedRules go wrong for the hospitals whose names begin with the prefix.
type flawedRules struct {
	engine.Rules
	prefix string
}

type flawedProgram struct {
	engine.Program
	prefix string
}

func (r flawedRules) Start(request []byte) (engine.Program, error) {
	program, err := r.Rules.Start(request)
	return flawedProgram{program, r.prefix}, err
}

func (p flawedProgram) Run(task *engine.Task) engine.Outcome {
	if strings.HasPrefix(task.Tenant, p.prefix) {
		task.Misused("the rules panicked")
	}
	return p.Program.Run(task)
}

// drainUnder restarts the cell with other rules while billing is away, and then gives it ten seconds to drain.
func drainUnder(t *testing.T, rules engine.Rules, orders int) *queuedBilling {
	q, disk := awayFrom(t, orders), et.Disk{}
	saved, writes := q.Save()
	disk.Write(writes)
	var err error
	if q.Engine, err = engine.Restore("a", rules, disk, saved); err != nil {
		t.Fatal(err)
	}
	q.comeBack(true)
	for range 100 {
		q.work(1000)
		q.Verify()
	}
	return q
}

func TestOrdersThatFaultWhenResumedHoldUpNoOtherBills(t *testing.T) {
	q := drainUnder(t, flawedRules{pharmacytest.Rules, "h1"}, 1000)
	if q.unbilled() != 112 || q.OpenIncidents() != 112 {
		t.Errorf("112 of 1,000 orders have a fault, and %d are unbilled, with %d incidents", q.unbilled(), q.OpenIncidents())
	}
}

// Each fault is an incident, and too many of those would stop every dose.
func TestABacklogThatAllFaultsDoesNotHaltTheCell(t *testing.T) {
	t.Parallel()
	if q := drainUnder(t, flawedRules{pharmacytest.Rules, ""}, 3000); q.Halt() != "" {
		t.Errorf("the cell is halted for %s", q.Halt())
	}
}
