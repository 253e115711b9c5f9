// Package succession hands the name of a silent replica to a spare machine. It has no I/O or clock.
//
// A cell has five names for good, so Raft's membership never changes. Which machine holds each is in
// wire.Holders, which only a committed entry changes. A Vigil tells the leader when to propose that, Hearsay
// spreads the result to those who don't read the log, and a Seating says what follows from it.
//
// A machine's holders only go forward. A cell that has lost its latest can go back on them only by an operator's
// stamp, which a restore and the lifting of a fence give, and which outranks all earlier holders.
//
// A new holder starts as any blank disk does: it claims a life and catches up before it counts. So
// a node whose Holders are out of date may be slow to hear a name, and never counts one twice.
// spec/spares.pml is the model.
package succession

import (
	"bytes"
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/etcdraft"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	size   = etcdraft.Size
	quorum = size/2 + 1
)

// A Machine is known by the name in its certificate.
type Machine struct{ Name, Zone string }

// A Seating is one node's knowledge of who holds a cell's names, whose ids are 1 to 5.
type Seating struct {
	// Machines begins with the five that the names are called after.
	Machines []Machine
	Holders  *wire.Holders
}

func (s Seating) holder(id uint64) *wire.Holder {
	if list := s.Holders.GetList(); len(list) == size {
		return list[id-1]
	}
	return nil
}

// Holder returns the machine that holds the name.
func (s Seating) Holder(id uint64) string {
	return cmp.Or(s.holder(id).GetMachine(), s.Machines[id-1].Name)
}

// NameOf returns the id of the name that the machine holds, or zero.
func (s Seating) NameOf(machine string) uint64 {
	for id := uint64(1); id <= size; id++ {
		if s.Holder(id) == machine {
			return id
		}
	}
	return 0
}

// Alias is what the holder of the name puts in its messages.
func (s Seating) Alias(id uint64) uint64 {
	if s.Holder(id) == s.Machines[id-1].Name {
		return 0
	}
	return id
}

// Admit returns the name under which a machine's message counts, or zero if it counts for nothing.
// Both ends must agree, or what was said under one name could be counted under another.
func (s Seating) Admit(machine string, alias uint64) uint64 {
	if id := s.NameOf(machine); id != 0 && alias == s.Alias(id) {
		return id
	}
	return 0
}

// CatchingUp reports whether the name has been handed to a machine that has yet to catch up.
func (s Seating) CatchingUp(id uint64) bool {
	return s.holder(id).GetMachine() != "" && !s.holder(id).CaughtUp
}

// zoneOf returns "" for a machine that the configuration lacks.
func (s Seating) zoneOf(machine string) string {
	if i := slices.IndexFunc(s.Machines, func(m Machine) bool { return m.Name == machine }); i >= 0 {
		return s.Machines[i].Zone
	}
	return ""
}

// neighbours counts the other names that are, or may be, in the zone. Those that are silent count too.
func (s Seating) neighbours(id uint64, zone string) (count int) {
	for other := uint64(1); other <= size; other++ {
		if in := s.zoneOf(s.Holder(other)); other != id && (in == zone || in == "") {
			count++
		}
	}
	return count
}

// Fits reports whether a machine in that zone may hold the name. Three in one zone could commit alone, and be lost together.
func (s Seating) Fits(id uint64, zone string) bool { return s.neighbours(id, zone)+1 < quorum }

// with returns the Holders that follow these, with one change.
func (s Seating) with(id uint64, changed *wire.Holder) *wire.Holders {
	next := &wire.Holders{RestoredMs: s.Holders.GetRestoredMs(), Incarnation: s.Holders.GetIncarnation(), Version: s.Holders.GetVersion() + 1}
	for other := uint64(1); other <= size; other++ {
		next.List = append(next.List, cmp.Or(s.holder(other), &wire.Holder{}))
	}
	next.List[id-1] = changed
	return next
}

// At returns a copy of the Holders that says where in the log they took effect.
func At(holders *wire.Holders, point *wire.Point) *wire.Holders {
	return &wire.Holders{RestoredMs: holders.RestoredMs, Incarnation: holders.Incarnation, Version: holders.Version, List: holders.List, Point: point}
}

// Stamped returns the Holders of a cell's new incarnation. They move no name, and outrank those of the history that was lost.
func Stamped(holders *wire.Holders, incarnation uint64, point *wire.Point) *wire.Holders {
	return &wire.Holders{
		RestoredMs: max(point.AtMs, holders.GetRestoredMs()+1), Incarnation: incarnation,
		Version: holders.GetVersion() + 1, List: holders.GetList(), Point: point,
	}
}

// Ousts reports whether the Holders have handed the name to another machine than that one.
func Ousts(holders *wire.Holders, id uint64, machine string) bool {
	return cmp.Or(Seating{Holders: holders}.holder(id).GetMachine(), machine) != machine
}

// Later returns the one that ranks higher.
func Later(a, b *wire.Holders) *wire.Holders {
	return slices.MaxFunc([]*wire.Holders{a, b}, Compare)
}

// Compare ranks Holders as the log does. Their bytes differ at one version only if a cell has forgotten its history.
func Compare(a, b *wire.Holders) int {
	if a == b {
		return 0
	}
	if order := cmp.Or(cmp.Compare(a.GetRestoredMs(), b.GetRestoredMs()), cmp.Compare(a.GetVersion(), b.GetVersion())); order != 0 {
		return order
	}
	return slices.CompareFunc(a.GetList(), b.GetList(), func(a, b *wire.Holder) int { return bytes.Compare(wire.Marshal(a), wire.Marshal(b)) })
}
