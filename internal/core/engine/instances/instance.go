package instances

import (
	"cmp"
	"fmt"
	"iter"
	"unsafe"

	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/engine/breaker"
	"larchfield.example/unidose/internal/core/engine/credit"
	"larchfield.example/unidose/internal/core/engine/outbound"
	"larchfield.example/unidose/internal/core/engine/recipient"
	"larchfield.example/unidose/internal/core/engine/text"
	"larchfield.example/unidose/internal/core/prefetch"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A cell may call thousands of instances, of which most are idle. So an instance is either awake or
// asleep. Ticks look at the awake ones, and each Save has their epochs. One that has nothing under way falls
// asleep: its epoch goes to the table, and it costs nothing until a task or a shim rouses it.
// Nothing may change an instance that is asleep.

// A System is what the rules call.
type System struct {
	Name  string
	Index int
	// Harmless says that every call which the rules declare for it is.
	Harmless bool
	// Marked says that the rules declare one of its calls Deferrable.
	Marked bool
	// Planned counts the planned calls of all its instances.
	Planned int
	// Serving counts those that are not retired.
	Serving int
}

// An Instance is one of the outside systems that go by a system's name. Among thousands, it leaves the processor's
// cache between any two of its calls. So all that a call needs of it lies in one piece, up to its queues.
type Instance struct {
	// Each of these says that it is among the pool's instances of that name.
	awake, stirred, news bool
	// isQueuedFor is false only if its queues are empty.
	isQueuedFor bool
	// Ref and Name are what tasks call it, and ShimName is that of its latest epoch's shim.
	Ref            Ref
	Name, ShimName text.Name
	Of             *System
	ID             uint64
	// callTicks is that of its listing.
	callTicks uint32
	outbound.Totals
	outbound.Stream
	Breaker breaker.Breaker
	Debts   credit.Ledger
	Out     outbound.Ring
	// saved is the memory of its Epoch.
	saved struct {
		epoch       wire.Epoch
		health      wire.SystemHealth
		whereabouts wire.Whereabouts
	}

	// waiters are the tasks that wait for it to have room, and heldBack those that
	// wait for its word before they pass their point of no return. parkable has those
	// that will be parked if it defers its calls. Each has their numbers.
	waiters, parkable btree.Set[uint64]
	// These have the facts that wait until TakesNoFact is true, to be parked, and until it is false, to call. It can turn at any command.
	parkableFacts, heldFacts btree.Set[uint64]
	heldBack                 credit.Queue
	// Listing is what the directory says of it, and Index its place there.
	Listing *wire.Instance
	Index   int
	Label   string
	// Resumed counts the calls of resumed tasks that have a place in its drain window, and
	// Repeated the attempts that are out and are not their calls' first.
	Resumed, Repeated int
}

// A Ref is a place in the pool's instances, which a new directory does not change. Zero is none.
type Ref uint32

// sleepTicks is how often an instance gets the chance to fall asleep. So a quiet one
// writes to the table at most once a second.
const sleepTicks = 10

func epochKey(label string) string { return "O#" + label }

// newInstance goes on from the epoch that is given, or else from the one in the table. That outlives
// an instance which is removed, since its shims may remember.
func (p *Pool) newInstance(s *System, name string, saved *wire.Epoch) *Instance {
	in := &Instance{Of: s, Label: wire.Label(s.Name, name), ID: wire.InstanceID(name), awake: saved != nil || name == ""}
	epoch := &in.saved.epoch
	epoch.Health, epoch.Whereabouts = &in.saved.health, &in.saved.whereabouts
	encoded := wire.Marshal(saved)
	if saved == nil {
		encoded = p.table.Get(epochKey(in.Label))
	}
	if err := epoch.UnmarshalVT(encoded); err != nil {
		p.table.Fail(fmt.Errorf("decoding the epoch of %s: %w", in.Label, err))
	}
	if epoch.System, epoch.Instance = s.Name, name; saved == nil && name != nobody {
		epoch.Number = max(epoch.Number, *p.epochFloor)
	}
	in.Stream, in.Breaker = outbound.Resume(epoch), breaker.Over(epoch.Health)
	in.Debts = credit.Over(&epoch.Health.Debts, func(task uint64) bool { return p.tasks.Owes(in, task) })
	return in
}

// servesAll reports whether its system has no other instance for any tenant.
func (in *Instance) servesAll() bool { return in.Of.Serving == 1 && !in.Listing.Retired() }

// TimeAt returns the time as the instance's breaker counts it.
func (p *Pool) TimeAt(in *Instance) breaker.Time {
	return breaker.Time{Tick: p.now.Ticks(), Call: uint64(p.callTicks(in))}
}

func (p *Pool) callTicks(in *Instance) uint32 {
	return cmp.Or(in.callTicks, p.now.Settings().GetCallTicks())
}

// Rouse comes before any change to an instance that may be asleep.
func (p *Pool) Rouse(in *Instance) {
	if !in.awake {
		in.awake = true
		p.awake.Set(in.Index, in)
	}
	p.Stir(in)
}

// Awake goes in the order of the directory. None may be roused or fall asleep meanwhile.
func (p *Pool) Awake() iter.Seq[*Instance] {
	return func(yield func(*Instance) bool) {
		p.awake.Scan(func(_ int, in *Instance) bool { return yield(in) })
	}
}

// Lull is for each tick. An unnamed instance stays awake, since a system has only one.
func (p *Pool) Lull() {
	var sleepy []*Instance
	for in := range p.Awake() {
		if in.ID != 0 && (in.ID+p.now.AllTicks())%sleepTicks == 0 && in.isIdle() {
			sleepy = append(sleepy, in)
		}
	}
	for _, in := range sleepy {
		p.lull(in)
	}
}

func (p *Pool) fileEpoch(in *Instance) { p.table.Set(epochKey(in.Label), wire.Marshal(in.Epoch)) }

func (p *Pool) lull(in *Instance) {
	p.fileEpoch(in)
	p.awake.Delete(in.Index)
	in.awake = false
}

func (in *Instance) isIdle() bool {
	if in.Phase() == outbound.Closed && !in.Breaker.OnProbation() {
		return false // It is about to be found away.
	}
	if in.hasChallengeToWatch() {
		return false
	}
	return in.Unfinished == 0 && in.VotesKept() == 0 && in.Breaker.IsIdle()
}

// Declare takes in one of the calls that the rules make to it.
func (s *System) Declare(harmless, deferrable bool) {
	s.Harmless = s.Harmless && harmless
	s.Marked = s.Marked || deferrable
}

// FindOut finds nothing at a nil instance.
func (in *Instance) FindOut(name batch.CallName) (ref outbound.Ref, out bool) {
	if in == nil {
		return 0, false
	}
	return in.Out.Find(outbound.Name{Nonce: name.Nonce, Number: name.Number, Check: name.Check})
}

// Controller has what is known of the one behind its address.
func (in *Instance) Controller() recipient.Controller { return recipient.Known(in.Whereabouts) }

// Prefetch fetches all that a call needs of it.
func (in *Instance) Prefetch() { prefetch.Front(in, unsafe.Offsetof(in.waiters)) }

// HasMany is false if its instances are so few that they stay in the cache.
func (s *System) HasMany() bool { return s.Serving > 8 }

// PrefetchHealth fetches all that an admission needs of it.
func (in *Instance) PrefetchHealth() {
	prefetch.Front(in, unsafe.Offsetof(in.saved)+unsafe.Offsetof(in.saved.whereabouts))
}
