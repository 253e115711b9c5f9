// Package waiting knows which tenants are still fenced in a cell whose fence was lifted without some action log.
//
// A tenant *waits* if it may have called that log's instance. For it the replay stays open. It is served nothing, it
// can't move, and its tasks neither fail nor end early. They make no call, since its route leads to no instance.
// A later replay, beside the cell's work, shows it all of its lines in all its logs and ends its wait.
// The reasons are in journal/without.md.
package waiting

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

// Waits reports whether the tenant waits, or would if the cell owned it.
func Waits(s *wire.EngineState, tenant string) bool {
	return Includes(s.Waiting, tenant)
}

// Includes is Waits for a part of the engine, which has only that.
func Includes(w *wire.Waiting, tenant string) bool { return w != nil && Has(w.Tenants, tenant) }

// IsReplayed reports whether what happens to the tenant's tasks comes from the action logs.
func IsReplayed(s *wire.EngineState, tenant string) bool { return s.Replay != nil || Waits(s, tenant) }

// Fence returns the one whose lost time a replay would bring back, or nil.
func Fence(s *wire.EngineState) *wire.Fence {
	if s.Fence != nil {
		return s.Fence
	}
	return s.WaitingFence
}

// NoteReassigned comes before a fenced cell's directory is replaced. Its tenants may have called the earlier instances too.
func NoteReassigned(s *wire.EngineState, before, after []*wire.Instance) {
	was, is, former := Callers{}, Callers{}, Callers{}
	was.AddDirectory(before)
	is.AddDirectory(after)
	former.AddAll(s.FormerCallers)
	for _, in := range before {
		former.Add(in.Label(), Both(was[in.Label()], Not(is[in.Label()])))
	}
	s.FormerCallers = former.List(Not(nil))
}

// NoteLeftOut comes before a page of a run that does not cover those. If that run dies, they must wait in the next too.
func NoteLeftOut(s *wire.EngineState, tenants *wire.TenantSet) {
	if !IsEmpty(tenants) && s.Fence != nil {
		s.LeftOut = Either(s.LeftOut, sorted(tenants))
	}
}

// Begin comes as the cell's fence is lifted, with that mark, and has those wait whom the act names. Whoever waited
// before goes on waiting, and from the earlier fence: that replay did not cover the earlier lost time.
func Begin(s *wire.EngineState, named *wire.Waiting, mark uint64, mayOwn func(tenant string) bool) {
	tenants := Either(sorted(named.GetTenants()), s.Waiting.GetTenants())
	if !tenants.AllBut {
		tenants.Names = slices.DeleteFunc(tenants.Names, func(tenant string) bool { return !mayOwn(tenant) })
	}
	fence := &wire.Fence{Position: s.Fence.Position, Admission: s.Fence.Admission, RememberedMs: s.Fence.RememberedMs}
	if earlier := s.WaitingFence; earlier != nil {
		fence = proto.CloneOf(earlier)
		for _, said := range fence.Testimonies {
			if said.NotingFrom != 0 {
				said.NotingFrom = math.MaxUint64 // What it saw still counts, but it says nothing of the later lost time.
			}
		}
	}
	fence.Testimonies = append(fence.Testimonies, s.Fence.Testimonies...)
	s.WaitingFence, s.FormerCallers, s.LeftOut = fence, nil, nil
	keep(s, named, tenants, mark)
}

// End ends the wait of all but those whom the act names.
func End(s *wire.EngineState, named *wire.Waiting) {
	keep(s, named, Both(sorted(named.GetTenants()), s.Waiting.Tenants), s.Waiting.Mark)
}

// sorted is for a set that came from outside.
func sorted(set *wire.TenantSet) *wire.TenantSet { return setOf(set.GetNames(), set.GetAllBut()) }

// keep replaces the value, which is never changed.
func keep(s *wire.EngineState, named *wire.Waiting, tenants *wire.TenantSet, mark uint64) {
	callers := Callers{}
	callers.AddAll(s.Waiting.GetCallers())
	for _, given := range named.GetCallers() {
		callers.Add(given.Label, sorted(given.Tenants))
	}
	next := &wire.Waiting{Tenants: tenants, Without: named.GetWithout(), Callers: callers.List(tenants), Mark: mark, LostUntilMs: s.LostUntilMs}
	if s.Waiting != nil {
		next.LostUntilMs = s.Waiting.LostUntilMs
	}
	s.Waiting, s.WaitingReplay = next, nil
	if IsEmpty(tenants) {
		s.Waiting, s.WaitingFence = nil, nil
	}
}
