package engine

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

// A system is what the rules call.
type system struct {
	name  string
	index int
	// harmless says that every call which the rules declare for it is.
	harmless bool
	// marked says that the rules declare one of its calls Deferrable.
	marked bool
	// planned counts the planned calls of all its instances.
	planned int
	// serving counts those that are not retired.
	serving int
}

// An instance is one of the outside systems that go by a system's name. Among thousands, it leaves the processor's
// cache between any two of its calls. So all that a call needs of it lies in one piece, up to its queues.
type instance struct {
	// Each of these says that it is among the engine's instances of that name.
	awake, stirred, news bool
	// isQueuedFor is false only if its queues are empty.
	isQueuedFor bool
	// ref and name are what tasks call it, and shimName is that of its latest epoch's shim.
	ref            instanceRef
	name, shimName text.Name
	system         *system
	id             uint64
	// callTicks is that of its listing.
	callTicks uint32
	outbound.Totals
	outbound.Stream
	breaker breaker.Breaker
	debts   credit.Ledger
	out     outbound.Ring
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
	heldBack          credit.Queue
	// listing is what the directory says of it, and index its place there.
	listing *wire.Instance
	index   int
	label   string
	// resumed counts the calls of resumed tasks that have a place in its drain window, and
	// repeated the attempts that are out and are not their calls' first.
	resumed, repeated int
}

// An instanceRef is a place in the engine's instances, which a new directory does not change. Zero is none.
type instanceRef uint32

// sleepTicks is how often an instance gets the chance to fall asleep. So a quiet one
// writes to the table at most once a second.
const sleepTicks = 10

func epochKey(label string) string { return "O#" + label }

// newInstance goes on from the epoch that is given, or else from the one in the table. That outlives
// an instance which is removed, since its shims may remember.
func (p *pool) newInstance(s *system, name string, saved *wire.Epoch) *instance {
	in := &instance{system: s, label: wire.Label(s.name, name), id: wire.InstanceID(name), awake: saved != nil || name == ""}
	epoch := &in.saved.epoch
	epoch.Health, epoch.Whereabouts = &in.saved.health, &in.saved.whereabouts
	encoded := wire.Marshal(saved)
	if saved == nil {
		encoded = p.table.Get(epochKey(in.label))
	}
	if err := epoch.UnmarshalVT(encoded); err != nil {
		p.table.Fail(fmt.Errorf("decoding the epoch of %s: %w", in.label, err))
	}
	if epoch.System, epoch.Instance = s.name, name; saved == nil && name != nobody {
		epoch.Number = max(epoch.Number, *p.epochFloor)
	}
	in.Stream, in.breaker = outbound.Resume(epoch), breaker.Over(epoch.Health)
	in.debts = credit.Over(&epoch.Health.Debts, func(task uint64) bool { return p.tasks.Owes(in, task) })
	return in
}

// servesAll reports whether its system has no other instance for any tenant.
func (in *instance) servesAll() bool { return in.system.serving == 1 && !in.listing.Retired() }

// timeAt returns the time as the instance's breaker counts it.
func (p *pool) timeAt(in *instance) breaker.Time {
	return breaker.Time{Tick: p.now.Ticks(), Call: uint64(cmp.Or(in.callTicks, p.now.Settings().GetCallTicks()))}
}

// rouse comes before any change to an instance that may be asleep.
func (p *pool) rouse(in *instance) {
	if !in.awake {
		in.awake = true
		p.awake.Set(in.index, in)
	}
	p.stir(in)
}

// awakeInstances goes in the order of the directory. None may be roused or fall asleep meanwhile.
func (p *pool) awakeInstances() iter.Seq[*instance] {
	return func(yield func(*instance) bool) {
		p.awake.Scan(func(_ int, in *instance) bool { return yield(in) })
	}
}

// lullInstances is for each tick. An unnamed instance stays awake, since a system has only one.
func (p *pool) lullInstances() {
	var sleepy []*instance
	for in := range p.awakeInstances() {
		if in.id != 0 && (in.id+p.now.AllTicks())%sleepTicks == 0 && in.isIdle() {
			sleepy = append(sleepy, in)
		}
	}
	for _, in := range sleepy {
		p.lull(in)
	}
}

func (p *pool) fileEpoch(in *instance) { p.table.Set(epochKey(in.label), wire.Marshal(in.Epoch)) }

func (p *pool) lull(in *instance) {
	p.fileEpoch(in)
	p.awake.Delete(in.index)
	in.awake = false
}

func (in *instance) isIdle() bool {
	if in.Phase() == outbound.Closed && !in.breaker.OnProbation() {
		return false // It is about to be found away.
	}
	if in.hasChallengeToWatch() {
		return false
	}
	return in.Unfinished == 0 && in.VotesKept() == 0 && in.breaker.IsIdle()
}

// declare takes in one of the calls that the rules make to it.
func (s *system) declare(harmless, deferrable bool) {
	s.harmless = s.harmless && harmless
	s.marked = s.marked || deferrable
}

// findOut finds nothing at a nil instance.
func (in *instance) findOut(name batch.CallName) (ref outbound.Ref, out bool) {
	if in == nil {
		return 0, false
	}
	return in.out.Find(outbound.Name{Nonce: name.Nonce, Number: name.Number, Check: name.Check})
}

// controller has what is known of the one behind its address.
func (in *instance) controller() recipient.Controller { return recipient.Known(in.Whereabouts) }

// prefetch fetches all that a call needs of it.
func (in *instance) prefetch() { prefetch.Front(in, unsafe.Offsetof(in.waiters)) }

// hasMany is false if its instances are so few that they stay in the cache.
func (s *system) hasMany() bool { return s.serving > 8 }

// prefetchHealth fetches all that an admission needs of it.
func (in *instance) prefetchHealth() {
	prefetch.Front(in, unsafe.Offsetof(in.saved)+unsafe.Offsetof(in.saved.whereabouts))
}
