package credit_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/engine/credit"
	"larchfield.example/unidose/internal/core/wire"
)

const callTicks = 30

// A rig is a ledger with the least of an engine around it.
type rig struct {
	credit.Ledger
	debts []*wire.Debt
	// owing has the tenant of each task whose debt is open, and asked counts the ledger's questions.
	owing map[uint64]string
	asked int
}

func newRig() *rig {
	r := &rig{owing: map[uint64]string{}}
	r.Ledger = credit.Over(&r.debts, func(task uint64) bool { r.asked++; return r.owing[task] != "" })
	return r
}

func (r *rig) lend(tenant string, task, tick uint64) {
	r.Prune(tenant)
	r.Lend(tenant, task, tick)
	r.owing[task] = tenant
}

func TestWhenATenantMayMakeItsNextDebt(t *testing.T) {
	type debt struct {
		tenant string
		tick   uint64
		over   bool
	}
	for name, test := range map[string]struct {
		debts []debt
		due   uint64
	}{
		"none":                     {nil, 0},
		"one":                      {[]debt{{"b", 100, false}}, 160},
		"two":                      {[]debt{{"b", 100, false}, {"b", 160, false}}, 280},
		"three, the last late":     {[]debt{{"b", 100, false}, {"b", 160, false}, {"b", 500, false}}, 740},
		"only its neighbours'":     {[]debt{{"c", 100, false}, {"a", 100, false}, {"bb", 100, false}}, 0},
		"one among its neighbours": {[]debt{{"c", 90, false}, {"b", 100, false}, {"a", 110, false}}, 160},
		"one that is over":         {[]debt{{"b", 100, true}}, 0},
		"the last is over":         {[]debt{{"b", 100, false}, {"b", 160, true}}, 160},
		"the first is over":        {[]debt{{"b", 100, true}, {"b", 160, false}}, 220},
	} {
		r := newRig()
		for i, d := range test.debts {
			if r.lend(d.tenant, uint64(i), d.tick); d.over {
				delete(r.owing, uint64(i))
			}
		}
		r.Trim()
		if got := r.DueTick("b", callTicks); got != test.due {
			t.Errorf("%s: due at %d, want %d", name, got, test.due)
		}
		if _, found := r.AnyOpen(); found != (len(r.owing) > 0) {
			t.Errorf("%s: an open debt is found: %v", name, found)
		}
		if r.Clear(); r.DueTick("b", callTicks) != 0 {
			t.Errorf("%s: a reply left a debt", name)
		}
	}
}

// A replica that has just started has a new queue, and must choose as its peers do.
func TestTheQueueChoosesAsALookAtEveryTaskWould(t *testing.T) {
	for seed := range uint64(20) {
		random, r, held := rand.New(rand.NewPCG(seed, 0)), newRig(), map[uint64]string{}
		var queue credit.Queue
		tick, call := uint64(1), uint64(2)
		for task := uint64(1); task < 1000; task++ {
			other := random.Uint64N(task)
			switch step := random.IntN(100); {
			case step < 40:
				held[task] = fmt.Sprint("h", random.IntN(5))
				queue.Insert(held[task], task)
			case step < 60:
				delete(held, other)
				queue.Delete(other)
			case step < 80:
				queue.Review(r.owing[other])
				delete(r.owing, other)
			case step < 98:
				tick++
				r.Trim()
			case step < 99:
				call = 1 + random.Uint64N(3)
			default:
				r.Clear()
				queue.ReviewAll()
			}
			tasks := slices.Sorted(maps.Keys(held))
			want := slices.IndexFunc(tasks, func(task uint64) bool { return r.DueTick(held[task], call) <= tick })
			first, found := queue.First(r.Ledger, tick, call)
			if found != (want >= 0) || found && first != tasks[want] {
				t.Fatalf("seed %d: got %d, %v; want number %d of %v", seed, first, found, want, tasks)
			}
			if found {
				r.lend(held[first], first, tick)
				delete(held, first)
				queue.Delete(first)
			}
		}
	}
}

func TestTenantsWithNoCreditCostATickNothing(t *testing.T) {
	const tenants, each = 6100, 10
	r := newRig()
	var queue credit.Queue
	for task := range uint64(tenants * each) {
		if tenant := fmt.Sprint("h", task%tenants); task < tenants {
			r.lend(tenant, task, 0)
		} else {
			queue.Insert(tenant, task)
		}
	}
	queue.First(r.Ledger, 0, callTicks)
	for tick := range uint64(2 * callTicks) {
		r.asked = 0
		r.Trim()
		if _, found := queue.First(r.Ledger, tick, callTicks); found || r.asked > 1 {
			t.Fatalf("tick %d looked at %d debts, and found credit: %v", tick, r.asked, found)
		}
	}
	r.asked = 0
	for want := uint64(tenants); want < 2*tenants; want++ {
		task, _ := queue.First(r.Ledger, 2*callTicks, callTicks)
		if task != want {
			t.Fatalf("task %d came before %d", task, want)
		}
		queue.Delete(task)
		r.lend(fmt.Sprint("h", task%tenants), task, 2*callTicks)
	}
	if r.asked > 2*tenants {
		t.Errorf("to give each tenant its next dose looked at %d debts", r.asked)
	}
}
