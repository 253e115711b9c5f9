package sim

import (
	"cmp"
	"errors"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	feed "larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// Each tenant's events have two followers, who take their cursors from replica to replica and from cell to cell.
// One keeps up, and one falls far behind. They use no chance and no time, so they change no run.

type follower struct {
	tenant string
	// It reads up to limit events at every period'th chance.
	period, limit, chances int
	cursor                 string
	// results is by a task's or an incident's id, and has all that it was told since it last began.
	results map[string][]string
	// goneMS is how far events could have expired by then, and caughtUpMS the cell's time when it last lacked nothing.
	goneMS, caughtUpMS int64
	caughtUpMoves      uint64
	// had has those same events by their names, and lastOf the number of each teller's last.
	had    map[string]bool
	lastOf map[teller]int
	// next is the number of the event that it must get next, or zero if it has not found where the kept ones begin.
	next int
}

// followEvents is for a replica that has just applied something.
func (w *world) followEvents(r *replicaNode) {
	for i := len(w.followers) / 2; i < w.setup.traffic.tenants; i++ {
		w.followers = append(w.followers, &follower{tenant: w.tenant(i), period: 7, limit: 100}, &follower{tenant: w.tenant(i), period: 101, limit: 2})
	}
	if r.tampered || r.engine().NowMS() == 0 || r.status().Applied < r.cell.applied { // A true read would wait for the log.
		return
	}
	w.watchEvents(r.engine())
	for _, f := range w.followers {
		isPlaced := w.setup.moving.moves > 0 || w.firstHome(f.tenant) == r.cell // With no placement, every cell would serve it.
		if f.chances++; f.chances%f.period == 0 && isPlaced && r.engine().Serves(f.tenant) == engine.Accepted {
			f.read(w, r.engine())
		}
	}
}

func (f *follower) read(w *world, e *engine.Engine) (caughtUp bool) {
	standing, goneMS := e.EventStanding(f.tenant), w.told.gone(e, f.tenant)
	undisturbed := !slices.ContainsFunc(w.cells, func(c *cell) bool { return c.forgetful })
	if f.cursor == "" {
		f.results, f.had, f.lastOf, f.next, f.goneMS = map[string][]string{}, map[string]bool{}, map[teller]int{}, 0, goneMS
	}
	page, err := feed.Read(e.ViewOfArchive().Entries, standing, feed.ParseCursor(f.tenant, f.cursor), f.limit, func(*wire.TenantEvent) bool { return true })
	if err != nil {
		// After a restore, a move may bring the tenant to old events that the follower could not have had.
		metOldOnes := !undisturbed && e.Moves(f.tenant) != f.caughtUpMoves
		if errors.Is(err, feed.ErrRestored) && undisturbed || errors.Is(err, feed.ErrExpired) && goneMS < f.caughtUpMS && !metOldOnes {
			w.fail("a follower of %s that had caught up at %d was wrongly told that %v: %+v, %+v", f.tenant, f.caughtUpMS, err, standing, feed.ParseCursor(f.tenant, f.cursor))
		}
		w.reached["follower told: "+err.Error()]++
		f.cursor = ""
		return false
	}
	for _, event := range page.Events {
		id := event.Id + event.Incident.GetId()
		f.results[id] = append(f.results[id], resultOfEvent(event))
		f.checkOrder(w, e, nameOfEvent(f.tenant, event), undisturbed)
	}
	if f.cursor = page.Next.Text(f.tenant); page.CaughtUp {
		if f.caughtUpMS, f.caughtUpMoves = e.NowMS(), e.Moves(f.tenant); undisturbed {
			f.checkNext(w, w.told.count[f.tenant]+1, "the end")
		}
	}
	return page.CaughtUp
}

// checkOrder wants each event once, in the order of their telling, and with no gap. A restore may bring
// repeats and the events of a lost history, so then only those of one teller are compared.
func (f *follower) checkOrder(w *world, e *engine.Engine, name string, undisturbed bool) {
	first := w.told.first[name]
	if first.by.cell != e.Cell() {
		w.reached["follower had an event that came with a move"]++
	}
	if undisturbed {
		f.checkNext(w, first.number, name)
		f.next++
	}
	if first.again {
		return
	}
	if !f.had[name] && first.number < f.lastOf[first.by] {
		w.fail("a follower had the event %s after a later one of cell %s", name, first.by.cell)
	}
	f.had[name], f.lastOf[first.by] = true, max(f.lastOf[first.by], first.number)
}

func (f *follower) checkNext(w *world, number int, name string) {
	if f.next = cmp.Or(f.next, number); number != f.next {
		w.fail("a follower of %s was to get event number %d, and got number %d, %s", f.tenant, f.next, number, name)
	}
}

// checkEvents wants each follower to have been told of every task and incident that its tenant's cell has.
func (w *world) checkEvents() {
	w.checkOrigins()
	for _, f := range w.followers {
		if w.err != nil {
			return
		}
		e := w.homeOf(f.tenant).furthest()
		w.watchEvents(e)
		for w.err == nil && !f.read(w, e) {
		}
		demand := func(id, result string, atMS int64) {
			if w.reached["event demanded"]++; !slices.Contains(f.results[id], result) && (atMS == 0 || atMS > f.goneMS) {
				w.fail("a follower of %s skipped the event of %s: it had %q, and not %q", f.tenant, id, f.results[id], result)
			}
		}
		view := e.ViewOfArchive()
		for item := range view.Records.InGroup(f.tenant, 0) {
			if latest, _ := view.Records.Latest(f.tenant, item.Name); latest.Slot == item.Slot && !ondisk.HoldsNoTask(item.Class&^ondisk.ClassCopied) {
				task := w.decodeRecord(item.Value)
				if task.Committed || task.succeeded() && task.Result != engine.Unexplained {
					task.Result = ""
				}
				demand(task.Id, task.Result, task.EventMs)
			}
		}
		for _, incident := range e.Incidents() {
			if incidents.TenantOf(incident) != f.tenant {
				continue
			}
			// The events must add up to the histories, though only a cell that has forgotten nothing knows all that was told.
			_, amendments := engine.Amendments(w.load.App.Rules, incident)
			switch wasAmended := slices.Contains(f.results[incident.Id], toldAmended); {
			case len(amendments) > 0:
				demand(incident.Id, toldAmended, incident.AtMs)
			case !wasAmended:
				demand(incident.Id, "", incident.AtMs)
			case incident.Taken && !slices.ContainsFunc(w.cells, func(c *cell) bool { return c.forgetful }):
				w.fail("a follower of %s was told of %s as an amendment, and its task has taken it too", f.tenant, incident.Id)
			}
		}
	}
}

// checkOrigins holds every cell to what makes any cursor safe, wherever a follower happened to be: no two events share an origin.
func (w *world) checkOrigins() {
	type origin struct{ log, slot uint64 }
	told := map[origin]string{}
	for _, c := range w.cells {
		e := c.furthest()
		for i := range w.setup.traffic.tenants {
			tenant := w.tenant(i)
			for page := (&wire.EventPage{More: true}); page.More; {
				page = &wire.EventPage{Log: e.EventStanding(tenant).Log, After: page.Through}
				if err := feed.Fill(e.ViewOfArchive().Entries, tenant, page); err != nil {
					w.fail("cell %s has a damaged event: %v", c.name, err)
					return
				}
				for _, event := range page.List {
					at, name := origin{event.Origin.Log, event.Origin.Slot}, nameOfEvent(tenant, event)
					if other, known := told[at]; known && other != name {
						w.fail("the events %q and %q have the same origin, %+v", other, name, at)
					}
					told[at] = name
				}
			}
		}
	}
}
