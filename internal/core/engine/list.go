package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/view"
)

// A list has a tenant's tasks, the latest admitted first. A task has the same place in it whether it is in
// flight, parked or ended, and in whichever cell. So a client that pages through it meets none twice.

func (t liveTask) listPlace() view.ListPlace {
	return view.ListPlace{AdmittedMS: t.AdmittedMs, Moves: t.Moves, Admission: t.Admission}
}

// BeginList takes the tasks in flight, and reads no disk. A view of this same moment must finish the list.
func (e *Engine) BeginList(q view.ListQuery) *view.List {
	list := &view.List{Query: q, Carriers: e.noCarriers()}
	if !slices.ContainsFunc([]string{view.Pending, view.InDoubt, planning.Rejected}, q.Wants) {
		return list
	}
	var tasks []liveTask
	tenant := e.tenants.Of(q.Tenant)
	unseen := tenant.Tasks
	for task := range e.allTasks() {
		if unseen == 0 {
			break
		}
		if task.tenantSlot != tenant.Slot {
			continue
		}
		task.joinCarriers(&list.Carriers)
		if unseen--; wantsRunning(q, task) {
			tasks = append(tasks, task)
		}
	}
	slices.SortFunc(tasks, func(a, b liveTask) int { return a.listPlace().Compare(b.listPlace()) })
	page := view.Filling{Limit: q.Limit}
	for _, task := range slices.Backward(tasks) {
		if page.Add(view.Listed{Place: task.listPlace(), Encoded: task.encoded()}); page.Overflows {
			break
		}
	}
	list.Found = page.Found
	return list
}

func wantsRunning(q view.ListQuery, task liveTask) bool {
	switch {
	case q.Subject != "" && task.subject() != q.Subject, task.listPlace().Compare(q.Below) >= 0, task.isUndated():
		return false
	case len(q.States) == 0:
		return true
	case task.inDoubt():
		return q.Wants(view.InDoubt)
	}
	return q.Wants(view.Pending)
}
