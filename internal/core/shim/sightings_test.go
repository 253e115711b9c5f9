package shim_test

import (
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAShimTestifiesToTheFirstAndLastCallsThatItSawPerformedThoughItHasRestarted(t *testing.T) {
	r := newWitness(t)
	for i, call := range []string{"first", "second", "last", "refused"} {
		body := `{"ref":"r"}`
		if call == "refused" {
			body = `{"error":"busy"}`
		}
		r.vote(uint64(i+1), call, 1, 2, 3)
		r.FromOutside(r.connection, &wire.Reply{Call: call, Body: []byte(body)})
	}
	r.wait(heartbeat)
	again := startIncarnation(t, 2, nil, nil)
	again.Remember(r.memory)
	again.lineage = wire.Lineage{Stretch: second, Index: 3}
	again.wait(heartbeat)
	said := reported(again, (*wire.Command).GetTestimony)[0]
	var calls []uint64
	for _, seen := range said.Sightings {
		calls = append(calls, seen.Call)
	}
	if !slices.Equal(calls, []uint64{xxhash.Sum64String("first"), xxhash.Sum64String("last")}) || said.NotingFrom != 1 {
		t.Errorf("it testified %v", said)
	}
}

func TestAShimThatFirstMeetsAFencedCellDoesNotSpeakForItsLostTime(t *testing.T) {
	r := startIncarnation(t, 1, nil, nil)
	r.Remember([]*wire.Testimony{{Point: &wire.Point{Cell: "a"}}})
	r.lineage, r.fenced = wire.Lineage{Stretch: first, Index: 150}, true
	r.wait(2 * heartbeat)
	if said := r.memory[0]; said.Point.Index != 150 || said.NotingFrom != 0 {
		t.Errorf("it would testify %v", said)
	}
}

func TestAShimRemembersAnInstanceThatItCalledInVain(t *testing.T) {
	r := newWitness(t)
	r.vote(1, "unanswered", 1, 2, 3)
	r.wait(heartbeat)
	if seen := r.memory[0].Sightings; len(seen) != 1 || seen[0].Call != 0 {
		t.Errorf("it would testify to %v", seen)
	}
}
