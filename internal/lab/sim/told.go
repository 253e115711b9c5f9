package sim

import (
	"fmt"

	"larchfield.example/unidose/internal/core/engine"
	feed "larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/wire"
)

// told is what the followers are held against: every event, as it first appeared in any cell. It compares no origins.
type told struct {
	first map[string]telling
	// count is by tenant, and watched by cell.
	count   map[string]int
	watched map[string]uint64
	// goneMS is the latest date whose events a cell, or one that has sent it a tenant's page, may have let expire.
	goneMS map[cellAndTenant]int64
	// latest has the last event of each task and result.
	latest map[string]*wire.TenantEvent
}

type cellAndTenant struct{ cell, tenant string }

// A telling has a number, which counts its tenant's from 1.
type telling struct {
	number int
	by     teller
	// again says that a replay has told the very same, so that it has two places.
	again bool
}

// A teller is one history of a cell. Behind a fence it is no longer the lost one, and has no incarnation of its own yet.
type teller struct {
	cell                       string
	incarnation, fencedStretch uint64
}

func tellerOf(e *engine.Engine) teller {
	t := teller{cell: e.Cell(), incarnation: e.Incarnation()}
	if e.Fence() != nil {
		t.fencedStretch = e.Lineage().Stretch
	}
	return t
}

func newTold() *told {
	return &told{map[string]telling{}, map[string]int{}, map[string]uint64{}, map[cellAndTenant]int64{}, map[string]*wire.TenantEvent{}}
}

// toldAmended stands for the result in the event of an incident which says that there is more to count than its task shows.
const toldAmended = "amended"

func resultOfEvent(event *wire.TenantEvent) string {
	if event.Incident.GetTold() == wire.Incident_AMENDMENT_TOLD {
		return toldAmended
	}
	return event.Result
}

func nameOfEvent(tenant string, event *wire.TenantEvent) string {
	return fmt.Sprint(tenant, " ", event.Id, event.Incident.GetId(), " ", resultOfEvent(event), " at ", event.AtMs)
}

// watchEvents is for an engine that is as far as any of its cell.
func (w *world) watchEvents(e *engine.Engine) {
	t, cell, log := w.told, e.Cell(), e.ViewOfArchive().Entries
	t.goneMS[cellAndTenant{cell: cell}] = t.gone(e, "")
	for slot := t.watched[cell] + 1; slot <= log.Last(); slot++ {
		item, found := log.At(slot)
		if tenant, isEvent := feed.TenantOf(&item); found && isEvent {
			event := w.decodeEvent(item.Value)
			name := nameOfEvent(tenant, event)
			first, known := t.first[name]
			if !known {
				t.count[tenant]++
				first = telling{number: t.count[tenant], by: tellerOf(e)}
			}
			first.again = first.again || known && event.Origin == nil
			t.first[name] = first
			w.checkUse(e, tenant, event)
		}
	}
	t.watched[cell] = log.Last()
}

func (w *world) decodeEvent(encoded []byte) *wire.TenantEvent {
	event := &wire.TenantEvent{}
	if err := event.UnmarshalVT(encoded); err != nil {
		w.fail("an event is damaged: %v", err)
	}
	return event
}

func (t *told) gone(e *engine.Engine, tenant string) int64 {
	return max(e.GoneMS(), t.goneMS[cellAndTenant{cell: e.Cell()}], t.goneMS[cellAndTenant{e.Cell(), tenant}])
}

// notePage takes one that the engine gives, or nil.
func (t *told) notePage(e *engine.Engine, page *wire.Page) {
	if page != nil {
		to := cellAndTenant{page.Move.To, page.Move.Tenant}
		t.goneMS[to] = max(t.goneMS[to], t.gone(e, to.tenant))
	}
}
