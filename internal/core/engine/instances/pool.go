// Package instances has the outside systems that a cell calls: which instance serves each tenant, each one's epoch,
// and whether it takes a call now. It knows a task only by its number, and nothing of its calls.
package instances

import (
	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/text"
	"larchfield.example/unidose/internal/core/wire"
)

// A Pool has all the instances that a cell calls.
type Pool struct {
	now   present.Cell
	table *table.Table
	names *text.Names
	tasks Tasks

	// These are its part of the saved state, apart from the epochs. It only reads the floor.
	epochFloor *uint64
	holds      *[]*wire.HoldCalls
	switchover **wire.Switchover
	distrusted *[]string

	systems   []*System
	directory *Directory
	// retired has the epochs of systems that only an earlier build called. A later one may
	// call them again, and their shims still remember.
	retired []*wire.Epoch
	// byRef has all that tasks may refer to.
	byRef []*Instance
	// awake has those instances by their indexes. stirred has those whose waiting tasks may be able to go on,
	// and news those that TakeNews will give.
	awake         btree.Map[int, *Instance]
	stirred, news []*Instance
	epochChanges  uint64
}

// Tasks are those that wait for instances, which a pool knows only by their numbers.
type Tasks interface {
	Wake(number uint64)
	WakeAll()
	// ReviewPauses wakes those that were held so that others could have their turn.
	ReviewPauses()
	// Owes reports whether the task is past its point of no return, and lacks a reply from the instance.
	Owes(in *Instance, number uint64) bool
}

// New keeps only its own part of the state. It has no instance until it is restored.
func New(s *wire.EngineState, t *table.Table, names *text.Names, waiting Tasks) Pool {
	return Pool{
		now: present.Of(s), table: t, names: names, tasks: waiting,
		epochFloor: &s.EpochFloor, holds: &s.Holds, switchover: &s.Switchover, distrusted: &s.Distrusted,
		directory: &Directory{}, byRef: make([]*Instance, 1),
	}
}

func newSystems(names []string) (systems []*System) {
	for i, name := range names {
		systems = append(systems, &System{Name: name, Index: i, Harmless: true})
	}
	return systems
}

// At returns nil for the zero ref.
func (p *Pool) At(ref Ref) *Instance { return p.byRef[ref] }

// AllSystems returns them in the order of their indexes.
func (p *Pool) AllSystems() []*System { return p.systems }

// All has even those that serve nobody, in the order of the directory.
func (p *Pool) All() []*Instance { return p.directory.instances }

// RouteOf returns what must not be changed.
func (p *Pool) RouteOf(tenant string) Route { return p.directory.RouteOf(tenant) }

// Find returns nil if there is no such instance.
func (p *Pool) Find(system string, id uint64) *Instance { return p.directory.find(system, id) }

// Labelled is find for a label.
func (p *Pool) Labelled(label string) *Instance { return p.directory.labelled(label) }

// ByID has a system's instances, and must not be changed.
func (p *Pool) ByID(system string) map[uint64]*Instance { return p.directory.byID[system] }

// RetiredEpochs must be saved, and so must the epochs of allAwake.
func (p *Pool) RetiredEpochs() []*wire.Epoch { return p.retired }

// ForgetRetired is for a cell that is being founded, and so has called no system.
func (p *Pool) ForgetRetired() { p.retired = nil }

// AllAwake goes in the order of the directory.
func (p *Pool) AllAwake() []*Instance { return p.awake.Values() }

// StirAll goes with a change that may let any task go on.
func (p *Pool) StirAll() {
	for _, in := range p.directory.instances {
		p.Stir(in)
	}
}

// System returns nil if the rules call none of that name.
func (p *Pool) System(name string) *System {
	for _, system := range p.systems {
		if system.Name == name {
			return system
		}
	}
	return nil
}

// Addressed returns the instance that a shim's command is about, awake. It returns nil if there is none.
func (p *Pool) Addressed(system string, id uint64) *Instance {
	in := p.directory.find(system, id)
	if in != nil {
		p.Rouse(in)
	}
	return in
}
