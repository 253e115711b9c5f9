package transfer

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// parkedCopied is the place in the source's queue up to which the move has copied it.
// That counts only if the copy is resumed from the same incarnation of the source.
func (cp *Copier) parkedCopied(move *wire.Move, resumed bool) uint64 {
	if queue := cp.Queues.Of(move.Tenant); resumed && queue.GetArriving() == move.Version {
		return queue.GetCopied()
	}
	return 0
}

// decodeParked reports false unless this cell could resume each of the page's tasks.
func (cp *Copier) decodeParked(page *wire.Page) (tasks []*wire.Task, ok bool) {
	isOut := func(call *wire.Call) bool { return call.Stage == wire.Call_BOUND || call.Binding != nil }
	for _, encoded := range page.Parked {
		task := &wire.Task{}
		if task.UnmarshalVT(encoded) != nil || task.Tenant != page.Move.Tenant || !task.Parked || task.EndedMs != 0 || task.Result != "" ||
			task.HoldsClaims || !cp.Host.CanResume(task) || !ondisk.NamesItsCalls(task) || !ondisk.CarriesItsFirst(task) || len(task.Reads) != len(task.ReadMarks) ||
			slices.ContainsFunc(task.Calls, isOut) || cp.Now.Settings().GetTotal() && !page.Again && !cp.Host.PlanOf(task).Fact {
			return nil, false
		}
		if !cp.Host.IsPastFailing(task) {
			return nil, false
		}
		tasks = append(tasks, task)
	}
	return tasks, page.Again || page.ParkedThrough == max(page.ParkedAfter, page.ParkedLive)+uint64(len(tasks))
}

func (cp *Copier) adoptParked(tenant *wire.Tenancy, page *wire.Page, tasks []*wire.Task, resumed bool) {
	queue := cp.Queues.Open(page.Move.Tenant)
	if !resumed || queue.Arriving != page.Move.Version {
		queue.Arriving, queue.Copied, queue.Live = page.Move.Version, 0, queue.Tail
	}
	for i, task := range tasks {
		if page.Again && ondisk.OwedAtMS(task) <= cp.Ages.ExpiredMS() {
			cp.forgetCopy(tenant, task, cp.Host.PlanOf(task)) // Its cell had not got round to that.
		} else if page.Again || page.ParkedThrough-uint64(len(tasks)-i) >= queue.Copied {
			task.Inherited, task.Copied = true, false
			plan := cp.Host.PlanOf(task)
			cp.markBrought(page, task, plan)
			cp.Queues.Push(queue, task, plan)
		}
	}
	if page.Again {
		return // The replay that follows finds the calls that this cell's lost history has sent.
	}
	queue.Copied = max(queue.Copied, page.ParkedThrough)
	// The source still has the last so many of the tasks that were copied.
	queue.Live = queue.Tail - min(queue.Copied-page.ParkedLive, queue.Tail-queue.Live)
}

// hasEarlierCopy reports whether this cell has that very record as it was before it was refiled, or
// only the cancellation that overtook it.
func (cp *Copier) hasEarlierCopy(record *wire.Task) bool {
	if ondisk.AdditionsTo(record) == 0 {
		return false
	}
	at := cp.Host.Stored(record.Tenant, record.Id)
	if at.Class == ondisk.ClassOvertaking {
		overtaking := cp.decode(at.Encoded).Cancellation
		return overtaking != nil && !ondisk.IsOvertaking(record) && overtaking.EqualVT(record.Cancellation)
	}
	held, err := ondisk.Decode(at.Record())
	return err == nil && held.EndedMs == record.EndedMs && ondisk.AdditionsTo(held) < ondisk.AdditionsTo(record)
}
