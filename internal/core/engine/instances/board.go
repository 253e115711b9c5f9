package instances

import (
	"iter"

	"larchfield.example/unidose/internal/core/wire"
)

// A replica tells each shim of its instances' epochs and votes. It can't look at them all after every
// entry, so the engine lists those that have changed. That list is not replicated, and decides nothing.

// A Board shows a pool, and changes nothing that is replicated.
type Board struct{ pool *Pool }

// Board returns the pool's.
func (p *Pool) Board() Board { return Board{p} }

// Shown is one instance of a system as it is now. It is good until the Edition changes.
type Shown struct{ in *Instance }

// ID is the instance's wire.InstanceID.
func (i Shown) ID() uint64 { return i.in.ID }

// Label is what people call it.
func (i Shown) Label() string { return i.in.Label }

// Listing is what the directory says of it. It never changes, and must not be changed.
func (i Shown) Listing() *wire.Instance { return i.in.Listing }

// Epoch returns its latest, which must not be changed or kept.
func (i Shown) Epoch() *wire.Epoch { return i.in.Epoch }

// VotesAfter returns the packed votes of its epoch that have a higher number, and that its shim
// may still need. It also returns the number of the epoch's last vote. The bytes never change.
func (i Shown) VotesAfter(number uint64) (votes []byte, last uint64) {
	return i.in.VotesAfter(number), i.in.NextNumber() - 1
}

// All yields them all, retired ones too, in the order of their systems and then of their names.
func (b Board) All() iter.Seq[Shown] { return shown(b.pool.directory.instances) }

// Of yields those that serve the tenant.
func (b Board) Of(tenant string) iter.Seq[Shown] {
	return shown(b.pool.directory.RouteOf(tenant))
}

func shown(instances []*Instance) iter.Seq[Shown] {
	return func(yield func(Shown) bool) {
		for _, in := range instances {
			if in.Instance != nobody && !yield(Shown{in}) {
				return
			}
		}
	}
}

// Find finds one by its system and its ID.
func (b Board) Find(system string, id uint64) (found Shown, known bool) {
	in := b.pool.directory.find(system, id)
	return Shown{in}, in != nil
}

// Listings returns the listings of all instances. They may be kept.
func (b Board) Listings() *wire.Instances {
	all := &wire.Instances{}
	for instance := range b.All() {
		all.List = append(all.List, instance.Listing())
	}
	return all
}

// An Edition stands for one directory of one engine.
type Edition struct{ directory *Directory }

// Edition changes whenever any listing may have.
func (b Board) Edition() Edition { return Edition{b.pool.directory} }

// An EpochsMark stands for the latest epochs of all instances, apart from their votes.
type EpochsMark struct {
	edition Edition
	changes uint64
}

// EpochsMark changes whenever an epoch opens or closes.
func (b Board) EpochsMark() EpochsMark { return EpochsMark{b.Edition(), b.pool.epochChanges} }

// TakeNews yields each instance whose epoch has changed, or has new votes, since the last call. That leaves
// out what came with a new Edition. It must be read to its end.
func (b Board) TakeNews(yield func(Shown) bool) {
	shown(b.pool.news)(yield)
	b.pool.forgetNews()
}

// CallCounts has an instance's unfinished calls, by what they wait for.
type CallCounts struct {
	// Unsent calls wait for their lane or for the system, and Awaited ones for a reply.
	Unsent, Awaited, InDoubt int
}

// CallCounts counts the instance's calls.
func (i Shown) CallCounts() CallCounts { return CallCounts{i.in.Needed, i.in.Awaited, i.in.InDoubt} }

// Probing reports whether the instance was found to be away, and has yet to answer what
// it was asked since.
func (b Board) Probing(i Shown) bool { return i.in.Breaker.OnProbation() && b.pool.OutOfReach(i.in) }

// CallersOf returns every tenant that this cell has ever given an instance. It reports false if those are not listed, or there is no such instance.
func (b Board) CallersOf(label string) (tenants []string, listed bool) {
	in := b.pool.directory.labelled(label)
	if in == nil {
		return nil, false
	}
	ever := servedBy(b.pool.table.Get, in)
	return ever.Tenants, !ever.Rest
}
