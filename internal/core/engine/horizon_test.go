package engine_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

// horizonLength is the default of ahead, and the allowance for clocks.
const horizonLength = 5*time.Minute + 10*time.Second

// wantHorizon checks that the cell, whose clocks are so far off, refuses to lift its fence until that much more has passed.
func wantHorizon(t *testing.T, c *et.Cell, left, off time.Duration) {
	t.Helper()
	try := func(after time.Duration) engine.Receipt {
		c.TickWith(after, et.Clocks{off, off, off, off, off})
		run := c.ActCount() + 1
		beginReplay(c, run)
		return c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: run, Kind: &wire.Act_Unfence{Unfence: &wire.Fence{Replay: &wire.Replay{Run: run}}}}}})
	}
	if receipt := try(left); !strings.Contains(receipt.Why, "try again in 1s") {
		t.Fatalf("before the horizon it got %+v", receipt)
	}
	if receipt := try(time.Second); receipt.Refusal != engine.Accepted {
		t.Fatalf("after the horizon it got %+v", receipt)
	}
}

func fenced(t *testing.T) *et.Cell {
	c := et.New(t)
	testify(c, lostHistory)
	c.Tick(time.Second)
	return c
}

func TestACellKeepsItsFenceUntilTheHorizon(t *testing.T) {
	wantHorizon(t, fenced(t), horizonLength, 0)
}

func TestARestoredCellsHorizonRunsFromItsStartAndNotFromItsBackup(t *testing.T) {
	c := et.New(t)
	c.RestoreAsBackup()
	if c.Mark() != 0 {
		t.Error("two restores of this backup would have one mark")
	}
	c.Tick(30 * time.Minute)
	wantHorizon(t, c, horizonLength, 0)
}

func TestAStepOfTheClocksBringsTheHorizonNoNearer(t *testing.T) {
	wantHorizon(t, fenced(t), horizonLength, 20*time.Minute)
}

func TestAShorterSettingBringsTheHorizonNoNearer(t *testing.T) {
	c := fenced(t)
	settings := proto.CloneOf(c.Settings())
	settings.AheadMs = 1000
	if receipt := c.Commit(&wire.Command{Kind: &wire.Command_Act{Act: &wire.Act{Id: 99, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}}}); receipt.Refusal != engine.Accepted {
		t.Fatalf("the settings got %+v", receipt)
	}
	wantHorizon(t, c, horizonLength, 0)
}

func TestOnlyAWitnessOfALaterLossBeginsTheHorizonAfresh(t *testing.T) {
	for seenAgo, isAfresh := range map[time.Duration]bool{2 * time.Minute: false, time.Second: true} {
		c := fenced(t)
		c.Tick(time.Minute)
		mark, late := c.Mark(), proto.CloneOf(lostHistory)
		late.Point.Index++
		late.Point.AtMs = c.Now.Add(-seenAgo).UnixMilli()
		testify(c, late)
		if (c.Mark() != mark) != isAfresh {
			t.Errorf("a witness of %v ago changed the mark from %x to %x", seenAgo, mark, c.Mark())
		}
		left := horizonLength - time.Minute
		if isAfresh {
			c.Tick(time.Second)
			left = horizonLength
		}
		wantHorizon(t, c, left, 0)
	}
}
