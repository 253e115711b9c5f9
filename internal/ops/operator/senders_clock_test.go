package operator_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/pharmacy"
)

// dated returns an order of this moment, by a clock that is that far ahead.
func (w *ward) dated(id string, ahead time.Duration, zoneless bool) pharmacy.Order {
	order, reading := w.Order(id, id, "saline"), w.Now.Add(ahead)
	order.OrderedAt, order.SendersClockNS, order.Zoneless = reading.Format(time.RFC3339), reading.UnixNano(), zoneless
	return order
}

func (w *ward) wantOnlyTheLaterServed(earlier, later pharmacy.Order) {
	w.t.Helper()
	if receipt := w.Offer(later); !receipt.Created {
		w.t.Errorf("the new order got %+v", receipt)
	}
	if receipt := w.Offer(earlier); receipt.Why != engine.MayHaveEnded {
		w.t.Errorf("the order of the lost time got %+v", receipt)
	}
}

func TestARestoredCellAllowsForTheZoneThatItHasSeenASenderIn(t *testing.T) {
	const chicago = -6 * time.Hour
	for name, zoneSince := range map[string]time.Duration{"the same": chicago, "summer time has begun": chicago + time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := newWard(t)
			w.Offer(w.dated("prompt", chicago, true))
			w.Offer(w.dated("queued", chicago-3*time.Hour, true))
			w.Tick(time.Minute)
			backup, lost := w.Backup(), w.dated("lost", zoneSince, true)
			w.Tick(20 * time.Minute)
			w.restore(backup)
			w.unfence()
			w.wantOnlyTheLaterServed(lost, w.dated("new", zoneSince, true))
		})
	}
}

func TestAResendThatShowsItsClockToBeFastIsKnownForOneOfTheLostTime(t *testing.T) {
	const fast = 2 * time.Minute
	w := newWard(t)
	backup, lost := w.Backup(), w.dated("lost", fast, false)
	w.Tick(time.Minute)
	w.restore(backup)
	w.unfence()
	lost.SendersClockNS = w.Now.Add(fast).UnixNano()
	w.wantOnlyTheLaterServed(lost, w.dated("new", fast, false))
}

func TestADateWithNoSecondsIsServedIfTheCellWasFencedForAllOfItsMinute(t *testing.T) {
	for fencedAt, served := range map[time.Duration]bool{50 * time.Second: true, 61 * time.Second: false} {
		w := newWard(t)
		backup, minute := w.Backup(), w.Now.Truncate(time.Minute).Add(time.Minute)
		w.Tick(fencedAt)
		w.restore(backup)
		for w.Now.Before(minute.Add(5 * time.Second)) {
			w.Tick(100 * time.Millisecond)
		}
		w.unfence()
		order := w.Order("new", "ann", "saline")
		if order.OrderedAt = minute.Format(time.RFC3339); w.Offer(order).Created != served {
			t.Errorf("with a fence after %v, want served to be %t", fencedAt, served)
		}
	}
}
