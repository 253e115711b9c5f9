package engine

import (
	"cmp"

	"larchfield.example/unidose/internal/core/expiry"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// expiriesPerTick bounds the cohorts, or the events, that expire at once. Each tick makes at most one cohort.
const expiriesPerTick = 64

// cohortTable lends the table to package expiry.
type cohortTable struct{ *table }

func (t cohortTable) Get(key string) []byte        { return t.get(key) }
func (t cohortTable) Set(key string, value []byte) { t.set(key, value) }

// awaitExpiry follows the filing of a record.
func (e *Engine) awaitExpiry(slot uint64, record *wire.Task, plan *Plan) {
	summary := expiryOf(e.cell, e.state.Settings, slot, record, plan)
	if e.hasLibrary(1) {
		summary.Unexported = unexportedOf(record)
	}
	if datedHere := isTaskless(record) && summary.Foreign == ""; datedHere && e.hasLibrary(2) {
		summary.CancelledDateMS, summary.DateMS = summary.DateMS, 0
	}
	e.cohorts.Add(summary)
}

// expiryOf sums up a record that is filed in that slot of the named cell.
func expiryOf(cell string, settings *wire.Settings, slot uint64, record *wire.Task, plan *Plan) expiry.Record {
	summary := expiry.Record{
		Slot: slot, EndedMS: record.EndedMs, DateMS: dateMS(settings, record, plan), Keys: heardKeys(record),
		KeptFromMS: cmp.Or(keptFromMS(record), owedAtMS(record)), // See leaveBehind for one that has no end.
	}
	if record.Cell != cell {
		summary.Foreign = record.Tenant
	}
	return summary
}

// dateMS is the date of a record's request, rounded up. If that is unknown, it is the latest that could have been admitted.
func dateMS(settings *wire.Settings, record *wire.Task, plan *Plan) int64 {
	if isTaskless(record) || plan.Unknown {
		return record.AdmittedMs + settings.GetAheadMs()
	}
	return (plan.DatedNS + nsPerMS - 1) / nsPerMS
}

// expire forgets the records that are past their retention, and the entries of histories that are as old. It reads neither.
func (e *Engine) expire() {
	if !e.isExpiring() {
		return
	}
	throughMS := e.expiredMS()
	for range expiriesPerTick {
		cohort, err := e.cohorts.Take(e.table.records.Expired(), throughMS)
		if err != nil {
			e.table.fail(err)
		}
		if cohort == nil {
			break
		}
		e.forget(cohort)
	}
	e.expireEntries(throughMS)
}

// forget raises the dates up to which a request is too old, so that none of the cohort's can be admitted again.
func (e *Engine) forget(cohort *wire.Cohort) {
	state := e.state
	state.Unexported = expiry.JoinUnexported(state.Unexported, cohort.Unexported, cohort.LastSlot-e.table.records.Expired())
	e.table.records.Expire(cohort.LastSlot)
	state.GoneMs, state.ForgottenMs = max(state.GoneMs, cohort.EndedMs), max(state.ForgottenMs, cohort.DateMs)
	state.ForgottenCancelledMs = max(state.ForgottenCancelledMs, cohort.CancelledDateMs)
	for _, date := range cohort.Foreign {
		forgottenMS := &state.ForgottenMs
		if tenant := e.tenancy(date.Tenant); tenant != nil {
			forgottenMS = &tenant.ForgottenMs // Another cell's date gets no other tenant refused.
		}
		*forgottenMS = max(*forgottenMS, date.DateMs)
	}
}

// keepCancellationsPast follows a step. Whatever date the cell gave those that it has forgotten, none came later than now.
func (e *Engine) keepCancellationsPast() {
	_, latestMS := e.clock().Range(e.state.NowMs)
	e.state.ForgottenCancelledMs = min(e.state.ForgottenCancelledMs, latestMS)
}

// expireEntries spares those that a task may still read. One that can't fail may be of any age.
func (e *Engine) expireEntries(throughMS int64) {
	if !e.histories.CanExpire(throughMS) {
		return
	}
	var needs []shelf.Need
	for task := range e.allTasks() {
		sinceMS := task.windowStartMS(e.keptWindowMS())
		if !task.HoldsClaims || sinceMS >= throughMS {
			continue
		}
		for i := range task.claims() {
			if claim := task.plannedClaim(i); claim.History {
				whole := shelf.Selection{Key: historyKey(task.tenantName(), claim), SinceMS: sinceMS}
				needs = append(needs, shelf.Need{Selection: whole, Position: cmp.Or(task.Position, anyPosition)})
			}
		}
	}
	e.histories.Expire(throughMS, needs, eraMS(e.state.Settings))
}
