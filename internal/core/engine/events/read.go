package events

import (
	"errors"
	"fmt"
	"maps"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// A cursor can't be continued if events after it may be gone.
var (
	ErrRestored = errors.New("the cell has been restored since that cursor was given")
	ErrExpired  = errors.New("that cursor is past the retention")
)

// These keep a page's work to a few milliseconds.
const (
	maxPageItems = 4096
	maxPageBytes = 256 << 10
)

// A Page has a tenant's next events, oldest first. It may have none and yet not have caught up.
type Page struct {
	Events   []*wire.TenantEvent
	Next     Cursor
	CaughtUp bool
}

// Read returns up to limit of the wanted events after a cursor, or with nil the oldest. The log must be of the standing's moment.
func Read(log *archive.Reader, s Standing, after *Cursor, limit int, wanted func(*wire.TenantEvent) bool) (page Page, err error) {
	if page.Next, err = s.resume(log, after); err != nil {
		return page, err
	}
	c := &page.Next
	var next *wire.LogSlot
	c.passed, next, err = walk(log, s.Tenant, s.Log, c.passed, func(event *wire.TenantEvent) bool {
		if len(page.Events) == limit {
			return false
		}
		if event.Origin.Slot > c.had[event.Origin.Log] && wanted(event) {
			page.Events = append(page.Events, event)
		}
		c.had.raise(event.Origin.Log, event.Origin.Slot)
		return true
	})
	c.had.raise(s.Log, c.passed)
	if next.GetSlot() > 0 { // The slots before it are other tenants', which its own cell may count as gone.
		c.had.raise(next.Log, next.Slot-1)
	}
	page.CaughtUp = next == nil && err == nil
	return page, err
}

// resume returns the cursor as one of this cell's log.
func (s Standing) resume(log *archive.Reader, after *Cursor) (Cursor, error) {
	if after == nil {
		return Cursor{had: maps.Clone(s.gone), log: s.Log}, nil
	}
	for _, had := range after.had.sorted() {
		if _, known := s.gone[had.Log]; !known || had.Log == s.Log && had.Slot > log.Last() {
			return Cursor{}, ErrRestored
		}
	}
	for _, gone := range s.gone.sorted() {
		if after.had[gone.Log] < gone.Slot {
			return Cursor{}, ErrExpired
		}
	}
	c := Cursor{had: maps.Clone(after.had), log: s.Log}
	if after.log == s.Log {
		c.passed = after.passed
	}
	return c, nil
}

// walk offers a page's worth of the tenant's events after a slot of the log with that name, each with its origin,
// until one is not taken. It returns the last slot that it has passed, and the origin of the next event if there is one.
func walk(log *archive.Reader, tenant string, name, after uint64, take func(*wire.TenantEvent) bool) (passed uint64, next *wire.LogSlot, _ error) {
	items, bytes := 0, 0
	for item := range log.InGroup(tenant, after) {
		event := &wire.TenantEvent{}
		if err := event.UnmarshalVT(item.Value); err != nil {
			return after, nil, fmt.Errorf("decoding an event: %w", err)
		}
		if event.Origin == nil {
			event.Origin = &wire.LogSlot{Log: name, Slot: item.Slot}
		}
		if items == maxPageItems || bytes >= maxPageBytes || !take(event) {
			return item.Slot - 1, event.Origin, nil
		}
		items, bytes = items+1, bytes+len(item.Value)
	}
	return log.Last(), nil, nil
}
