package pharmacy_test

import (
	"runtime"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/pharmacy"
)

// BenchmarkJSON is what the JSON door does for each order, apart from HTTP and the cell.
func BenchmarkJSON(b *testing.B) {
	c := et.New(b)
	c.Dispense(c.Order("o1", "p1", "d1"))
	kept := c.Record(et.Hospital, "o1")
	body := []byte(`{"patient":"p1","cabinet":"c1","drug":"d0003","quantity":2,"ordered_at":"2027-01-04T08:30:00Z"}`)
	b.Run("parse", func(b *testing.B) {
		for b.Loop() {
			if _, err := pharmacy.Definition.Parse("h1", "o1", body); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("show", func(b *testing.B) {
		space := make([]byte, 0, record.UsualBytes) // The door keeps these in a pool.
		for b.Loop() {
			task, err := record.Decode(pharmacy.Definition, kept)
			if err == nil {
				_, err = task.AppendJSON(space)
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	})
}

// A parser that recursed for each bracket would need some 20 MiB of stack for this body.
func TestABodyOfNothingButBracketsIsRefusedWithoutADeepStack(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := pharmacy.Definition.Parse("h1", "o1", []byte(strings.Repeat("[", 64<<10)))
	runtime.ReadMemStats(&after)
	if grown := int64(after.StackInuse) - int64(before.StackInuse); err == nil || grown > 1<<20 {
		t.Errorf("the stack grew by %d KiB, and the error is %v", grown>>10, err)
	}
}
