package sim

import "time"

type event struct {
	at time.Duration
	// number keeps events of the same instant in the order they were planned.
	number uint64
	happen func()
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.number < other.number
}

// events is a binary heap. container/heap would allocate for every event, and
// this is the simulator's inner loop.
type events []event

func (h *events) push(e event) {
	*h = append(*h, e)
	heap, i := *h, len(*h)-1
	for ; i > 0 && e.before(heap[(i-1)/2]); i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = e
}

func (h *events) pop() event {
	heap := *h
	first, last := heap[0], heap[len(heap)-1]
	*h = heap[:len(heap)-1]
	i := 0
	for child := 1; child < len(*h); i, child = child, 2*child+1 {
		if child+1 < len(*h) && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(last) {
			break
		}
		heap[i] = heap[child]
	}
	heap[i] = last
	return first
}
