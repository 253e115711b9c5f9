package oracle

import (
	"fmt"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// tasksPerSearch is how many of the newest tasks a search asks after, and how many of the others.
const tasksPerSearch = 8

// search asks the engine what clients and operators can.
func (w *witness) search() {
	view := w.engine.View(w.disk)
	w.searchTasks(view)
	w.searchCell()
	w.searchTrail(view)
	for i := range min(tasksPerSearch, len(w.named)) {
		w.askAfter(view, w.named[len(w.named)-1-i])
		w.askAfter(view, w.named[(w.entry*tasksPerSearch+i)%len(w.named)])
	}
	w.engine.Verify()
	must(view.Err())
	must(w.engine.Err())
}

func (w *witness) searchTasks(view *engine.View) {
	for i, task := range w.engine.Tasks() {
		w.note(fmt.Sprint("task in flight ", i), w.record(task))
	}
	parked, _ := view.ParkedFrom("", -1, func(string) bool { return false })
	for i, task := range parked {
		w.note(fmt.Sprint("parked task ", i), w.record(task))
	}
	w.note("listed", textf("%d parked, %d resumed", len(parked), len(w.engine.ResumedTasks())))
	for _, doubt := range w.engine.Doubts() {
		doubt.Record = nil
		w.say("doubt", textf("%+v", doubt))
	}
	w.note("holdups", textf("%+v", w.engine.Holdups()))
	w.note("failing", textf("%+v", w.engine.Failing()))
}

func (w *witness) searchCell() {
	e := w.engine
	for instance := range e.Instances().All() {
		w.note("epoch of "+instance.Label(), message(instance.Epoch()))
		w.note("calls of "+instance.Label(), textf("%+v, probing %t", instance.CallCounts(), e.Instances().Probing(instance)))
	}
	for i, incident := range e.Incidents() {
		w.note(fmt.Sprint("incident ", i), message(incident))
	}
	for _, tenant := range w.tenants {
		w.note("standing of "+tenant, decoded(&wire.Standing{}, e.Standing(tenant)))
		w.note("room for "+tenant, textf("%d %s", e.Serves(tenant), e.FullFor(&wire.Admit{Tenant: tenant, Id: "new"})))
	}
	takenMS, expiredMS := e.Horizon()
	w.note("horizon", textf("%d, %d", takenMS, expiredMS))
	w.note("tenancies", decoded(&wire.Tenancies{}, e.Tenancies()))
	w.note("settings", message(e.Settings()))
	w.note("directory", message(e.Instances().Listings()))
	w.note("ends", message(e.Ends()))
	w.note("point", message(e.Point()))
}

func (w *witness) searchTrail(view *engine.View) {
	for w.lastSlot < w.engine.LastSlot() && view.Err() == nil {
		export := view.ExportWithCopies(w.lastSlot)
		for i, record := range export.Records {
			w.say(fmt.Sprint("slot ", export.Slots[i]), w.record(record))
		}
		w.lastSlot = export.Through
	}
	w.note("expired slots", textf("%d", view.Ended(w.lastSlot).Expired))
	for act := range view.ActsAfter(w.lastAct) {
		w.lastAct++
		w.say("act", decoded(&wire.Act{}, act))
	}
	for number, event := range view.EventsAbout("", "", nil, w.lastEvent) {
		w.lastEvent = number
		w.say("event", message(event))
	}
}

func (w *witness) askAfter(view *engine.View, task namedTask) {
	e := w.engine
	w.note("record of "+task.tenant+"/"+task.id, w.record(e.Record(task.tenant, task.id)))
	var slots []uint64
	for slot := range view.RecordsAbout(task.tenant, task.subject) {
		slots = append(slots, slot)
	}
	w.note("about "+task.tenant+"/"+task.subject, textf("slots %d, and %d running", slots, len(e.RunningAbout(task.tenant, task.subject))))
	for _, claim := range task.claims {
		about := "value of " + task.tenant + "/" + claim.State + "/" + claim.Key
		switch reading, ready := e.Read(task.tenant, claim, e.LastPosition()); {
		case !ready:
			w.note(about, textf("not ready"))
		case claim.History:
			w.note(about, decoded(&wire.History{}, view.Value(reading)))
		default:
			w.note(about, textf("%q", view.Value(reading)))
		}
	}
}
