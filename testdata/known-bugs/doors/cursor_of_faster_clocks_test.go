// Copy to: internal/core/engine

package engine_test

import (
	"errors"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/engine/events"
)

func TestACursorDatedByFasterClocksIsRefusedOnceAnEventAfterItHasExpired(t *testing.T) {
	a, b := twoCells(t)
	r := &eventReader{}
	for range 48 {
		a.Tick(time.Hour)
	}
	r.want(t, a, 9)
	move(t, a, b)
	b.Dispense(b.Order("o1", "ann", "saline"))
	for range et.Retention/time.Hour + 24 {
		b.Tick(time.Hour)
	}
	if told, err := r.read(b, 9); len(told) == 0 && !errors.Is(err, events.ErrExpired) {
		t.Errorf("the reader was told neither of o1 nor that it is gone (%v)", err)
	}
}
