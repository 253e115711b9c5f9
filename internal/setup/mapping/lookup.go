package mapping

import (
	"errors"
	"net/http"
	"reflect"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/setup/config"
)

// A lookup must find no call but its own. The call's id sees to that. A task's id does
// so only within its tenant, and only if the task's other calls can't be found in the same way.

func (c *callReader) readLookup(table setting, call *exchange) *exchange {
	if !table.given() {
		return nil
	}
	table.only("method", "path", "body", "reply")
	c.named = nil
	x := c.readRequest(table)
	sent, path := slices.Clone(c.named), table.get("path")
	path.require(slices.Contains(sent, callField) || slices.Contains(sent, c.taskField()), "must send {call} or {%s}, or it could find another call", c.taskField())
	path.require(!c.performsAgain(x, call), "is the call itself, which a lookup would perform again")
	c.readReplies(table, x)
	for i, row := range table.get("reply").items() {
		row.require(x.replies[i].when != nil, "needs a when, since a search that finds nothing may succeed too")
		row.require(!slices.ContainsFunc(x.replies[i].statuses, isFailure), "may have only statuses from 200 to 299: a call that is not found may yet be performed")
	}
	x.byTask = !x.isNarrowedBy(callField, sent)
	sent = append(sent, c.fieldsInHeaders()...)
	if tenant := c.app.Words.Tenant; x.byTask && !x.isNarrowedBy(tenant, sent) {
		x.acrossTenants = errors.New(path.say("must send {call}, or {%s} beside {%s}, or it could find another %[1]s's call", tenant, c.taskField()))
	}
	return x
}

func (r *reader) taskField() string { return r.app.Say("{task}_id") }

func (c *callReader) performsAgain(lookup, call *exchange) bool {
	if lookup.method == http.MethodGet && c.app.Rules.Calls()[c.index].Harmless {
		return false
	}
	return lookup.hasTargetOf(call)
}

func (x *exchange) hasTargetOf(other *exchange) bool {
	return x.method == other.method && slices.Equal(x.path, other.path)
}

// isNarrowedBy reports whether a field is sent, or else is a condition of every reply.
func (x *exchange) isNarrowedBy(field string, sent []string) bool {
	return slices.Contains(sent, field) || !slices.ContainsFunc(x.replies, func(r reply) bool { return !slices.Contains(r.compared, field) })
}

// checkLookupsApart refuses a lookup by the task's id that another call of the same task would satisfy.
// If that call is another system's, it depends on their addresses, and so is left to Suits.
func (r *reader) checkLookupsApart() {
	const flaw = "must send {call}, or it could find another call with the same {%s}"
	for name, lookup := range r.lookups {
		at := r.top.get("call").get(name).get("lookup").get("path")
		at.require(!r.findsCallOf(name, r.system, &r.Mapping), flaw, r.taskField())
		lookup.acrossSystems = errors.New(at.say(flaw, r.taskField()))
	}
}

// findsCallOf reports whether a call's lookup could find another call, to a system that has that mapping.
func (m *Mapping) findsCallOf(name, system string, theirs *Mapping) bool {
	if !m.lookups[name].byTask {
		return false
	}
	for other := range theirs.everyCall {
		if other != name && callid.System(other) == system && m.areFoundAlike(name, other, theirs) {
			return true
		}
	}
	return false
}

func (m *Mapping) areFoundAlike(name, other string, theirs *Mapping) bool {
	own, others := m.everyLookup[name], theirs.everyLookup[other]
	if others == nil || !others.byTask {
		return m.everyCall[name].hasTargetOf(theirs.everyCall[other])
	}
	if !own.hasTargetOf(others) || !reflect.DeepEqual(own.body, others.body) {
		return false
	}
	return slices.ContainsFunc(own.replies, func(a reply) bool {
		return slices.ContainsFunc(others.replies, func(b reply) bool { return reflect.DeepEqual(a.when, b.when) })
	})
}

// Suits says why an instance may not use the mapping. A lookup that names no tenant
// is safe only where one tenant has the instance's address to itself.
func (m *Mapping) Suits(d *config.Deployment, system *config.System) error {
	if err := m.checkNeighbours(d, system); err != nil {
		return err
	}
	var errs []error
	for _, name := range m.Lookups() {
		errs = append(errs, m.lookups[name].acrossTenants)
	}
	if err := errors.Join(errs...); err != nil && !servesOneTenant(d, system) {
		return err
	}
	return nil
}

// Neighbours returns an instance of each other system at that one's address, for each mapping that it has there.
func Neighbours(d *config.Deployment, system *config.System) (neighbours []*config.System) {
	seen := map[[2]string]bool{}
	for i := range d.Systems {
		other := &d.Systems[i]
		if other.Name == system.Name || other.Address != system.Address {
			continue
		}
		if use := [2]string{other.Name, other.Mapping}; !seen[use] {
			seen[use], neighbours = true, append(neighbours, other)
		}
	}
	return neighbours
}

func (m *Mapping) checkNeighbours(d *config.Deployment, system *config.System) error {
	for _, name := range m.Lookups() {
		if !m.lookups[name].byTask {
			continue
		}
		for _, other := range Neighbours(d, system) {
			theirs := m.mappingOf(d, other, system)
			if !m.isSetApartFrom(theirs) && m.findsCallOf(name, other.Name, theirs) {
				return m.lookups[name].acrossSystems
			}
		}
	}
	return nil
}

// mappingOf goes by this file's own tables if the neighbour's file is for another host's name, is not at hand, or is bad.
func (m *Mapping) mappingOf(d *config.Deployment, neighbour, system *config.System) *Mapping {
	if neighbour.Mapping == system.Mapping || neighbour.Host() != system.Host() {
		return m
	}
	theirs, err := Load(d.App, neighbour)
	if err != nil {
		return m
	}
	return theirs
}

// isSetApartFrom reports whether a plain header has one value in each file, by which a gateway can route them.
func (m *Mapping) isSetApartFrom(theirs *Mapping) bool {
	for name, value := range m.headers {
		if others, has := theirs.headers[name]; has && !slices.Equal(value, others) {
			return true
		}
	}
	return false
}

func servesOneTenant(d *config.Deployment, system *config.System) bool {
	var tenants []string
	for i := range d.Systems {
		other := &d.Systems[i]
		if other.Name != system.Name || other.Address != system.Address {
			continue
		}
		if other.ServesRest() {
			return false
		}
		tenants = append(tenants, other.Tenants...)
	}
	return len(slices.Compact(tenants)) <= 1
}
