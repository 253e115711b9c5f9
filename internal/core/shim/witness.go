package shim

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A memory is what a shim has seen of how far a cell's log has gone. The shim heeds only
// replicas whose history includes that memory. A cell that has been restored from old
// disks would otherwise have it forward calls a second time.
//
// Nearly always the shim can see that for itself: the replica is in the same stretch of
// the log, or in the next, and has the same hash for the entry that the shim saw last.
// When it can't, it testifies through the log, and the cell either fences itself or
// thereby proves that it has lost nothing.
type memory struct {
	seen place
	// told has the highest index that each replica has reported.
	told [cellSize + 1]uint64
	// saved is what the disk was last given.
	saved place
	// epoch is the highest number that this or an earlier incarnation has known any instance's epoch to have.
	epoch uint64
	// pending is the testimony that is on its way into the log, or nil.
	pending   *wire.Testimony
	verdictAt time.Duration
	// summons has the last roll call that each replica asked it to answer.
	summons   [cellSize + 1]uint64
	sightings sightings
}

// A place is a wire.Point, and the stretch before it as far as that is known.
type place struct {
	stretch, index, position uint64
	atMS                     int64
	parent, parentEnd        uint64
	hash                     uint32
}

func placeOf(m *wire.ToShim) place {
	return place{m.Stretch, m.Index, m.Position, m.AtMs, m.Parent, m.ParentEnd, wire.HashAt(m.Hashes, m.Index, m.Index)}
}

// Remember gives a new shim the Memory that an earlier incarnation saved, however old it is.
func (s *Shim) Remember(testimonies []*wire.Testimony) {
	s.unserved = nil
	for _, saved := range testimonies {
		if i := slices.Index(s.Cells, saved.Point.GetCell()); i < 0 {
			s.unserved = append(s.unserved, saved)
		} else {
			m, point := &s.cells[i].memory, saved.Point
			m.seen = place{stretch: point.Stretch, index: point.Index, position: point.Position, atMS: point.AtMs, hash: point.Hash}
			m.saved, m.epoch, m.sightings = m.seen, saved.Epoch, sightingsOf(saved)
			for id := range m.told {
				m.told[id] = point.Index
			}
		}
	}
}

// recognizes reports whether the replica is in the history that the shim has seen.
// If the replica is further on in it, the shim has now seen that too.
func (m *memory) recognizes(message *wire.ToShim) bool {
	switch seen, replica := m.seen, placeOf(message); {
	case replica.index >= seen.index && seen.hash != 0 && wire.HashAt(message.Hashes, replica.index, seen.index) != seen.hash:
		return false
	case replica.stretch == seen.stretch:
		if replica.index > seen.index {
			m.seen = replica
		}
	case seen.stretch == 0, replica.parent == seen.stretch && seen.index <= replica.parentEnd:
		m.seen = replica
	default:
		return replica.stretch == seen.parent && replica.index <= seen.parentEnd
	}
	return true
}

// check reports whether a replica's message may be heeded, and testifies if need be.
func (c *cell) check(id uint64, message *wire.ToShim) (recognized bool) {
	m := &c.memory
	if m.pending != nil && c.outbox.isAmong(m.pending, message.Committed) {
		c.takeVerdict(message)
	}
	summoned := message.RollCall != 0 && !slices.Contains(m.summons[:], message.RollCall)
	m.summons[id] = message.RollCall
	// A replica that has gone backwards is usually replaying its log. But if five virtual
	// machines were restored with their memory, it would be the only sign until their
	// log is as long again: they would go on in the same stretch, with no election.
	if recognized = message.Index >= m.told[id] && m.recognizes(message); recognized {
		m.told[id] = message.Index
	}
	if mayHaveForgotten := message.Fenced || message.RollCall != 0; recognized && !mayHaveForgotten {
		m.sightings.from = cmp.Or(m.sightings.from, m.seen.position+1)
	}
	// A replica that is cut off may stay far behind for hours, and says nothing of its cell.
	if summoned || !recognized && message.Fresh && c.mayTestifyAgain(message) {
		m.pending, c.urgent = c.testimony(), true
		m.pending.RollCall = message.RollCall
		c.outbox.add(&wire.Command{Kind: &wire.Command_Testimony{Testimony: m.pending}})
	}
	return recognized
}

// mayTestifyAgain keeps a shim from filling the log of a cell that is fenced already.
func (c *cell) mayTestifyAgain(message *wire.ToShim) bool {
	gap := c.shim.heartbeatInterval()
	if message.Fenced {
		gap = c.shim.Silence
	}
	m := &c.memory
	return m.pending == nil && (m.verdictAt == 0 || c.shim.now-m.verdictAt >= gap)
}

// takeVerdict takes the message of a replica that has applied the pending testimony.
// Unless that replica is fenced, its history has the point, or a person has written it off.
func (c *cell) takeVerdict(message *wire.ToShim) {
	m := &c.memory
	point := m.pending.Point
	m.pending, m.verdictAt = nil, c.shim.now
	if !message.Fenced && point.Stretch == m.seen.stretch && point.Index == m.seen.index && point.Hash == m.seen.hash {
		m.seen, m.told = placeOf(message), [cellSize + 1]uint64{}
		c.outbox.term = min(c.outbox.term, message.Term) // A lost history may have had later terms.
	}
}

func (c *cell) testimony() *wire.Testimony {
	s, seen := c.shim, c.memory.seen
	return &wire.Testimony{
		Witness: s.Name, System: s.System, Epoch: c.memory.epoch, Sightings: c.memory.sightings.list(), NotingFrom: c.memory.sightings.from,
		Point: &wire.Point{Cell: s.Cells[c.index], Stretch: seen.stretch, Index: seen.index, Position: seen.position, AtMs: seen.atMS, Hash: seen.hash},
	}
}

// saveMemory hands the disk what the shim has seen, if that is anything new.
func (s *Shim) saveMemory() {
	if !slices.ContainsFunc(s.cells, func(c *cell) bool { return c.memory.seen != c.memory.saved || c.memory.sightings.unsaved }) {
		return
	}
	for _, c := range s.cells {
		c.memory.saved, c.memory.sightings.unsaved = c.memory.seen, false
		s.effects.Memory = append(s.effects.Memory, c.testimony())
	}
	s.effects.Memory = append(s.effects.Memory, s.unserved...)
}
