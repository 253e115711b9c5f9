package engine

import (
	"iter"

	"larchfield.example/unidose/internal/core/wire"
)

// A replica tells each shim of its instances' epochs and votes. It can't look at them all after every
// entry, so the engine lists those that have changed. That list is not replicated, and decides nothing.

// Instance shows one instance of a system as it is now. It is good until the Edition changes.
type Instance struct{ in *instance }

// ID is the instance's wire.InstanceID.
func (i Instance) ID() uint64 { return i.in.id }

// Label is what people call it.
func (i Instance) Label() string { return i.in.label }

// Listing is what the directory says of it. It never changes, and must not be changed.
func (i Instance) Listing() *wire.Instance { return i.in.listing }

// Epoch returns its latest, which must not be changed or kept.
func (i Instance) Epoch() *wire.Epoch { return i.in.Epoch }

// VotesAfter returns the packed votes of its epoch that have a higher number, and that its shim
// may still need. It also returns the number of the epoch's last vote. The bytes never change.
func (i Instance) VotesAfter(number uint64) (votes []byte, last uint64) {
	return i.in.VotesAfter(number), i.in.NextNumber() - 1
}

// Instances yields them all, retired ones too, in the order of their systems and then of their names.
func (e *Engine) Instances() iter.Seq[Instance] { return shown(e.directory.instances) }

// InstancesOf yields those that serve the tenant.
func (e *Engine) InstancesOf(tenant string) iter.Seq[Instance] {
	return shown(e.directory.routeOf(tenant))
}

func shown(instances []*instance) iter.Seq[Instance] {
	return func(yield func(Instance) bool) {
		for _, in := range instances {
			if in.Instance != nobody && !yield(Instance{in}) {
				return
			}
		}
	}
}

// Instance finds one by its system and its ID.
func (e *Engine) Instance(system string, id uint64) (found Instance, known bool) {
	in := e.directory.find(system, id)
	return Instance{in}, in != nil
}

// Directory returns the listings of all instances. They may be kept.
func (e *Engine) Directory() *wire.Instances {
	all := &wire.Instances{}
	for instance := range e.Instances() {
		all.List = append(all.List, instance.Listing())
	}
	return all
}

// An Edition stands for one directory of one engine.
type Edition struct{ directory *directory }

// Edition changes whenever any listing may have.
func (e *Engine) Edition() Edition { return Edition{e.directory} }

// An EpochsMark stands for the latest epochs of all instances, apart from their votes.
type EpochsMark struct {
	edition Edition
	changes uint64
}

// EpochsMark changes whenever an epoch opens or closes.
func (e *Engine) EpochsMark() EpochsMark { return EpochsMark{e.Edition(), e.epochChanges} }

// TakeNews yields each instance whose epoch has changed, or has new votes, since the last call. That leaves
// out what came with a new Edition. It must be read to its end.
func (e *Engine) TakeNews(yield func(Instance) bool) {
	shown(e.news)(yield)
	e.forgetNews()
}

func (e *Engine) announceEpoch(in *instance) {
	e.epochChanges++
	e.announce(in)
}

func (e *Engine) announce(in *instance) {
	if !in.news {
		in.news, e.news = true, append(e.news, in)
	}
}

func (e *Engine) forgetNews() {
	for _, in := range e.news {
		in.news = false
	}
	e.news = e.news[:0]
}
