package bench

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/sys/sleep"
)

// drainStall is how long billing may be sent no owed call before the run stops waiting.
const drainStall = 30 * time.Second

// owed has the orders that the driver has left: those whose dose is out, and which billing
// has yet to answer. A long outage has more of them than a driver can go on resending.
type owed struct {
	mu sync.Mutex
	// waiting is true for those, and false for an order that billing has performed. That may be known first.
	waiting map[string]bool
	count   int
}

func newOwed() *owed { return &owed{waiting: map[string]bool{}} }

// leave is a load.Player's Leave.
func (o *owed) leave(order load.Event, pending []byte) bool {
	var record struct {
		Replies struct {
			Formulary struct {
				PriceCents int `json:"price_cents"`
			}
			Cabinet struct{ Released bool }
			Billing json.RawMessage
		}
	}
	replies := &record.Replies
	if json.Unmarshal(pending, &record) != nil || replies.Formulary.PriceCents == 0 || !replies.Cabinet.Released || replies.Billing != nil {
		return false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if _, known := o.waiting[order.OrderID]; !known {
		o.waiting[order.OrderID] = true
		o.count++
	}
	return true
}

// strikeOff notes that an order has been billed, and reports whether it was owed.
func (o *owed) strikeOff(id string) (wasOwed bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if wasOwed = o.waiting[id]; wasOwed {
		o.count--
	}
	o.waiting[id] = false
	return wasOwed
}

func (o *owed) remaining() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.count
}

// awaitBills follows billing's log until it has every order that the driver left. It is no
// error if that never happens: the figures will show it.
func (r *run) awaitBills(ctx context.Context) error {
	if !r.leavesOwed {
		return nil
	}
	file, err := os.Open(load.ActionLogs(r.deployment)["billing"][0])
	if err != nil {
		return err
	}
	defer file.Close()
	log, progressAt := bufio.NewReader(file), time.Now()
	// A drain that only keeps up with new orders makes progress for ever.
	limit := time.Now().Add(time.Minute + 3*r.Duration)
	for line := []byte(nil); ; {
		part, err := log.ReadBytes('\n')
		switch line = append(line, part...); {
		case err == nil:
			var call action
			if err = json.Unmarshal(line, &call); r.owed.strikeOff(call.Request.OrderID) {
				progressAt = time.Now()
			}
			line = line[:0]
		case !errors.Is(err, io.EOF):
		case r.owed.remaining() == 0, time.Since(progressAt) > drainStall, time.Now().After(limit):
			return nil
		default:
			err = sleep.OrCause(ctx, statusInterval)
		}
		if err != nil {
			return err
		}
	}
}
