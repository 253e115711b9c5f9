package engine

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// No incident is ever dropped. So once too many are open, the cell stops what raises them. If that is a system's
// only instance, which every tenant needs, the cell halts. Any other instance is only distrusted: its tenants get no
// new task, none of their tasks passes its point of no return, and none that is parked is resumed.

const (
	// maxOpenIncidents counts those that are proof against a system.
	maxOpenIncidents = 2048
	haltIncidents    = "incidents"
)

// limitIncidents follows any change to those that are open.
func (e *Engine) limitIncidents() {
	tooMany := e.countIncidents(e.isOpenProof) >= maxOpenIncidents
	var distrusted []string
	if tooMany && e.hasLibrary(1) {
		distrusted = e.instancesToDistrust()
	}
	if !slices.Equal(distrusted, e.state.Distrusted) {
		e.state.Distrusted = distrusted
		e.wakeAll()
	}
	e.setHalt(haltIncidents, tooMany && distrusted == nil)
}

// instancesToDistrust returns those that have an equal share of the limit or more, or nil if every tenant needs one of them.
func (e *Engine) instancesToDistrust() (labels []string) {
	open := map[string]int{}
	for _, incident := range e.state.Incidents {
		if _, _, system := ParseCall(incident.Call); e.isOpenProof(incident) {
			open[wire.Label(system, incident.Instance)]++
		}
	}
	for _, label := range slices.Sorted(maps.Keys(open)) {
		if open[label] < maxOpenIncidents/len(open) {
			continue
		}
		if in := e.directory.labelled(label); in != nil && in.servesAll() {
			return nil
		}
		labels = append(labels, label)
	}
	return labels
}

// needsDistrusted reports whether one of the tenant's instances is distrusted.
func (e *Engine) needsDistrusted(tenant string) bool {
	return len(e.state.Distrusted) > 0 && slices.ContainsFunc(e.directory.routeOf(tenant), func(in *instance) bool {
		_, found := slices.BinarySearch(e.state.Distrusted, in.label)
		return found
	})
}
