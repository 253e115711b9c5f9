package shim

import (
	"cmp"
	"slices"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/wire"
)

// A cell that has forgotten calls can't tell whether an action log has them all, but the shim that
// made them can. So it notes the last that each instance performed, which a log that was copied too
// early lacks. It also notes each instance's first, and one of the system's each hour, which a log with a
// file missing lacks.

const (
	sampleGapMS = 3_600_000
	// maxSamples outlasts the usual retention.
	maxSamples = 256
)

// A seenCall is a wire.Sighting.
type seenCall struct {
	call, instance uint64
	atMS           int64
}

// sightings are those of one cell's calls.
type sightings struct {
	// latest has one for each instance, in their order. samples are in the order of their times.
	latest, samples []seenCall
	// from is the first position of whose calls none can have gone unseen, or zero until the cell is heard.
	from    uint64
	unsaved bool
}

// sight notes a call if the system has named what it did. Any other reply may be a gateway's, of which no log has a line.
func (conn *connection) sight(call *sentCall, reply []byte) {
	if !call.made() || call.flawed {
		return
	}
	if m := &call.stream.cell.memory; gjson.GetBytes(reply, "ref").String() != "" {
		conn.notePerformed(call)
		m.sightings.add(seenCall{call.hash, call.stream.instance.ID, m.seen.atMS}, &call.stream.sighting)
	}
}

func (s *sightings) find(instance uint64) (i int, found bool) {
	return slices.BinarySearchFunc(s.latest, instance, func(seen seenCall, id uint64) int { return cmp.Compare(seen.instance, id) })
}

func (s *sightings) hasCalled(instance uint64) bool {
	_, found := s.find(instance)
	return found
}

// noteCalled returns the instance's latest, which names no call until one has been seen performed.
// It looks first at that index, and corrects it.
func (s *sightings) noteCalled(instance uint64, index *int) *seenCall {
	if *index >= len(s.latest) || s.latest[*index].instance != instance {
		var found bool
		if *index, found = s.find(instance); !found {
			s.latest, s.unsaved = slices.Insert(s.latest, *index, seenCall{instance: instance}), true
		}
	}
	return &s.latest[*index]
}

func (s *sightings) add(seen seenCall, index *int) {
	latest := s.noteCalled(seen.instance, index)
	if seen.call == 0 {
		return
	}
	if latest.call == 0 || seen.atMS-s.samples[len(s.samples)-1].atMS >= sampleGapMS {
		s.samples = append(s.samples[max(0, len(s.samples)+1-maxSamples-len(s.latest)):], seen)
	}
	*latest, s.unsaved = seen, true
}

// list has the samples first, so that sightingsOf gets them back.
func (s *sightings) list() (list []*wire.Sighting) {
	room := make([]wire.Sighting, len(s.samples)+len(s.latest))
	list = slices.Grow(list, len(room))
	for _, some := range [][]seenCall{s.samples, s.latest} {
		for _, seen := range some {
			next := &room[len(list)]
			next.Call, next.Instance, next.AtMs = seen.call, seen.instance, seen.atMS
			list = append(list, next)
		}
	}
	return list
}

func sightingsOf(saved *wire.Testimony) sightings {
	s := sightings{from: saved.NotingFrom}
	for _, seen := range saved.Sightings {
		s.add(seenCall{seen.Call, seen.Instance, seen.AtMs}, new(int))
	}
	s.unsaved = false
	return s
}
