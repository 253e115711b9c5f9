package trail

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
)

// A page ends once it has this many entries, or has looked at this many events.
const (
	maxPageEntries = 2000
	maxPageEvents  = 50_000
)

// Query asks about one subject. With no subject it asks about a tenant, and with no
// tenant about the cell. Those two leave out who placed each task, which an export says.
type Query struct {
	Tenant, Subject string
	// After is zero, or the Next of the page before.
	After uint64
	// Copies also says who placed the tasks that came with a move. Their own cell says the same, unless
	// a restore has made it forget them.
	Copies bool
	// IDs, if there are any, asks only for the events that name one of these tasks or dockets, and no subject. A cell
	// that lacks a task can't tell whose those are, but the task's own cell can.
	IDs []string
}

// Page is a part of one cell's answer.
type Page struct {
	Entries []Entry `json:"entries"`
	// Next is zero on the last page.
	Next uint64 `json:"next,omitempty"`
}

// Entry says who did what, and when. app.Words.Marshal names its fields.
type Entry struct {
	At time.Time `json:"at"`
	// By is empty for a client whose token nobody knows.
	By string `json:"by"`
	// Action is placed, read, changed or refused.
	Action  string `json:"action"`
	What    string `json:"what,omitempty"`
	Tenant  string `json:"{tenant},omitempty"`
	Subject string `json:"{subject},omitempty"`
	ID      string `json:"{task}_id,omitempty"`
	Door    string `json:"door,omitempty"`
	Address string `json:"address,omitempty"`
	Cell    string `json:"cell"`
	// Why is the reason that was given for a cancellation, an override or the refusal of a task.
	Why string `json:"why,omitempty"`
	// Status is 401 or 403 for the refusal of a token, and 422 for that of a task, at whichever door.
	Status int `json:"status,omitempty"`
	// Count is set if the entry stands for that many refusals.
	Count uint64 `json:"count,omitempty"`
}

// IsOfADocket reports whether its ID names one, and not a task.
func (e Entry) IsOfADocket() bool { return strings.Contains(e.ID, "/") }

// A task is one of the subject's.
type task struct {
	*record.Record
	// slot is zero until it has ended.
	slot uint64
}

// Search returns one page from the named cell. running is the engine's RunningAbout, as
// of the view's moment.
func Search(definition *app.Definition, cell string, view *engine.View, running [][]byte, q Query) (*Page, error) {
	tasks, err := findTasks(definition, view, running, q)
	if err != nil {
		return nil, err
	}
	page, ids := &Page{Entries: []Entry{}}, map[string]bool{}
	for _, o := range slices.CompactFunc(slices.Clone(tasks), sameTask) {
		// A task that came with a move is in the trail of the cell that ran it.
		if ids[o.Id] = true; q.After == 0 && (o.Cell == cell || q.Copies) {
			page.Entries = append(page.Entries, Entry{
				At: o.AdmittedAt(), By: o.PlacedBy, Action: "placed", What: definition.Words.Task, Cell: o.Cell,
				Tenant: o.Tenant, Subject: q.Subject, ID: o.Id, Door: cmp.Or(o.Door, JSON),
			})
		}
	}
	for _, id := range q.IDs {
		ids[id] = true
	}
	told := map[string][]task{}
	for _, o := range slices.CompactFunc(slices.Clone(tasks), sameTask) {
		if minute := MinuteOfEvents(o.EventMs); o.EventMs != 0 {
			ids[minute], told[minute] = true, append(told[minute], o)
		}
	}
	looked := 0
	for number, event := range view.EventsAbout(q.Tenant, q.Subject, slices.Collect(maps.Keys(ids)), q.After) {
		entry, byIDAlone := entryOf(cell, event), event.Subject == "" && ids[event.Id]
		switch {
		case !q.coversTenantOf(event):
		case len(q.IDs) > 0 && !byIDAlone:
		case told[event.Id] != nil:
			for _, o := range told[event.Id] {
				entry.Subject, entry.ID = q.Subject, o.Id
				page.Entries = append(page.Entries, entry)
			}
		case q.Subject == "", event.Subject == q.Subject, byIDAlone:
			entry.Tenant, entry.Subject = cmp.Or(entry.Tenant, q.Tenant), cmp.Or(entry.Subject, q.Subject)
			page.Entries = append(page.Entries, entry)
		case event.Slots != nil:
			shown := slices.DeleteFunc(slices.Clone(tasks), func(o task) bool {
				// An export, which has no tenant, leaves out what came with a move or was left behind by one, unless it is of copies too.
				return o.slot <= event.Slots.After || o.slot > event.Slots.Through || event.Tenant == "" && o.Copied && (o.Parked || !event.Slots.Copies)
			})
			for _, o := range slices.CompactFunc(shown, sameTask) {
				entry.Tenant, entry.Subject, entry.ID = o.Tenant, q.Subject, o.Id
				page.Entries = append(page.Entries, entry)
			}
		}
		if looked++; looked == maxPageEvents || len(page.Entries) >= maxPageEntries {
			page.Next = number
			break
		}
	}
	return page, nil
}

func findTasks(definition *app.Definition, view *engine.View, running [][]byte, q Query) (tasks []task, err error) {
	if q.Subject == "" || len(q.IDs) > 0 {
		return nil, nil
	}
	consider := func(slot uint64, encoded []byte) error {
		found, err := record.Decode(definition, encoded)
		if err == nil && found.Tenant == q.Tenant && found.Subject() == q.Subject {
			tasks = append(tasks, task{found, slot})
		}
		return err
	}
	for slot, encoded := range view.RecordsAbout(q.Tenant, q.Subject) {
		if err := consider(slot, encoded); err != nil {
			return nil, err
		}
	}
	for encoded := range view.ParkedAbout(q.Tenant, q.Subject) {
		if err := consider(0, encoded); err != nil {
			return nil, err
		}
	}
	for _, encoded := range running {
		if err := consider(0, encoded); err != nil {
			return nil, err
		}
	}
	// Many tasks can share one millisecond, so their times alone would not sort them.
	slices.SortFunc(tasks, compareTasks)
	return tasks, nil
}

func compareTasks(a, b task) int {
	return cmp.Or(cmp.Compare(a.Admission, b.Admission), cmp.Compare(a.Cell, b.Cell), cmp.Compare(a.Id, b.Id), cmp.Compare(a.AdmittedMs, b.AdmittedMs))
}

// sameTask finds a parked task that a move left behind, and the later state of it that another brought back.
func sameTask(a, b task) bool { return compareTasks(a, b) == 0 }

func (q Query) coversTenantOf(event *wire.Event) bool {
	if event.Slots != nil && event.Tenant == "" && q.Tenant != "" {
		return len(event.Slots.Tenants) == 0 || slices.Contains(event.Slots.Tenants, q.Tenant)
	}
	return q.Tenant == "" || event.Tenant == q.Tenant
}

func entryOf(cell string, event *wire.Event) Entry {
	entry := Entry{
		At: time.UnixMilli(event.AtMs).UTC(), By: event.By, What: event.What, Cell: cell, Count: event.Count,
		Tenant: event.Tenant, Subject: event.Subject, ID: event.Id, Door: event.Door, Address: event.Address, Why: event.Why,
	}
	switch event.Action {
	case wire.Event_READ:
		entry.Action = "read"
	case wire.Event_CHANGED:
		entry.Action = "changed"
	case wire.Event_UNAUTHORIZED:
		entry.Action, entry.Status = "refused", http.StatusUnauthorized
	case wire.Event_FORBIDDEN:
		entry.Action, entry.Status = "refused", http.StatusForbidden
	case wire.Event_REFUSED:
		entry.Action, entry.Status = "refused", http.StatusUnprocessableEntity
	}
	return entry.withMinute()
}
