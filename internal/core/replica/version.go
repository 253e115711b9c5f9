package replica

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Every node's heartbeat says which versions it has. The leader puts the newest that they all have into each
// entry, and the engine takes a raise only if its own entry allows it. See engine/version.go.
//
// So nobody's earlier word counts: a node that is down, stopping or rolled back as the entry is made holds the
// raise back. One that is rolled back later stops when it gets to that entry.

// Versions is what a replica knows of its cell's version, and of those that the nodes have. Nothing in it may be changed.
type Versions struct {
	Cell *wire.CellVersion
	Own  *wire.Versions
	// Shims and Spares have those that are in touch, by name.
	Shims, Spares map[string]*wire.Versions
	// Awaited, unless empty, is a system that a newer version calls, and that no shim is ready to reach.
	Awaited string
}

// Versions returns the replica's own view.
func (r *Replica) Versions() Versions {
	v := Versions{Cell: r.view.version, Own: r.Rules.Versions(), Shims: map[string]*wire.Versions{}, Spares: r.vigil.Builds(r.Machines)}
	for _, link := range r.shims {
		if r.isCurrent(link) {
			v.Shims[link.name] = link.versions
		}
	}
	_, v.Awaited = r.newestServed(v.Own.GetNewest().GetRules())
	return v
}

func (r *Replica) isCurrent(link *shimLink) bool {
	return link != nil && link.versions != nil && r.now-link.heardAt <= r.timeout()
}

// commonVersion is nil unless every node is in touch, and the cell can be raised.
func (r *Replica) commonVersion() *wire.CellVersion {
	if r.view.version.Covers(r.Rules.Versions().GetNewest()) {
		return nil
	}
	for _, peer := range r.others() {
		if !r.hears(peer) || !peer.knowsUs || peer.heartbeat.Leaving {
			return nil
		}
	}
	common := r.newestOfReplicas()
	for _, name := range r.Witnesses {
		if link := r.shim(name); r.isCurrent(link) {
			common = common.Meet(link.versions.Newest)
		} else if name != engine.OtherCells {
			return nil
		}
	}
	// A silent spare may be lost for good, so it holds nothing back. It gets no name if it returns on an older build.
	builds := r.vigil.Builds(r.Machines)
	for _, spare := range slices.Sorted(maps.Keys(builds)) {
		common = common.Meet(builds[spare].GetNewest())
	}
	common.Rules, _ = r.newestServed(common.Rules)
	return common
}

// lacksPendingVersion reports whether an entry that is yet to be applied may raise the cell beyond some replica's
// build. That build must not take the entry over, since it could neither decide it nor give it back.
func (r *Replica) lacksPendingVersion() bool {
	common := r.newestOfReplicas()
	for index := r.applier.index + 1; index <= r.log.last().index; index++ {
		if data := r.log.entry(index).Data; len(data) > 0 {
			if entry, err := r.inspector.Decode(data); err == nil && !common.Covers(entry.CommonVersion) && !common.Covers(entry.RaisesTo()) {
				return true
			}
		}
	}
	return false
}

// newestOfReplicas is the newest version that all five have, by their latest heartbeats.
func (r *Replica) newestOfReplicas() *wire.CellVersion {
	common := r.Rules.Versions().GetNewest()
	for _, peer := range r.others() {
		common = common.Meet(peer.heartbeat.GetVersions().GetNewest())
	}
	return common
}

// newestServed returns the newest rules, up to that version, whose new systems all have a shim that is able
// to call them. A raise can't be undone, and every task after it might need those.
func (r *Replica) newestServed(limit uint32) (version uint32, awaited string) {
	version = max(r.view.version.GetRules(), r.Rules.Versions().GetOldest().GetRules())
	for ; version < limit; version++ {
		called := len(engine.Systems(r.Rules.At(version)))
		for _, system := range engine.Systems(r.Rules.At(version + 1))[called:] {
			if !slices.ContainsFunc(r.shims, func(link *shimLink) bool { return link.system == system && link.able && r.isCurrent(link) }) {
				return version, system
			}
		}
	}
	return limit, ""
}
