package engine

import (
	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/text"
	"larchfield.example/unidose/internal/core/wire"
)

// A pool has all the instances that a cell calls.
type pool struct {
	now   present.Cell
	table *table.Table
	names *text.Names
	tasks tasks

	// These are its part of the saved state, apart from the epochs. It only reads the floor.
	epochFloor *uint64
	holds      *[]*wire.HoldCalls
	switchover **wire.Switchover
	distrusted *[]string

	systems   []*system
	directory *directory
	// retired has the epochs of systems that only an earlier build called. A later one may
	// call them again, and their shims still remember.
	retired []*wire.Epoch
	// byRef has all that tasks may refer to.
	byRef []*instance
	// awake has those instances by their indexes. stirred has those whose waiting tasks may be able to go on,
	// and news those that TakeNews will give.
	awake         btree.Map[int, *instance]
	stirred, news []*instance
	epochChanges  uint64
}

// tasks are those that wait for instances, which a pool knows only by their numbers.
type tasks interface {
	Wake(number uint64)
	WakeAll()
	// ReviewPauses wakes those that were held so that others could have their turn.
	ReviewPauses()
	// Owes reports whether the task is past its point of no return, and lacks a reply from the instance.
	Owes(in *instance, number uint64) bool
}

// newPool keeps only its own part of the state. It has no instance until it is restored.
func newPool(s *wire.EngineState, t *table.Table, names *text.Names, waiting tasks) pool {
	return pool{
		now: present.Of(s), table: t, names: names, tasks: waiting,
		epochFloor: &s.EpochFloor, holds: &s.Holds, switchover: &s.Switchover, distrusted: &s.Distrusted,
		directory: &directory{}, byRef: make([]*instance, 1),
	}
}

func newSystems(names []string) (systems []*system) {
	for i, name := range names {
		systems = append(systems, &system{name: name, index: i, harmless: true})
	}
	return systems
}

// at returns nil for the zero ref.
func (p *pool) at(ref instanceRef) *instance { return p.byRef[ref] }

// allSystems returns them in the order of their indexes.
func (p *pool) allSystems() []*system { return p.systems }

// all has even those that serve nobody, in the order of the directory.
func (p *pool) all() []*instance { return p.directory.instances }

// routeOf returns what must not be changed.
func (p *pool) routeOf(tenant string) route { return p.directory.routeOf(tenant) }

// find returns nil if there is no such instance.
func (p *pool) find(system string, id uint64) *instance { return p.directory.find(system, id) }

// labelled is find for a label.
func (p *pool) labelled(label string) *instance { return p.directory.labelled(label) }

// byID has a system's instances, and must not be changed.
func (p *pool) byID(system string) map[uint64]*instance { return p.directory.byID[system] }

// retiredEpochs must be saved, and so must the epochs of allAwake.
func (p *pool) retiredEpochs() []*wire.Epoch { return p.retired }

// forgetRetired is for a cell that is being founded, and so has called no system.
func (p *pool) forgetRetired() { p.retired = nil }

// allAwake goes in the order of the directory.
func (p *pool) allAwake() []*instance { return p.awake.Values() }

// stirAll goes with a change that may let any task go on.
func (p *pool) stirAll() {
	for _, in := range p.directory.instances {
		p.stir(in)
	}
}

func (p *pool) system(name string) *system {
	for _, system := range p.systems {
		if system.name == name {
			return system
		}
	}
	return nil
}

// addressed returns the instance that a shim's command is about, awake. It returns nil if there is none.
func (p *pool) addressed(system string, id uint64) *instance {
	in := p.directory.find(system, id)
	if in != nil {
		p.rouse(in)
	}
	return in
}
