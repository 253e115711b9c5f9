package events

import (
	"cmp"
	"errors"
	"fmt"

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
	c, items, bytes := &page.Next, 0, 0
	for item := range log.InGroup(s.Tenant, c.slot) {
		if items++; len(page.Events) == limit || items > maxPageItems || bytes >= maxPageBytes {
			return page, nil
		}
		event := &wire.TenantEvent{}
		if err := event.UnmarshalVT(item.Value); err != nil {
			return page, fmt.Errorf("decoding an event: %w", err)
		}
		if c.pass(item.Slot, event) && wanted(event) {
			page.Events, bytes = append(page.Events, event), bytes+len(item.Value)
		}
	}
	c.slot, c.seen, page.CaughtUp = log.Last(), mark{s.Stay, log.Last(), s.NowMS}, true
	return page, nil
}

// resume returns the cursor as one of the present stay.
func (s Standing) resume(log *archive.Reader, after *Cursor) (Cursor, error) {
	oldest := Cursor{history: s.History, stay: s.Stay, slot: log.Expired()}
	switch {
	case after == nil:
		return oldest, nil
	case after.history != s.History, after.stay > s.Stay, after.stay == s.Stay && after.slot > log.Last():
		return oldest, ErrRestored
	case after.seen.AtMS <= s.GoneMS && (after.stay < s.Stay || after.slot < log.Expired()):
		return oldest, ErrExpired
	case after.stay == s.Stay:
		return *after, nil
	}
	oldest.seen = after.seen
	return oldest, nil
}

// pass takes the cursor past an event. It reports false only if its reader had that event in an earlier stay.
func (c *Cursor) pass(slot uint64, event *wire.TenantEvent) (isNew bool) {
	c.slot, c.seen.AtMS = slot, cmp.Or(c.seen.AtMS, event.AtMs)
	origin := mark{event.Stay, cmp.Or(event.Slot, slot), event.AtMs}
	switch {
	case event.Incident != nil:
	case event.Slot == 0 && event.Stay == c.stay: // All that came with the tenant is before this one.
		c.seen = origin
	case c.seen.Stay < c.stay && event.History == c.history:
		return cmp.Or(cmp.Compare(origin.Stay, c.seen.Stay), cmp.Compare(origin.Slot, c.seen.Slot)) > 0
	}
	return true
}
