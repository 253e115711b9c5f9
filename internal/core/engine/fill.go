package engine

import (
	"math"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// A page brings the values that its records claim. But to bring a history with each of its records would
// cost the square of its length. So a record leaves that to its subject's newest, if that one is still to come.

// A filler adds a tenant's records to one page.
type filler struct {
	*View
	page *wire.Page
	// newest is by subject.
	newest map[string]newestRecord
}

type newestRecord struct {
	slot   uint64
	claims []Claim
}

func (v *View) fillerOf(page *wire.Page) filler { return filler{v, page, map[string]newestRecord{}} }

// addRecords reads no other tenant's.
func (v *View) addRecords(page *wire.Page) {
	f, read, bytes := v.fillerOf(page), 0, 0
	for item := range v.records.InGroup(page.Move.Tenant, page.After) {
		if read++; read > maxPageRecords || bytes >= maxPageBytes {
			return
		}
		page.Through = item.Slot
		bytes += f.add(item)
	}
	page.Through = v.records.Last()
}

// add returns the bytes that it added to the page.
func (f filler) add(item archive.Item) (bytes int) {
	page, record, superseded := f.page, f.decode(item.Value), f.isSuperseded(item)
	switch {
	case withholds(page, record), record.Parked && (superseded || !page.Again):
		return 0
	case superseded:
		return f.addClaimed(f.planOf(record), item.Slot) // An earlier page may have left a history to it.
	case record.Parked:
		page.Parked = append(page.Parked, item.Value)
	default:
		page.Records = append(page.Records, item.Value)
	}
	return len(item.Value) + f.addValues(record, item.Slot)
}

// noSlot is that of a task that is still parked.
const noSlot = math.MaxUint64

// addValues is for a task that the page has. It returns the values' size.
func (f filler) addValues(task *wire.Task, slot uint64) (bytes int) {
	plan := f.planOf(task)
	if plan.Unknown && task.AdmittedMs > f.page.OutlivedMs {
		f.page.Unplanned = task.Id
	}
	return f.addClaimed(plan, slot)
}

func (f filler) planOf(task *wire.Task) *Plan {
	if isTaskless(task) {
		return &Plan{}
	}
	return programOf(f.rules, task).Plan()
}

func (f filler) addClaimed(plan *Plan, slot uint64) (bytes int) {
	for _, claim := range plan.Claims {
		if !claim.History || !f.comesLater(plan.Subject, slot, claim) {
			bytes += f.addValue(f.page, claim)
		}
	}
	return bytes
}

// comesLater reports whether a record in a later slot will bring the history.
func (f filler) comesLater(subject string, slot uint64, history Claim) bool {
	if f.page.Again || subject == "" { // A page that is given again may withhold that record.
		return false
	}
	newest, known := f.newest[subject]
	if !known {
		newest = f.findNewest(subject)
		f.newest[subject] = newest
	}
	return newest.slot > slot && slices.ContainsFunc(newest.claims, func(claim Claim) bool {
		claim.Tag = history.Tag // It brings the entries of every tag.
		return claim == history
	})
}

func (f filler) findNewest(subject string) newestRecord {
	for _, item := range f.records.Ranked(archive.Query{Group: f.page.Move.Tenant, Subject: subject, Limit: 1}) {
		if record := f.decode(item.Value); !record.Parked {
			return newestRecord{item.Slot, f.planOf(record).Claims}
		}
	}
	return newestRecord{}
}
