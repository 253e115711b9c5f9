package events

import (
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/wire"
)

// A page has tasks only once its events have reached the end of the log, and a destination never takes an event back.
// So a cell has had the event of every record that it holds, whatever became of the move that brought it.

// BlankPage begins the page that follows a slot, which counts only if it is of this cell's log.
func (l *Log) BlankPage(tenant string, after *wire.LogSlot) *wire.EventPage {
	s := l.Standing(tenant)
	return &wire.EventPage{Log: s.Log, After: slotIn(s.Log, after), Gone: s.gone.sorted()}
}

func slotIn(log uint64, at *wire.LogSlot) uint64 {
	if at.GetLog() != log {
		return 0
	}
	return at.GetSlot()
}

// Fill adds the events to a BlankPage. The log must be of its moment.
func Fill(log *archive.Reader, tenant string, page *wire.EventPage) error {
	through, next, err := walk(log, tenant, page.Log, page.After, func(event *wire.TenantEvent) bool {
		page.List = append(page.List, event)
		return true
	})
	page.Through, page.More = through, next != nil
	return err
}

// Copied returns how far earlier pages have come in the log that this one is from.
func Copied(tenant *wire.Tenancy, page *wire.EventPage) uint64 {
	return slotIn(page.GetLog(), tenant.Feed.GetCopied())
}

// AreSound checks those of a page.
func AreSound(page *wire.Page) bool {
	isNameless := func(at *wire.LogSlot) bool { return at.GetLog() == own }
	return !slices.ContainsFunc(page.Events.GetGone(), isNameless) && !slices.ContainsFunc(page.Events.GetList(), func(event *wire.TenantEvent) bool {
		return isNameless(event.Origin) || event.Incident != nil && incidents.TenantOf(event.Incident) != page.Move.Tenant
	})
}

// Adopt appends the events that this cell has not had, from a page that leaves no gap. It does not store
// the oldest if they are dated by expiredMS, or a tenant that kept moving would keep them too long.
func (l *Log) Adopt(tenant *wire.Tenancy, page *wire.EventPage, expiredMS int64) {
	feed, name, expired := feedOf(tenant), l.name(), l.eras.ExpiredLodger
	isNew := func(at *wire.LogSlot) bool {
		run := lastRun(feed, at.Log)
		return at.Log != name && (run == nil || at.Slot > run.Through)
	}
	lose := func(at *wire.LogSlot) {
		others := slices.DeleteFunc(feed.Runs, func(run *wire.EventRun) bool { return run.Log == at.Log })
		feed.Runs = append(others, &wire.EventRun{Log: at.Log, Through: at.Slot})
	}
	for _, at := range page.GetGone() {
		if isNew(at) {
			lose(at)
		}
	}
	for _, event := range page.GetList() {
		switch at := event.Origin; {
		case !isNew(at):
		case event.AtMs <= expiredMS && lastRun(feed, at.Log).GetFirst() <= expired:
			lose(at)
		default:
			slot := l.lodge(tenant.Home.Tenant, wire.Marshal(event), event.AtMs)
			if run := lastRun(feed, at.Log); l.shelf.IsInOpenEra(run.GetFirst()) {
				run.Through = at.Slot
			} else {
				feed.Runs = append(feed.Runs, &wire.EventRun{Log: at.Log, Through: at.Slot, First: slot})
			}
		}
	}
	feed.Copied = &wire.LogSlot{Log: page.GetLog(), Slot: max(page.GetThrough(), Copied(tenant, page))}
	forgetRuns(feed, expired)
}

// forgetRuns keeps, of each log's that have begun to expire, only the last.
func forgetRuns(feed *wire.Feed, expired uint64) {
	last := map[uint64]*wire.EventRun{}
	for _, run := range feed.Runs {
		if run.First <= expired {
			last[run.Log] = run
		}
	}
	feed.Runs = slices.DeleteFunc(feed.Runs, func(run *wire.EventRun) bool { return run.First <= expired && run != last[run.Log] })
}
