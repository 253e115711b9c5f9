package engine

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// A cancellation means every task that shares a name with it and that it matches, whichever came first. There is
// one exception, since the next request of a series may bear the last one's id: the task under the cancellation's
// own id stands in for a namesake, unless that is its successor.

// MeansOthers is the Why of a cancellation that means some namesake.
const MeansOthers = "means_others"

func (e *Engine) meansTaskUnderID(cancel *wire.Cancel) bool {
	task := e.cancellable(cancel.Tenant, cancel.Id)
	return task.Request != nil && !e.isOtherThan(task, cancel)
}

// NamesakesMeantBy returns the ids of the tasks that a cancellation means, other than its own. They may
// not be all if its id is the alias of too many.
func (e *Engine) NamesakesMeantBy(cancel *wire.Cancel) (ids []string, all bool) {
	entry, metTask := e.nameEntry(cancel.Tenant, cancel.Id), e.meansTaskUnderID(cancel)
	for _, other := range e.namesakesOf(taskKey{cancel.Tenant, cancel.Id}, cancel.Aliases) {
		isHidden := metTask && !slices.Contains(entry.GetSuccessors(), other.Id)
		if isHidden || ondisk.IsOvertaking(other.Task) {
			continue
		}
		if e.match(other.name, cancel.Particulars, other.Task) >= MayMatch {
			ids = append(ids, strings.Clone(other.Id))
		}
	}
	return ids, len(entry.GetBearers()) < maxListed
}

// OnlyContradicts reports whether a cancellation is a Mismatch for a namesake, and means no task. Such a one is refused.
// Only one that was accepted is stored, and so its repeat is accepted too.
func (e *Engine) OnlyContradicts(cancel *wire.Cancel) bool {
	contradicts := slices.ContainsFunc(e.namesakesOf(taskKey{cancel.Tenant, cancel.Id}, cancel.Aliases), func(other namesake) bool {
		return !ondisk.IsOvertaking(other.Task) && e.match(other.name, cancel.Particulars, other.Task) == Mismatch
	})
	if !contradicts || e.isWaiting(cancel) {
		return false
	}
	return !e.meansTaskUnderID(cancel) && !e.meansNamesakes(cancel)
}

// isWaiting reports whether the cancellation has been accepted before, in these words, and overtook its task.
func (e *Engine) isWaiting(cancel *wire.Cancel) bool {
	waiting := e.waitingUnder(e.underID(cancel.Tenant, cancel.Id))
	return waiting != nil && !e.saysMore(cancel, waiting)
}

func (e *Engine) meansNamesakes(cancel *wire.Cancel) bool {
	ids, _ := e.NamesakesMeantBy(cancel)
	return len(ids) > 0
}

// cancelByNames cancels under the id, and says whether its sender must go on to the namesakes.
func (e *Engine) cancelByNames(cancel *wire.Cancel) Receipt {
	if !e.goesByNames(cancel.Particulars) || e.Serves(cancel.Tenant) != Accepted {
		return e.cancel(cancel)
	}
	if e.OnlyContradicts(cancel) {
		return Receipt{Refusal: OtherTask}
	}
	receipt := e.cancel(cancel)
	if receipt.Record != nil && e.meansNamesakes(cancel) {
		receipt.Why = MeansOthers
	}
	return receipt
}

// goesByNames is false of a cancellation that has only an id.
func (e *Engine) goesByNames(particulars []string) bool {
	return len(particulars) > 0
}

// waitsFor reports whether an overtaking cancellation means the request, and has not already met a task that bears its id.
func (e *Engine) waitsFor(overtaking namesake, program Program) bool {
	return slices.ContainsFunc(wordingsOf(overtaking.Task), func(said []string) bool {
		cancel := &wire.Cancel{Tenant: overtaking.Tenant, Id: overtaking.Id, Particulars: said}
		if !e.goesByNames(said) || program.Match(overtaking.name, said) < MayMatch {
			return false
		}
		return !e.meansTaskUnderID(cancel) && !e.meansNamesakes(cancel)
	})
}
