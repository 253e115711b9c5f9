package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A tenant's parked tasks move with it, and their calls keep their ids. The pages copy its
// queue from front to back, while the source goes on resuming tasks. Each page says how far
// it has got with that, so the destination knows which of its copies are out of date.
//
// Only one cell ever sends each call. The source resumes nothing once the tenant is frozen,
// which is before the last page, and gives up its queue as it hands over. The destination
// resumes nothing until it has the receipt for that very move.

// addParked adds to a page the tasks after its ParkedAfter, for as long as it has room.
func (v *View) addParked(page *wire.Page) {
	page.ParkedThrough = max(page.ParkedAfter, page.ParkedLive)
	for bytes := 0; page.ParkedThrough < page.ParkedTail && len(page.Parked) < maxPageRecords && bytes < maxPageBytes; page.ParkedThrough++ {
		encoded := v.get(parkedKey(page.Move.Tenant, page.ParkedThrough))
		task := v.decode(encoded)
		if v.Err() != nil {
			return
		}
		page.Parked, bytes = append(page.Parked, encoded), bytes+len(encoded)+v.fillerOf(page).addValues(task, noSlot)
	}
}

// parkedCopied is the place in the source's queue up to which the move has copied it.
// That counts only if the copy is resumed from the same incarnation of the source.
func (e *Engine) parkedCopied(move *wire.Move, resumed bool) uint64 {
	if queue := e.queueOf(move.Tenant); resumed && queue.GetArriving() == move.Version {
		return queue.GetCopied()
	}
	return 0
}

// decodeParked reports false unless this cell could resume each of the page's tasks.
func (e *Engine) decodeParked(page *wire.Page) (tasks []*wire.Task, ok bool) {
	isOut := func(call *wire.Call) bool { return call.Stage == wire.Call_BOUND || call.Binding != nil }
	for _, encoded := range page.Parked {
		task := &wire.Task{}
		if task.UnmarshalVT(encoded) != nil || task.Tenant != page.Move.Tenant || !task.Parked || task.EndedMs != 0 || task.Result != "" ||
			task.HoldsClaims || !e.canResume(task) || !NamesItsCalls(task) || !carriesItsFirst(task) || len(task.Reads) != len(task.ReadMarks) ||
			slices.ContainsFunc(task.Calls, isOut) || e.state.Settings.GetTotal() && !page.Again {
			return nil, false
		}
		if !e.isPastFailing(task) {
			return nil, false
		}
		tasks = append(tasks, task)
	}
	return tasks, page.Again || page.ParkedThrough == max(page.ParkedAfter, page.ParkedLive)+uint64(len(tasks))
}

// isPastFailing is what every parked task is. It takes one that has this build's calls.
func (e *Engine) isPastFailing(task *wire.Task) bool {
	for i, call := range task.Calls {
		if call.Stage == wire.Call_ANSWERED && !e.calls[i].Harmless {
			return true
		}
	}
	return task.Committed
}

func (e *Engine) adoptParked(tenant *wire.Tenancy, page *wire.Page, tasks []*wire.Task, resumed bool) {
	queue := e.openQueue(page.Move.Tenant)
	if !resumed || queue.Arriving != page.Move.Version {
		queue.Arriving, queue.Copied, queue.Live = page.Move.Version, 0, queue.Tail
	}
	for i, task := range tasks {
		if page.Again && owedAtMS(task) <= e.expiredMS() {
			e.forgetCopy(tenant, task, programOf(e.rules, task)) // Its cell had not got round to that.
		} else if page.Again || page.ParkedThrough-uint64(len(tasks)-i) >= queue.Copied {
			task.Inherited, task.Copied = true, false
			program := programOf(e.rules, task)
			e.markBrought(page, task, program)
			e.push(queue, task, program.Plan())
		}
	}
	if page.Again {
		return // The replay that follows finds the calls that this cell's lost history has sent.
	}
	queue.Copied = max(queue.Copied, page.ParkedThrough)
	// The source still has the last so many of the tasks that were copied.
	queue.Live = queue.Tail - min(queue.Copied-page.ParkedLive, queue.Tail-queue.Live)
}

// inheritParked follows the receipt of a hand-over.
func (e *Engine) inheritParked(home *wire.Home) {
	if queue := e.queueOf(home.Tenant); queue.GetArriving() == home.Version {
		queue.Arriving = 0
	}
}

// dateParked precedes a hand-over, when the cell knows that its live tasks are still owed.
// One that has been restored since their tenant left does not.
func (e *Engine) dateParked(tenant string) {
	if queue := e.queueOf(tenant); queue != nil && queue.Head == queue.Live {
		queue.LeftMs = e.state.NowMs
	}
}

// leaveParked follows a tenant's departure.
func (e *Engine) leaveParked(tenant string) {
	if queue := e.queueOf(tenant); owed(queue) > 0 {
		giveUp(queue)
	}
}

func giveUp(queue *wire.ParkedQueue) { queue.Arriving, queue.Live = 0, queue.Tail }

// leaveBehind disposes of a parked task that another cell has finished, or will. It is kept as
// a record that has no end: for the trail, for late proof about the calls that it has made, and in
// case that other cell loses it.
func (e *Engine) leaveBehind(task *wire.Task, program Program) {
	task.Copied = true
	e.file(task, program.Plan())
}

// owedAtMS is when a task that was left behind was last known to be owed. Its retention begins then.
// If it began later, the copy could outlive the true record and the logs, and its call be made again.
func owedAtMS(task *wire.Task) int64 { return max(task.AdmittedMs, task.LeftMs) }
