package audit

import "fmt"

// bin is a bin within one hospital. Each instance keeps its own count of it.
type bin struct{ instance, cabinet, drug string }

func (a *action) bin() bin { return bin{a.instance, a.request.Cabinet, spelled(a.request.Drug)} }

// replayBins checks that each bin's lines are in serial order, and that their
// replies are those of one machine taking them in that order.
func (h *hospital) replayBins() {
	h.checkBinOrder(cabinet)
	h.checkBinOrder(register)
	h.replayStock()

	entries := map[bin]int{}
	for _, a := range h.logs[register] {
		if want := entries[a.bin()] + 1; a.reply.Entry != want {
			h.found.add(Serial, "wrong_entry", fmt.Sprintf("register entry %d, not %d", a.reply.Entry, want), a.order)
		}
		entries[a.bin()] = a.reply.Entry
	}
}

func (h *hospital) checkBinOrder(s system) {
	// An order with no position must not hide a swap of its neighbours, so
	// each line is compared with the last one that has a position as well.
	type tail struct{ last, lastRanked *order }
	tails := map[bin]tail{}
	for _, a := range h.logs[s] {
		o, t := a.order, tails[a.bin()]
		if o.actions[s] != a || o.sentUS == never {
			continue // reported as a duplicate, or as never admitted
		}
		if o.isMovement() {
			continue // its entry has a place of its own, which replayBins checks
		}
		for _, ahead := range [...]*order{t.last, t.lastRanked} {
			if ahead != nil && precedes(o, ahead) == yes {
				h.found.add(Serial, "bin_order", fmt.Sprintf("the %s performed the later order first", s), o, ahead)
				break
			}
		}
		t.last = o
		if o.ranked() {
			t.lastRanked = o
		}
		tails[a.bin()] = t
	}
}

func (h *hospital) replayStock() {
	stocks := map[bin]int{}
	for _, a := range h.logs[cabinet] {
		taken := 0
		if a.reply.Released {
			taken = a.request.Quantity
		}
		stock, known := stocks[a.bin()]
		if !known {
			if stock = h.Stock; stock == 0 {
				stock = a.reply.Remaining + taken
			}
		}
		if a.reply.Released != (stock >= a.request.Quantity) || a.reply.Remaining != stock-taken {
			h.found.add(Serial, "wrong_stock", fmt.Sprintf("%d asked of a bin with %d, and the reply was %s", a.request.Quantity, stock, a.reply.text), a.order)
		}
		stocks[a.bin()] = a.reply.Remaining
	}
}
