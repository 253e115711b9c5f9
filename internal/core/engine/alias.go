package engine

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// A request or a cancellation may have aliases: names that would have been its id, had its message lacked the
// one that is. Two of them are namesakes if one's id is the other's alias. The engine finds namesakes, and
// only the rules can tell whether they are of one task.
//
// A name's entry leads from the name to those who claim it, other than as their id. It takes a slot as an
// overtaking cancellation does, so it expires and moves as a record does.

const (
	// MaxAliases bounds those of a request or a cancellation. Any more are overlooked.
	MaxAliases = 16
	// maxBearers bounds the ids in an entry. The newest stay.
	maxBearers = 16
	// entrySuffix has a character that no sender's id has.
	entrySuffix = "~n"
)

// Renamed is the Why of a request that is Taken because it has been admitted under another of its names.
const Renamed = "renamed"

func isNameEntry(task *wire.Task) bool {
	return task.Position == 0 && strings.HasSuffix(task.Id, entrySuffix)
}

// nameEntry returns nil if the name has none.
func (e *Engine) nameEntry(tenant, name string) *wire.Task {
	at := latestRecord(&e.table.records.Reader, tenant, name+entrySuffix)
	if at.encoded == nil {
		return nil
	}
	entry, _ := e.decodeRecord(at.encoded)
	return entry
}

// claimAliases lets each of them lead to the id.
func (e *Engine) claimAliases(key taskKey, aliases []string) {
	if !e.hasLibrary(2) {
		return
	}
	for _, alias := range bounded(aliases) {
		entry := e.nameEntry(key.tenant, alias)
		others := slices.DeleteFunc(entry.GetBearers(), func(id string) bool { return id == key.id })
		bearers := append(others[max(0, len(others)+1-maxBearers):], key.id)
		e.fileTaskless(&wire.Task{Tenant: key.tenant, Id: alias + entrySuffix, Bearers: bearers, Resends: entry.GetResends()})
	}
}

func bounded(aliases []string) []string { return aliases[:min(len(aliases), MaxAliases)] }

// A namesake is a task, or an overtaking cancellation, and the name that it shares.
type namesake struct {
	*wire.Task
	name string
}

func (e *Engine) namesakesOf(key taskKey, aliases []string) (found []namesake) {
	add := func(id, name string) {
		if task := e.underID(key.tenant, id); task.AdmittedMs != 0 && id != key.id {
			found = append(found, namesake{task, name})
		}
	}
	for _, alias := range bounded(aliases) {
		add(alias, alias)
	}
	for _, id := range e.nameEntry(key.tenant, key.id).GetBearers() {
		add(id, key.id)
	}
	return found
}

// meetNamesakes refuses a new request if a namesake is the same task. Otherwise it returns
// the cancellation that has overtaken it under another id, if one has.
func (e *Engine) meetNamesakes(key taskKey, aliases []string, program Program) (cancellation *wire.Signature, _ Receipt) {
	for _, other := range e.namesakesOf(key, aliases) {
		if isOvertaking(other.Task) {
			if e.waitsFor(other, program) {
				cancellation = other.Cancellation
			}
			continue
		}
		refusal := programOf(e.rules, other.Task).CheckRenamed(other.name, program, e.latestDateMS(other.Task), e.skewMS())
		if refusal != Accepted && !e.mayBePlacedAnew(other.Task) {
			return nil, Receipt{Refusal: refusal, Why: Renamed}
		}
	}
	return cancellation, Receipt{}
}

// waitsFor reports whether an overtaking cancellation means the request, and has not already met a task that bears its id.
func (e *Engine) waitsFor(overtaking namesake, program Program) bool {
	return slices.ContainsFunc(wordingsFor(program, overtaking.name, overtaking.Task), func(said []string) bool {
		met, _ := e.NamesakesMeantBy(&wire.Cancel{Tenant: overtaking.Tenant, Id: overtaking.Id, Particulars: said})
		return len(met) == 0
	})
}

// mayBePlacedAnew reports whether a task can never take effect, even by an override, and is still wanted.
func (e *Engine) mayBePlacedAnew(first *wire.Task) bool {
	switch task := e.cancellable(first.Tenant, first.Id); {
	case task.EndedMs == 0, e.tookEffect(task):
		return false
	case task.Cancellation != nil:
		return task.Cancellation.Holds || !e.hasLibrary(2) // Until then a hold is not marked.
	default:
		return task.Result == Failed || !slices.Contains(programOf(e.rules, task).Overridable(), task.Reason)
	}
}

// RefusalAsRenamed lets a door foresee what only a cell at library 2 would say of a request's namesakes. It changes nothing.
func (e *Engine) RefusalAsRenamed(tenant, id string, request []byte) Receipt {
	if e.Record(tenant, id) != nil {
		return Receipt{}
	}
	program, _ := e.rules.Start(request) // Admission refuses one that the rules can't read.
	_, receipt := e.meetNamesakes(taskKey{tenant, id}, program.Aliases(), program)
	return receipt
}

// NamesakesMeantBy returns the ids of the tasks that a cancellation means, other than its own. They may
// not be all if its id is the alias of too many.
func (e *Engine) NamesakesMeantBy(cancel *wire.Cancel) (ids []string, all bool) {
	for _, other := range e.namesakesOf(taskKey{cancel.Tenant, cancel.Id}, cancel.Aliases) {
		if !isOvertaking(other.Task) && e.match(other.name, cancel.Particulars, other.Task) != NoMatch {
			ids = append(ids, strings.Clone(other.Id))
		}
	}
	return ids, len(e.nameEntry(cancel.Tenant, cancel.Id).GetBearers()) < maxBearers
}
