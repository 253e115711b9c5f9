package engine

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// A request or a cancellation may have aliases: names that would have been its id, had its message lacked the
// one that is. Two of them are namesakes if one's id is the other's alias. The engine finds namesakes, and
// only the rules can tell whether they are of one task.

// MaxAliases bounds those of a request or a cancellation. Any more are overlooked.
const MaxAliases = 16

// Renamed is the Why of a request that is Taken because it has been admitted under another of its names.
const Renamed = "renamed"

// claimAliases lets each of them lead to the id.
func (e *Engine) claimAliases(key taskKey, aliases []string) {
	for _, alias := range bounded(aliases) {
		e.changeNameEntry(key.tenant, alias, func(entry *wire.NameEntry) { entry.Bearers = withNewest(entry.Bearers, key.id) })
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

// A meeting is what a new request has found under its names.
type meeting struct {
	// cancellation is set if one has overtaken it.
	cancellation *wire.Signature
	// displaced waits under its id, and may mean another request too.
	displaced *wire.Task
	// predecessors are the ids of the namesakes whose place it may be taking.
	predecessors []string
}

// meetNamesakes refuses a new request if a namesake is the same task.
func (e *Engine) meetNamesakes(key taskKey, aliases []string, program Program) (met meeting, _ Receipt) {
	for _, other := range e.namesakesOf(key, aliases) {
		if waiting := e.waitingUnder(other.Task); waiting != nil && e.waitsFor(namesake{waiting, other.name}, program) {
			met.cancellation = waiting.Cancellation
		}
		if ondisk.IsOvertaking(other.Task) {
			continue
		}
		latest := e.cancellable(other.Tenant, other.Id)
		refusal := programOf(e.rules, other.Task).CheckRenamed(other.name, program, e.latestDateMS(other.Task), e.ages.SkewMS())
		if refusal != Accepted && !e.mayBePlacedAnew(latest) {
			return meeting{}, Receipt{Refusal: refusal, Why: Renamed}
		}
		if e.isUnfilled(latest) && (refusal != Accepted || e.isAskedAgain(latest, program)) {
			met.predecessors = append(met.predecessors, strings.Clone(other.Id))
		}
	}
	return met, Receipt{}
}

// claimNames follows a request's admission.
func (e *Engine) claimNames(key taskKey, aliases []string, met meeting) {
	e.claimAliases(key, aliases)
	for _, id := range met.predecessors {
		e.changeNameEntry(key.tenant, id, func(entry *wire.NameEntry) { entry.Successors = withNewest(entry.Successors, key.id) })
	}
	if met.displaced != nil {
		e.keepDisplaced(met.displaced)
	}
}

// isAskedAgain is for a request that is not the task's resend. One that follows a rejection which may yet be overridden is a new decision.
func (e *Engine) isAskedAgain(task *wire.Task, program Program) bool {
	if task.Result == planning.Rejected && !e.mayBePlacedAnew(task) {
		return false
	}
	return slices.Equal(historiesOf(programOf(e.rules, task)), historiesOf(program))
}

func historiesOf(program Program) []planning.Claim {
	return slices.DeleteFunc(slices.Clone(program.Plan().Claims), func(claim planning.Claim) bool { return !claim.History })
}

// isUnfilled reports whether a task is held, or has ended with no effect, and is still wanted.
func (e *Engine) isUnfilled(task *wire.Task) bool {
	if task.Cancellation != nil {
		return task.Cancellation.Holds && !e.tookEffect(task)
	}
	return task.Result != "" && !e.tookEffect(task)
}

// mayBePlacedAnew reports whether a task can never take effect, even by an override, and is still wanted.
func (e *Engine) mayBePlacedAnew(task *wire.Task) bool {
	switch {
	case task.EndedMs == 0, e.tookEffect(task):
		return false
	case task.Cancellation != nil:
		return task.Cancellation.Holds
	default:
		return task.Result == planning.Failed || !slices.Contains(programOf(e.rules, task).Overridable(), task.Reason)
	}
}
