package recovery_test

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/pharmacy"
)

// dated returns an order whose date and time of sending are each that far from this moment.
func (w *ward) dated(id string, date, sent time.Duration) pharmacy.Order {
	order := w.Order(id, id, "saline")
	order.OrderedAt, order.SendersClockNS = w.Now.Add(date).Format(time.RFC3339), w.Now.Add(sent).UnixNano()
	return order
}

func TestAMessageThatWaitedDoesNotMakeAnOrderOfTheLostTimeLookNew(t *testing.T) {
	w := newWard(t)
	if receipt := w.Offer(w.dated("queued", -time.Hour, -time.Hour)); !receipt.Created {
		t.Fatalf("the order that had waited got %+v", receipt)
	}
	backup, lost := w.Backup(), w.dated("lost", 0, 0)
	w.Tick(20 * time.Minute)
	w.restore(backup)
	w.unfence()
	for range 3 { // At last it is an hour old, and looks just like a new order from the next zone.
		if receipt := w.Offer(lost); receipt.Why != engine.MayHaveEnded {
			t.Fatalf("the order of the lost time got %+v", receipt)
		}
		w.Tick(20 * time.Minute)
	}
}

func TestAnOrderDatedAfterTheFenceIsServedWhateverClockStampedItsMessage(t *testing.T) {
	w := newWard(t)
	w.restore(w.Backup())
	w.unfence()
	w.Tick(3 * time.Second)
	if receipt := w.Offer(w.dated("new", 0, 4*time.Minute)); !receipt.Created {
		t.Errorf("the new order got %+v", receipt)
	}
}

func TestADateWithNoSecondsIsServedIfNoOrderOfTheLostTimeCanHaveIt(t *testing.T) {
	const ahead = 5 * time.Minute
	for fencedBefore, served := range map[time.Duration]bool{ahead + time.Minute: true, ahead - time.Second: false, -time.Second: false} {
		w := newWard(t)
		backup, minute := w.Backup(), w.Now.Truncate(time.Minute).Add(2*ahead)
		w.Tick(minute.Sub(w.Now) - fencedBefore)
		w.restore(backup)
		for w.Now.Before(minute.Add(5 * time.Second)) {
			w.Tick(100 * time.Millisecond)
		}
		w.unfence()
		order := w.Order("new", "ann", "saline")
		if order.OrderedAt = minute.Format(time.RFC3339); w.Offer(order).Created != served {
			t.Errorf("with a fence %v before the minute, want served to be %t", fencedBefore, served)
		}
	}
}
