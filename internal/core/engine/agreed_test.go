package engine_test

import (
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestACellKeepsAReplacedTextForARetention(t *testing.T) {
	c := et.New(t, func(s *wire.Settings) { s.Agreed = "first" })
	for id, text := range []string{"", "second"} { // A program that knows of no such text leaves it as it is.
		act := &wire.Act{Id: uint64(id + 1), Kind: &wire.Act_ChangeSettings{ChangeSettings: c.Settings().WithAgreed(text)}}
		c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}})
	}
	c.Tick(et.Retention)
	terms := c.Terms(nil)
	if terms.Agreed.Text != "second" || len(terms.Former) != 1 || terms.Former[0].Text != "first" {
		t.Errorf("the cell has %+v", terms)
	}
	c.Tick(time.Hour)
	if former := c.Terms(terms).Former; len(former) > 0 {
		t.Errorf("it still has %+v", former)
	}
}

func TestAHospitalBringsTheTextsThatNamedItsOrders(t *testing.T) {
	founding, byNew := &wire.Placement{Cells: []string{"a"}}, func(s *wire.Settings) { s.Agreed = "new" }
	a, b := et.NewIn(t, "a", founding, byNew), et.NewIn(t, "b", founding, byNew)
	for i, text := range []string{"old", "new"} {
		act := &wire.Act{Id: uint64(i + 1), Kind: &wire.Act_ChangeSettings{ChangeSettings: a.Settings().WithAgreed(text)}}
		a.Commit(&wire.Command{Kind: &wire.Command_Act{Act: act}})
	}
	move(t, a, b)
	if former := b.Terms(nil).Former; len(former) != 1 || former[0].Text != "old" {
		t.Errorf("the new cell has %+v", former)
	}
}
