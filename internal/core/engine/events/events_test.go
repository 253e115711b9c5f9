package events_test

import (
	"testing"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

type cell struct {
	events.Log
	entries *archive.Log
	shelf   *shelf.Shelf
}

func newCell(nowMS int64) cell {
	state := &wire.EngineState{NowMs: nowMS, Eras: &wire.Eras{}}
	entries := archive.NewLog(&archive.Version{}, archive.Entries, func(uint64) {})
	s := shelf.New(entries, state.Eras, nil)
	return cell{events.New("a", state, s, new(homes.New("a", nil, nil)), nil, events.Incidents{}), entries, s}
}

func TestACursorOutlivesEntriesThatAreOlderThanItself(t *testing.T) {
	c := newCell(9000)
	page, _ := events.Read(&c.entries.Reader, c.Standing("t"), nil, 1, nil)
	c.shelf.Add("a history/that a move has brought", shelf.Entry{AdmittedMS: 1000}, 0)
	c.shelf.Expire(1000, nil, 0)
	if _, err := events.Read(&c.entries.Reader, c.Standing("t"), &page.Next, 1, nil); err != nil || c.entries.Expired() == 0 {
		t.Errorf("%d entries have expired: %v", c.entries.Expired(), err)
	}
}

func adopt(c cell, expiredMS int64, datesMS ...int64) {
	page := &wire.EventPage{}
	for i, atMS := range datesMS {
		page.List = append(page.List, &wire.TenantEvent{AtMs: atMS, Origin: &wire.LogSlot{Log: 7, Slot: uint64(i + 1)}})
	}
	c.Adopt(&wire.Tenancy{Home: &wire.Home{Tenant: "t"}}, page, expiredMS)
}

func TestAnEventIsKeptForARetentionFromItsOwnDate(t *testing.T) {
	c := newCell(1000)
	if adopt(c, 0, 80_000); c.shelf.CanExpire(79_999) || !c.shelf.CanExpire(80_000) {
		t.Error("its retention runs from another time")
	}
}

func TestOnlyTheOldestCopiesAreDroppedForTheirDates(t *testing.T) {
	c := newCell(9000)
	if adopt(c, 2000, 1000, 2000, 3000, 1000); c.entries.Last() != 2 {
		t.Errorf("%d were kept", c.entries.Last())
	}
}
