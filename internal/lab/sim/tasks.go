package sim

import (
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// The places of systems in a world's list, and among a task's calls.
const (
	formularyIndex = 0
	cabinetIndex   = 1
	registerIndex  = 3
)

// A task is an order in flight, as one replica has it.
type task struct {
	*wire.Task
	order *order
}

// tasksInFlight lists a cell's in position order.
func (w *world) tasksInFlight(c *cell, e *engine.Engine) (tasks []task) {
	for _, o := range w.orders {
		record := &wire.Task{}
		if !o.final && record.UnmarshalVT(e.Record(o.Hospital, o.OrderID)) == nil && record.Cell == c.name && record.Result == "" && o.matches(record) {
			tasks = append(tasks, task{record, o})
		}
	}
	slices.SortStableFunc(tasks, func(a, b task) int { return cmp.Compare(a.Position, b.Position) })
	return tasks
}

// matches tells an order from a rival under the same id.
func (o *order) matches(record *wire.Task) bool {
	var admitted wire.Order
	return admitted.UnmarshalVT(record.Request) == nil && admitted.Quantity == int64(o.Quantity)
}

func attemptID(task *wire.Task, index int, s *system) string {
	return fmt.Sprintf("%s:%d:%s:%s:%s:%d", task.Cell, task.Position, task.Tenant, task.Id, s.name, task.Calls[index].Voids+1)
}

func unfinished(call *wire.Call) bool {
	return call.Stage != wire.Call_DROPPED && call.Stage != wire.Call_ANSWERED
}
