package view

import (
	"math"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// A page brings the values that its records claim. But to bring a history with each of its records would
// cost the square of its length. So a record leaves that to its subject's newest, if that one is still to come.

// A cell that has handed a tenant over may have to give it again, to a destination that was
// restored (see lostmove.go). The replay then runs that cell's lost tasks once more, so what it
// is given must lack their changes. But a move back may have begun to bring those here.
//
//   - A tenant's plain values are in one of two sets of keys. A move writes to the other
//     set, which takes over only with the receipt. So those that were handed over stay as they were.
//   - The record of a lost task that claims a plain value is withheld, so that it is replayed.
//   - Any other record is true, and is given. A lost task's entries go only with its record, and
//     at its position, so that a task which is replayed before it overlooks them.

// These keep a scan's turn short, and also the entry that copies what it found.
const (
	maxPageRecords = 512
	maxPageBytes   = 256 << 10
)

// Fill adds the events and the records to a BlankPage and returns it. A nil page stays nil.
func (v *View) Fill(page *wire.Page) *wire.Page {
	if page == nil {
		return nil
	}
	if err := events.Fill(v.Entries, page.Move.Tenant, page.Events); err != nil {
		v.Table.Fail(err)
	}
	page.ParkedThrough = max(page.ParkedAfter, page.ParkedLive) // Even an empty queue begins after all that the cell has ever parked.
	if isOfARest := len(page.Residents) > 0; isOfARest {
		v.fillRest(page)
		return page
	}
	page.Through = page.After
	if !page.Events.More {
		v.addRecords(page)
		v.addParked(page)
	}
	v.sweep(page, maxPageBytes)
	if page.Last = page.Last && !page.Events.More && page.Through == v.Records.Last() && string(page.SweptThrough) == SweepEnd && page.ParkedThrough >= page.ParkedTail; !page.Last {
		page.Incidents = nil
	}
	return page
}

// A filler adds a tenant's records to one page.
type filler struct {
	*View
	page *wire.Page
	// newest is by subject.
	newest map[string]newestRecord
}

type newestRecord struct {
	slot   uint64
	claims []planning.Claim
}

func (v *View) fillerOf(page *wire.Page) filler { return filler{v, page, map[string]newestRecord{}} }

// addRecords reads no other tenant's.
func (v *View) addRecords(page *wire.Page) {
	f, read, bytes := v.fillerOf(page), 0, 0
	for item := range v.Records.InGroup(page.Move.Tenant, page.After) {
		if read++; read > maxPageRecords || bytes >= maxPageBytes {
			return
		}
		page.Through = item.Slot
		bytes += f.add(item)
	}
	page.Through = v.Records.Last()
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

func (f filler) planOf(task *wire.Task) *planning.Plan {
	if ondisk.IsTaskless(task) {
		return &planning.Plan{Claims: docket.ClaimsOf(task.NameEntry)}
	}
	return f.Planner(task)
}

func (f filler) addClaimed(plan *planning.Plan, slot uint64) (bytes int) {
	for _, claim := range plan.Claims {
		if !claim.History || !f.comesLater(plan.Subject, slot, claim) {
			bytes += f.addValue(f.page, claim)
		}
	}
	return bytes
}

// comesLater reports whether a record in a later slot will bring the history.
func (f filler) comesLater(subject string, slot uint64, history planning.Claim) bool {
	if f.page.Again || subject == "" { // A page that is given again may withhold that record.
		return false
	}
	newest, known := f.newest[subject]
	if !known {
		newest = f.findNewest(subject)
		f.newest[subject] = newest
	}
	return newest.slot > slot && slices.ContainsFunc(newest.claims, func(claim planning.Claim) bool {
		claim.Tag = history.Tag // It brings the entries of every tag.
		return claim == history
	})
}

func (f filler) findNewest(subject string) newestRecord {
	for _, item := range f.Records.Ranked(archive.Query{Group: f.page.Move.Tenant, Subject: subject, Limit: 1}) {
		if record := f.decode(item.Value); !record.Parked {
			return newestRecord{item.Slot, f.planOf(record).Claims}
		}
	}
	return newestRecord{}
}

// isAfterHandOver reports whether the page is given again, and a task with that count of moves
// ran after it was first given.
func IsAfterHandOver(page *wire.Page, moves uint64) bool {
	return page.Arrived > 0 && moves >= page.Arrived
}

// isLost reports whether the page's destination ran the task, and has forgotten it.
func isLost(page *wire.Page, record *wire.Task) bool {
	return record.Cell == page.Move.To && IsAfterHandOver(page, record.Moves)
}

// withholds reports whether the values that the page gives again lack the record's changes.
func withholds(page *wire.Page, record *wire.Task) bool {
	return page.Again && record.BroughtBy > page.Received
}

// historyFor returns the entries that the page is to have.
func (v *View) historyFor(page *wire.Page, claim planning.Claim) (history []byte) {
	if !page.Again {
		return v.historyToMove(page, claim)
	}
	for _, entry := range ondisk.EntriesOf(v.historySince(page, claim, ondisk.AnyTime), v.Table.Fail) {
		if IsAfterHandOver(page, entry.Moves) {
			encoded := v.Record(page.Move.Tenant, entry.ID)
			if encoded == nil {
				continue
			}
			record := v.decode(encoded)
			if !IsAfterHandOver(page, record.Moves) || withholds(page, record) {
				continue
			}
			if entry.Position = 0; isLost(page, record) {
				entry.Position = record.Position
			}
		}
		history = shelf.Append(history, entry)
	}
	return history
}

// maxKeptHistoryBytes leaves a page room for its other values.
const maxKeptHistoryBytes = 2 << 20

// historyToMove has the entries that no longer count too, since a wider window would count them again.
// They are left out only where they would keep the tenant from moving at all.
func (v *View) historyToMove(page *wire.Page, claim planning.Claim) []byte {
	if kept := v.historySince(page, claim, min(v.ExpiredMS, page.OutlivedMs)); len(kept) <= maxKeptHistoryBytes {
		return kept
	}
	return v.historySince(page, claim, page.OutlivedMs)
}

func (v *View) historySince(page *wire.Page, claim planning.Claim, sinceMS int64) []byte {
	return v.Histories.Read(shelf.Selection{Key: ondisk.HistoryKey(page.Move.Tenant, claim), SinceMS: sinceMS}, ondisk.AnyPosition)
}

// addParked adds to a page the tasks after its ParkedAfter, for as long as it has room.
func (v *View) addParked(page *wire.Page) {
	for bytes := 0; page.ParkedThrough < page.ParkedTail && len(page.Parked) < maxPageRecords && bytes < maxPageBytes; page.ParkedThrough++ {
		encoded := v.Table.Get(ondisk.ParkedKey(page.Move.Tenant, page.ParkedThrough))
		task := v.decode(encoded)
		if v.Err() != nil {
			return
		}
		page.Parked, bytes = append(page.Parked, encoded), bytes+len(encoded)+v.fillerOf(page).addValues(task, noSlot)
	}
}

// SweepEnd is beyond every key, since a key begins with the name of its state.
const SweepEnd = "\xff"

const maxSweptValues = 1024

// sweep adds to a page the plain values after its SweptAfter, for as long as it has room.
func (v *View) sweep(page *wire.Page, room int) {
	if page.Expired = v.Records.Expired(); page.After < v.Records.Expired() {
		page.SweptAfter = nil
	}
	prefix := ondisk.ValuesPrefix(page.Move.Tenant, page.SecondSet)
	keys := v.Table.Indexed().Keys(prefix+string(page.SweptAfter), prefix+SweepEnd, maxSweptValues+1)
	page.SweptThrough = page.SweptAfter
	for i, key := range keys {
		if i == maxSweptValues || room <= 0 {
			return
		}
		page.SweptThrough = []byte(key[len(prefix):])
		state, name, _ := strings.Cut(key[len(prefix):], "/")
		room -= v.addValue(page, planning.Claim{State: state, Key: name})
	}
	page.SweptThrough = []byte(SweepEnd)
}

// addValue returns the bytes that it added to the page.
func (v *View) addValue(page *wire.Page, claim planning.Claim) int {
	if slices.ContainsFunc(page.Values, func(sent *wire.StoredValue) bool {
		return sent.State == claim.State && string(sent.Key) == claim.Key && sent.History == claim.History
	}) {
		return 0
	}
	var value []byte
	if claim.History {
		value = v.historyFor(page, claim)
	} else {
		value = v.Table.Get(string(ondisk.AppendStateKey(nil, page.Move.Tenant, claim, page.SecondSet)))
	}
	page.Values = append(page.Values, &wire.StoredValue{State: claim.State, Key: []byte(claim.Key), History: claim.History, Value: value})
	return len(claim.Key) + len(value)
}
