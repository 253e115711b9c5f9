// Package transfer makes the pages that copy a tenant to another cell, and takes them in.
package transfer

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/engine/ages"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/parking"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/engine/view"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// BlankPage begins the next page of a tenant's records for its destination, which a
// view of this same moment must Fill. It returns nil unless this cell is the source of
// a move of that tenant, or has had it before its present cell, which may have lost them.
func (cp *Copier) BlankPage(name string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) *wire.Page {
	tenant := cp.Homes.TenancyOrFounding(name)
	move, last := proto.CloneOf(tenant.Move), cp.Homes.Drained(name)
	queue, again := cp.Queues.OrEmpty(name), tenant.Home.From == cp.Cell || tenant.Stay > 0 && tenant.Home.Cell != cp.Cell
	if again {
		move, last = homes.MoveInto(tenant.Home, cp.Cell), queue.Head == queue.Tail
	}
	if move.GetFrom() != cp.Cell || after > cp.Table.Records.Last() {
		return nil
	}
	if !again && (cp.Now.IsFenced() || queue.BeforeFence > queue.Live) {
		return nil // Its queue may still have tasks that a replay has ended, whose records they would hide.
	}
	page := &wire.Page{
		Move: move, Version: cp.Now.Version(), After: after, SweptAfter: sweptAfter, Last: last, AsOf: cp.Now.Lineage().Index, Incarnation: cp.Now.Incarnation(),
		ForgottenMs: cp.Ages.ForgottenMS(name), PassedOverMs: cp.Ages.PassedOverMS(name), LostUntilMs: cp.Ages.LostUntilMS(name), NowMs: cp.Now.MS(), Shelter: cp.Ages.ShelterOf(name),
		KeptWindowMs: cp.Ages.KeptWindowMS(), OutlivedMs: cp.Ages.OutlivedMS(name), SecondSet: tenant.SecondSet, Retentions: cp.Ages.RetentionsFor(move),
		Events: cp.Events.BlankPage(name, eventsAfter),
	}
	if page.Again = again; again {
		page.Arrived, page.Stay, page.Received = tenant.Home.Arrived, tenant.Stay, tenant.Received
	} else {
		page.ParkedAfter, page.ParkedLive, page.ParkedTail = parkedAfter, queue.Live, queue.Tail
	}
	if page.Last {
		page.Incidents = cp.Incidents.Copy(func(incident *wire.Incident) bool { return incidents.TenantOf(incident) == name })
		page.NamedBy = cp.Ages.TextsThatNamed()
	}
	if homes.IsRest(name) {
		cp.beginRest(page)
	}
	return page
}

// beginRest adds the tenants that have something which no view shows, and the rest itself, by which
// the view knows such a page. The view keeps those that follow the rest.
func (cp *Copier) beginRest(page *wire.Page) {
	page.Residents = append(cp.Host.Busy(), page.Move.Tenant)
	for _, queue := range cp.Queues.All() {
		page.Residents = append(page.Residents, queue.Tenant)
	}
	for _, incident := range cp.Incidents.All() {
		page.Residents = append(page.Residents, incidents.TenantOf(incident))
	}
	if page.Last {
		for _, home := range cp.Homes.Strays(page.Move.Tenant) {
			page.Strays = append(page.Strays, proto.CloneOf(home))
		}
	}
}

// TakeOrphans is for the start of a replay. It takes each tenant that the cell awaits, and that only
// retired cells could give again, as it would from a cell that had lost everything.
func (cp *Copier) TakeOrphans(retired []string) {
	isThere := func(left *wire.Departure) bool { return left.Cell != cp.Cell && !slices.Contains(retired, left.Cell) }
	for _, tenant := range slices.Clone(cp.Homes.All()) {
		home := tenant.Awaited
		if home == nil || !slices.Contains(retired, home.From) || slices.ContainsFunc(home.Departures, isThere) {
			continue
		}
		tenant.CopiedFrom = ""
		blank := &wire.Page{Move: homes.MoveInto(home, home.From), Version: cp.Now.Version(), NowMs: cp.Now.MS(), SweptThrough: []byte(view.SweepEnd), Again: true, Last: true}
		if cp.CopyPage(blank) == TakenPage {
			cp.Homes.Learn(home)
			tenant.Orphaned = true
		}
	}
}

// maxLeadMS is how far a move's destination may be ahead of its source.
const maxLeadMS = 10_000

// TooFarAhead reports whether a tenant must not move between cells with those times. A record keeps the
// time that its own cell gave it, so a destination that is ahead ages every record by its lead. One that is
// behind only keeps them for longer. The time that a page takes to get there counts as lead.
func TooFarAhead(destinationMS, sourceMS int64) bool { return destinationMS-maxLeadMS > sourceMS }

// wouldForgetEarly reports whether a task's date is still to come and beyond this cell's retention, as its own cell
// may let dates lie far ahead. Once it had expired, every new request of its tenant would be too old until that date.
func (cp *Copier) wouldForgetEarly(tasks []*wire.Task) bool {
	leadMS := max(cp.Ages.RetentionMS(), cp.Now.Settings().GetAheadMs()+celltime.MaxStepMS) // Clocks that lead let that much in here too.
	return slices.ContainsFunc(tasks, func(task *wire.Task) bool {
		return ondisk.DateMS(cp.Now.Settings(), task, cp.Host.PlanOf(task)) > max(cp.Now.MS(), task.AdmittedMs+leadMS)
	})
}

// CopiedFrom reports whether a tenant's cursors count that cell's slots and entries. A
// cell that was restored uses the same numbers again, for other records.
func CopiedFrom(tenant *wire.Tenancy, cell string, incarnation uint64) bool {
	return tenant.CopiedFrom == cell && tenant.CopiedIncarnation == incarnation
}

// copyPage takes a page that leaves no gap after those before it. A final record
// is true wherever it is kept, so nothing is taken back if the move is undone, and
// the next attempt goes on from there.
func (cp *Copier) CopyPage(page *wire.Page) Verdict {
	move := page.GetMove()
	tenant := cp.Homes.TenancyOrFounding(move.GetTenant())
	copied, asOf := tenant.CopiedThrough, tenant.CopiedAsOf
	resumed := CopiedFrom(tenant, move.GetFrom(), page.GetIncarnation())
	if !resumed {
		copied, asOf = 0, 0
	}
	if move.GetTo() != cp.Cell || move.From == cp.Cell || tenant.Home.Cell == cp.Cell ||
		move.Version <= tenant.Home.Version || move.Version < tenant.Move.GetVersion() || page.After > copied ||
		TooFarAhead(cp.Now.MS(), page.NowMs) {
		return OutOfStepPage
	}
	if !page.Again && cp.Homes.TurnsAway(move.Tenant) {
		return OutOfStepPage
	}
	if !cp.Now.Version().Covers(page.Version) || len(page.Residents) > 0 {
		return MalformedPage
	}
	swept := sweptBefore(tenant, page, copied)
	parkedThrough, eventsThrough := cp.parkedCopied(move, resumed), events.Copied(tenant, page.Events)
	if string(page.SweptAfter) > string(swept) || page.ParkedAfter > parkedThrough || page.Events.GetAfter() > eventsThrough ||
		page.Again != (move.Version <= tenant.Awaited.GetVersion()) {
		return OutOfStepPage
	}
	if page.Again && !cp.Host.Replaying() {
		cp.Host.Fence(tenant.Awaited)
		return OutOfStepPage
	}
	if page.AsOf < asOf {
		// It was delayed, and its values may be older than those that this cell has.
		if page.Through > copied || string(page.SweptThrough) > string(swept) || page.ParkedThrough > parkedThrough ||
			page.Events.GetThrough() > eventsThrough || page.Last && tenant.Move.GetStage() != wire.Move_COPIED {
			return OutOfStepPage
		}
		return TakenPage
	}
	if !cp.Homes.TakeStrays(page.Strays) {
		return OutOfStepPage
	}
	cp.Ages.NoteWindow(page.KeptWindowMs)
	cp.Ages.TakeShelter(tenant, page.Shelter)
	secondSet := cp.setToCopyTo(tenant, swept)
	outdated := page.Again && page.Stay < tenant.Stay
	if outdated {
		page, secondSet = emptied(page), tenant.SecondSet
	}
	records, plans, ok := cp.decodePage(page)
	parked, resumable := cp.decodeParked(page)
	if !ok || !resumable || page.Unplanned != "" || !incidents.AreSound(page) || !events.AreSound(page) ||
		cp.wouldForgetEarly(records) || cp.wouldForgetEarly(parked) || !outdated && !cp.adoptValues(page, secondSet) {
		return MalformedPage
	}
	for _, promised := range page.Retentions {
		cp.Ages.Honour(promised)
	}
	for _, text := range page.NamedBy {
		cp.Ages.AdoptFormerlyAgreed(text)
	}
	cp.Events.Adopt(tenant, page.Events, cp.Ages.ExpiredMS())
	for i, record := range records {
		cp.adopt(tenant, page, record, plans[i])
	}
	cp.adoptParked(tenant, page, parked, resumed)
	for _, incident := range page.Incidents {
		if page.Again && incident.Stray { // It came to the source after the tenant had left.
			cp.Events.TellIncident(incident)
		}
		if cp.Incidents.Adopt(incident) {
			cp.Host.Amend(incident)
		}
	}

	tenant.CopiedFrom, tenant.CopiedThrough, tenant.CopiedAsOf = move.From, max(copied, page.Through), page.AsOf
	tenant.CopiedIncarnation, tenant.CopiesToSecondSet = page.Incarnation, secondSet
	tenant.SweptThrough = []byte(max(string(swept), string(page.SweptThrough)))
	tenant.ForgottenMs = max(tenant.ForgottenMs, page.ForgottenMs)
	tenant.PassedOverMs = max(tenant.PassedOverMs, page.PassedOverMs)
	cp.Ages.TakeLostTime(tenant, page)
	if page.Last {
		tenant.Move = homes.AtStage(move, wire.Move_COPIED)
	} else if !resumed || !homes.SameMove(tenant.Move, move) {
		tenant.Move = homes.AtStage(move, wire.Move_COPYING)
	}
	cp.Homes.Keep(tenant)
	return TakenPage
}

func (cp *Copier) decodePage(page *wire.Page) (records []*wire.Task, plans []*planning.Plan, ok bool) {
	for _, encoded := range page.Records {
		record := &wire.Task{}
		if record.UnmarshalVT(encoded) != nil || record.Tenant != page.Move.Tenant ||
			record.EndedMs == 0 || record.Parked || !ondisk.NamesItsCalls(record) || !ondisk.CarriesItsFirst(record) {
			return nil, nil, false
		}
		records, plans = append(records, record), append(plans, cp.Host.PlanOf(record))
	}
	return records, plans, true
}

// adopt stores another cell's record, unless this cell has it already.
func (cp *Copier) adopt(tenant *wire.Tenancy, page *wire.Page, record *wire.Task, plan *planning.Plan) {
	if ondisk.KeptFromMS(record) <= cp.Ages.ExpiredMS() {
		// An expired record is not stored. Otherwise a tenant that kept moving would keep its
		// records for ever.
		cp.forgetCopy(tenant, record, plan)
		return
	}
	caughtUp := cp.markBrought(page, record, plan)
	if caughtUp || cp.hasEarlierCopy(record) || cp.isKeptLonger(record) {
		if page.Again && record.Copied && !ondisk.IsTaskless(record) {
			// It did not end in the source, so it may have ended here in the lost time, and left in an unfinished move.
			tenant.Home = homes.WithForgottenMove(tenant.Home, record.Moves+1)
		}
		record.Copied = true
		cp.Host.File(record, plan)
	}
}

// forgetCopy does for an expired record of another cell what expire does for one that is stored.
func (cp *Copier) forgetCopy(tenant *wire.Tenancy, record *wire.Task, plan *planning.Plan) {
	tenant.ForgottenMs = max(tenant.ForgottenMs, ondisk.DateMS(cp.Now.Settings(), record, plan))
}

// isKeptLonger reports whether another cell's record outlasts whatever has its id here. That id may
// have expired in the other cell, and been used again.
func (cp *Copier) isKeptLonger(record *wire.Task) bool {
	at := cp.Host.Stored(record.Tenant, record.Id)
	if at.Encoded == nil {
		return true
	}
	held := cp.decode(at.Encoded)
	switch heldBars, bars := ondisk.BarsOf(held), ondisk.BarsOf(record); {
	case heldBars > 0 && bars != heldBars: // Whatever has come under the id since has taken their place, however far ahead they were renewed.
		return bars == 0 || bars > heldBars || ondisk.KeptFromMS(record) > ondisk.KeptFromMS(held)
	case heldBars == 0 && bars > 0: // They are the earlier, unless they were first made after that.
		return record.EndedMs > ondisk.KeptFromMS(held)
	}
	return ondisk.KeptFromMS(record) > ondisk.KeptFromMS(held)
}

// A Copier makes the pages of a move, and takes them in.
type Copier struct {
	Cell      string
	Now       present.Cell
	Table     *table.Table
	Histories *shelf.Shelf
	Dockets   docket.Store
	Subjects  *subjects.Store
	Homes     *homes.Homes
	Incidents *incidents.Ledger
	Ages      *ages.Ages
	Queues    *parking.Queues
	Events    *events.Log
	Host      Host
}

// Host is all that a Copier needs of the tasks and their rules. No order passes through it.
type Host interface {
	PlanOf(*wire.Task) *planning.Plan
	// Stored returns what has that id, unless a task in flight has it.
	Stored(tenant, id string) ondisk.Stored
	File(record *wire.Task, plan *planning.Plan)
	CanResume(parked *wire.Task) bool
	IsPastFailing(parked *wire.Task) bool
	Amend(*wire.Incident)
	// Busy has the tenant of each task in flight.
	Busy() []string
	Replaying() bool
	Fence(*wire.Home)
}

// A Verdict says what became of a page.
type Verdict uint8

// A page that is not taken has come at the wrong time, or is one that this cell can't use.
const (
	TakenPage Verdict = iota
	OutOfStepPage
	MalformedPage
)

func (cp *Copier) decode(encoded []byte) *wire.Task {
	record, err := ondisk.Decode(encoded)
	if err != nil {
		cp.Table.Fail(err)
	}
	return record
}
