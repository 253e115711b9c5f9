package engine

import (
	"iter"
	"math"

	"larchfield.example/unidose/internal/core/celltime"
)

// An override that can't end may outlast the slot of its first. A list then takes the first from
// the override, as a lookup does: see recordOrFirst.

// carriers says where to look for such overrides.
type carriers struct {
	// No task that was admitted after goneMS has lost its slot.
	goneMS int64
	// reachMS is the longest time from a first's admission to that of its last override.
	reachMS int64
	// running has those in flight, each an encoded wire.Task.
	running [][]byte
}

func (e *Engine) noCarriers() carriers {
	windowMS := max(e.state.WidestWindowMs, e.state.Settings.GetWindowMs())
	return carriers{goneMS: max(e.state.GoneMs, e.lapsedMS()), reachMS: MaxOverrides*windowMS + celltime.MaxStepMS}
}

func (c *carriers) consider(task liveTask) {
	if task.rare().Overriding != nil && task.AdmittedMs <= c.goneMS+c.reachMS {
		c.running = append(c.running, task.encoded())
	}
}

// carriedFirsts returns those that may be on a page. It is given the page's other tasks, in their order.
func (v *View) carriedFirsts(list *List, others []listed) (found []listed) {
	q, floorMS := list.query, int64(math.MinInt64)
	if len(others) > q.Limit {
		floorMS = others[q.Limit].place.AdmittedMS
	}
	if !q.wants(Rejected) || floorMS > list.carriers.goneMS {
		return nil
	}
	for encoded := range v.carriersSince(list, floorMS) {
		for task := v.decode(encoded); task.Overriding != nil; {
			encoded = task.Overriding.First
			task = v.decode(encoded)
			isWanted := listPlaceOf(task).compare(q.Below) < 0 && v.isAbout(task, q.Subject)
			if isWanted && v.Record(q.Tenant, task.Id) == nil {
				found = append(found, listed{listPlaceOf(task), encoded})
			}
		}
	}
	return found
}

// carriersSince yields unfinished tasks, among them each whose first has lost its slot and was admitted since then.
func (v *View) carriersSince(list *List, floorMS int64) iter.Seq[[]byte] {
	q, c := list.query, list.carriers
	return func(yield func([]byte) bool) {
		for _, encoded := range c.running {
			if !yield(encoded) {
				return
			}
		}
		for place := range v.latestParked(q.Tenant, q.Subject, v.parked[q.Tenant].live, min(c.goneMS, q.Below.AdmittedMS)+c.reachMS) {
			encoded := v.get(parkedKey(q.Tenant, place))
			task := v.decode(encoded)
			if task.AdmittedMs < floorMS {
				return
			}
			if task.Overriding != nil && v.table.isParkedAt(task, place) && !yield(encoded) {
				return
			}
		}
	}
}
