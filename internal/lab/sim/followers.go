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
	// began is its tenant's standing then, and caughtUpMS the cell's time when it last lacked nothing.
	began      feed.Standing
	caughtUpMS int64
}

// followEvents is for a replica that has just applied something.
func (w *world) followEvents(r *replicaNode) {
	for i := len(w.followers) / 2; i < w.setup.traffic.tenants; i++ {
		w.followers = append(w.followers, &follower{tenant: w.tenant(i), period: 7, limit: 100}, &follower{tenant: w.tenant(i), period: 101, limit: 2})
	}
	if r.tampered || r.engine().NowMS() == 0 || r.status().Applied < r.cell.applied { // A true read would wait for the log.
		return
	}
	for _, f := range w.followers {
		isPlaced := w.setup.moving.moves > 0 || w.firstHome(f.tenant) == r.cell // With no placement, every cell would serve it.
		if f.chances++; f.chances%f.period == 0 && isPlaced && r.engine().Serves(f.tenant) == engine.Accepted {
			f.read(w, r.engine())
		}
	}
}

func (f *follower) read(w *world, e *engine.Engine) (caughtUp bool) {
	standing, undisturbed := e.EventStanding(f.tenant), !slices.ContainsFunc(w.cells, func(c *cell) bool { return c.forgetful })
	if f.cursor == "" {
		f.results, f.began = map[string][]string{}, standing
	}
	page, err := feed.Read(e.ViewOfArchive().Entries, standing, feed.ParseCursor(f.tenant, f.cursor), f.limit, func(*wire.TenantEvent) bool { return true })
	if err != nil {
		if errors.Is(err, feed.ErrRestored) && undisturbed || errors.Is(err, feed.ErrExpired) && standing.GoneMS < f.caughtUpMS {
			w.fail("a follower of %s that had caught up at %d was wrongly told that %v: %+v, %+v", f.tenant, f.caughtUpMS, err, standing, feed.ParseCursor(f.tenant, f.cursor))
		}
		w.reached["follower told: "+err.Error()]++
		f.cursor = ""
		return false
	}
	for _, event := range page.Events {
		id := event.Id + event.Incident.GetId()
		if f.results[id] = append(f.results[id], event.Result); event.Slot != 0 {
			w.reached["follower had an event that came with a move"]++
		}
		if len(f.results[id]) > 1 && undisturbed && standing.Stay == 0 && standing.GoneMS < dawn.UnixMilli() {
			w.fail("a follower of %s had the event of %s twice, with no move or restore", f.tenant, id)
		}
	}
	if f.cursor = page.Next.Text(f.tenant); page.CaughtUp {
		f.caughtUpMS = standing.NowMS
	}
	return page.CaughtUp
}

// checkEvents wants each follower to have been told of every task and incident that its tenant's cell has.
func (w *world) checkEvents() {
	w.checkOrigins()
	for _, f := range w.followers {
		if w.err != nil {
			return
		}
		e := w.homeOf(f.tenant).furthest()
		for w.err == nil && !f.read(w, e) {
		}
		demand := func(id, result string, atMS int64) {
			if w.reached["event demanded"]++; !slices.Contains(f.results[id], result) && (atMS == 0 || atMS > f.began.GoneMS) {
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
			if incidents.TenantOf(incident) == f.tenant {
				demand(incident.Id, "", incident.AtMs)
			}
		}
	}
}

// checkOrigins holds every cell to what makes any cursor safe, wherever a follower happened to be: no two events share an origin.
func (w *world) checkOrigins() {
	type name struct {
		tenant              string
		history, stay, slot uint64
	}
	told := map[name]string{}
	for _, c := range w.cells {
		view := c.furthest().ViewOfArchive()
		for i := range w.setup.traffic.tenants {
			for item := range view.Entries.InGroup(w.tenant(i), 0) {
				event := &wire.TenantEvent{}
				if err := event.UnmarshalVT(item.Value); err != nil {
					w.fail("cell %s has a damaged event: %v", c.name, err)
				}
				if event.Incident != nil || event.History == feed.NoHistory {
					continue
				}
				origin, what := name{item.Group, event.History, event.Stay, cmp.Or(event.Slot, item.Slot)}, event.Id+" "+event.Result
				if other, known := told[origin]; known && other != what {
					w.fail("the events %q and %q have the same origin, %+v", other, what, origin)
				}
				told[origin] = what
			}
		}
	}
}
