package trail

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// A page ends once it has this many entries, or has looked at this many events.
const (
	maxPageEntries = 2000
	maxPageEvents  = 50_000
)

// Query asks about one patient. With no patient it asks about a hospital, and with no
// hospital about the cell. Those two leave out who placed each order, which an export says.
type Query struct {
	Hospital, Patient string
	// After is zero, or the Next of the page before.
	After uint64
}

// Page is a part of one cell's answer.
type Page struct {
	Entries []Entry `json:"entries"`
	// Next is zero on the last page.
	Next uint64 `json:"next,omitempty"`
}

// Entry says who did what, and when.
type Entry struct {
	At time.Time `json:"at"`
	// By is empty for a client whose token nobody knows.
	By string `json:"by"`
	// Action is placed, read, changed or refused.
	Action   string `json:"action"`
	What     string `json:"what,omitempty"`
	Hospital string `json:"hospital,omitempty"`
	Patient  string `json:"patient,omitempty"`
	OrderID  string `json:"order_id,omitempty"`
	Door     string `json:"door,omitempty"`
	Address  string `json:"address,omitempty"`
	Cell     string `json:"cell"`
	// Status is 401 or 403 for a refusal, at whichever door.
	Status int `json:"status,omitempty"`
	// Count is set if the entry stands for that many refusals.
	Count uint64 `json:"count,omitempty"`
}

// An order is one of the patient's.
type order struct {
	*pharmacy.Record
	// slot is zero while it is in flight.
	slot uint64
}

// Search returns one page from the named cell. running is the engine's RunningAbout, as
// of the view's moment.
func Search(cell string, view *engine.View, running [][]byte, q Query) (*Page, error) {
	orders, err := findOrders(view, running, q)
	if err != nil {
		return nil, err
	}
	page, ids := &Page{Entries: []Entry{}}, map[string]bool{}
	for _, o := range orders {
		// An order that came with a move is in the trail of the cell that ran it.
		if ids[o.OrderID] = true; q.After == 0 && o.Cell == cell {
			page.Entries = append(page.Entries, Entry{
				At: o.AdmittedAt, By: o.PlacedBy, Action: "placed", What: "order", Cell: cell,
				Hospital: o.Hospital, Patient: o.Patient, OrderID: o.OrderID, Door: cmp.Or(o.Door, JSON),
			})
		}
	}
	looked := 0
	for number, event := range view.EventsAbout(q.Hospital, q.Patient, slices.Collect(maps.Keys(ids)), q.After) {
		entry := entryOf(cell, event)
		switch {
		case !q.coversHospitalOf(event):
		case q.Patient == "", event.Subject == q.Patient, event.Subject == "" && ids[event.Id]:
			entry.Hospital, entry.Patient = cmp.Or(entry.Hospital, q.Hospital), cmp.Or(entry.Patient, q.Patient)
			page.Entries = append(page.Entries, entry)
		case event.Slots != nil:
			for _, o := range orders {
				// An export leaves out what came with a move.
				if o.slot > event.Slots.After && o.slot <= event.Slots.Through && (event.Tenant != "" || o.Cell == cell) {
					entry.Hospital, entry.Patient, entry.OrderID = o.Hospital, o.Patient, o.OrderID
					page.Entries = append(page.Entries, entry)
				}
			}
		}
		if looked++; looked == maxPageEvents || len(page.Entries) >= maxPageEntries {
			page.Next = number
			break
		}
	}
	return page, nil
}

func findOrders(view *engine.View, running [][]byte, q Query) (orders []order, err error) {
	if q.Patient == "" {
		return nil, nil
	}
	consider := func(slot uint64, encoded []byte) error {
		record, err := pharmacy.DecodeRecord(encoded)
		if err == nil && record.Hospital == q.Hospital && record.Patient == q.Patient {
			orders = append(orders, order{record, slot})
		}
		return err
	}
	for slot, encoded := range view.RecordsAbout(q.Hospital, q.Patient) {
		if err := consider(slot, encoded); err != nil {
			return nil, err
		}
	}
	for _, encoded := range running {
		if err := consider(0, encoded); err != nil {
			return nil, err
		}
	}
	// Many orders can share one millisecond, so their times alone would not sort them.
	slices.SortFunc(orders, func(a, b order) int { return cmp.Compare(a.Position, b.Position) })
	return orders, nil
}

func (q Query) coversHospitalOf(event *wire.Event) bool {
	if event.Slots != nil && event.Tenant == "" && q.Hospital != "" {
		return len(event.Slots.Tenants) == 0 || slices.Contains(event.Slots.Tenants, q.Hospital)
	}
	return q.Hospital == "" || event.Tenant == q.Hospital
}

func entryOf(cell string, event *wire.Event) Entry {
	entry := Entry{
		At: time.UnixMilli(event.AtMs).UTC(), By: event.By, What: event.What, Cell: cell, Count: event.Count,
		Hospital: event.Tenant, Patient: event.Subject, OrderID: event.Id, Door: event.Door, Address: event.Address,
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
	}
	return entry
}
