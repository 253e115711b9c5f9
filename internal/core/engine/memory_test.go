package engine_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // Pools are emptied by the second.
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// This is the soak in small: records expire as fast as they come, and the oldest task of all stays in doubt.
func TestMemoryDoesNotGrowWithTheOrdersThatPassACallInDoubt(t *testing.T) {
	const perTick, ticks, slackBytes = 20, 1000, 32 << 10
	b, disk, now := &backlog{t: t}, et.Disk{}, backlogStart
	b.Engine, _ = engine.Restore("a", pharmacytest.Rules, disk, nil)
	b.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(now.UnixMilli()), Settings: &wire.Settings{MaxInFlight: 1000, WindowMs: 300, DeadlineMs: 300 + engine.LagMS, RetentionMs: 1000, CallTicks: 2}})
	b.End()
	open := func(system string, number uint64) {
		b.apply(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{System: system, Number: number, Nonce: 1}}})
	}
	place := func(id string) {
		admit, _ := pharmacytest.Admit(pharmacy.Order{
			Hospital: "h" + id[len(id)-1:], OrderID: id, Patient: id, Cabinet: id, Drug: "d", Quantity: 1, OrderedAt: now.Format(time.RFC3339Nano),
		})
		b.apply(&wire.Command{Kind: &wire.Command_Admit{Admit: admit}})
		b.answer("formulary", et.Priced)
	}
	for _, system := range []string{"formulary", "cabinet", "billing"} {
		open(system, 1)
	}
	place("doubt")
	open("cabinet", 2)
	play := func() {
		for range ticks {
			for range perTick {
				b.orders++
				place(fmt.Sprintf("o%06d", b.orders))
				b.answer("cabinet", et.Released)
				b.answer("billing", et.Done)
			}
			now = now.Add(100 * time.Millisecond)
			b.Begin(&wire.Entry{TickMs: 1, Clocks: et.Readings(now.UnixMilli())})
			b.End()
			_, writes := b.Save()
			disk.Write(writes)
			b.Saved()
		}
	}
	play()
	before := liveBytes()
	play()
	if grown := liveBytes() - before; grown > slackBytes {
		t.Errorf("%d more orders left %d more bytes in memory and on the disk", perTick*ticks, grown)
	}
	if last, _ := pharmacytest.DecodeRecord(b.Record("h0", fmt.Sprintf("o%06d", b.orders))); last.State != pharmacy.Dispensed {
		t.Errorf("the last order is %s: %s", last.State, last.Reason)
	}
	if doubts := len(b.Doubts()); doubts != 1 || b.InFlight() != 1 {
		t.Errorf("%d tasks are in flight, and %d in doubt", b.InFlight(), doubts)
	}
}
