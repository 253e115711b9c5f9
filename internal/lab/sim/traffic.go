package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/lab/history"
)

// The stand-in formulary's drugs, by what they lead to.
const (
	plainDrug      = "d0004" // billed
	freeDrug       = "d0014" // neither billed nor registered
	controlledDrug = "d0003" // billed and registered
)

var drugs = []string{
	plainDrug, freeDrug, controlledDrug,
	"d0063",          // registered but free
	"d0010", "d0011", // these two interact, and have low limits
	"d0099", // not listed
}

// traffic keeps to a few names, so that lanes, limits and interactions collide.
type traffic struct {
	orders, hospitals, patients, cabinets int
	// burst is the most orders that are placed at once.
	burst int
	// hot is the share of orders that go to one bin of a controlled drug.
	hot float64
}

func drawTraffic(random *rand.Rand) traffic {
	return traffic{
		orders: oneOf(random, 20, 50, 100), hospitals: oneOf(random, 1, 2, 3), patients: oneOf(random, 2, 6, 40),
		cabinets: oneOf(random, 1, 2), burst: oneOf(random, 1, 4, 12), hot: oneOf(random, 0, 0.3, 0.9),
	}
}

// newOrder is dated now. Hospitals are dealt out to the cells in turn.
func (w *world) newOrder(hospital int, patient, cabinet, drug string) *order {
	o := &order{cell: w.cells[hospital%len(w.cells)], Request: history.Request{
		Hospital: fmt.Sprint("h", hospital), OrderID: fmt.Sprint("o", len(w.orders)),
		Patient: patient, Cabinet: cabinet, Drug: drug, Quantity: 1, OrderedAt: w.clock().Format(time.RFC3339Nano),
	}}
	w.orders = append(w.orders, o)
	return o
}

// playTraffic spreads the orders over the storm.
func (w *world) playTraffic() {
	t := w.setup.traffic
	for left := t.orders; left > 0; {
		at := w.between(0, w.setup.storm)
		for range 1 + w.random.IntN(t.burst) {
			w.after(min(w.setup.storm, at+w.between(0, 30*ms)), w.playOrder)
			left--
		}
	}
}

func (w *world) drawOrder() *order {
	t, random := w.setup.traffic, w.random
	hospital, cabinet, drug := random.IntN(t.hospitals), random.IntN(t.cabinets), oneOf(random, drugs...)
	if w.chance(t.hot) {
		hospital, cabinet, drug = 0, 0, controlledDrug
	}
	o := w.newOrder(hospital, fmt.Sprint("p", random.IntN(t.patients)), fmt.Sprint("c", cabinet), drug)
	o.Quantity = oneOf(random, 1, 1, 1, 2, 3)
	if w.chance(0.1) {
		o.OrderedAt = w.clock().Add(w.between(-w.setup.window*5/4, 2*w.setup.ahead)).Format(time.RFC3339Nano)
	}
	return o
}

// playOrder places an order, and plans what else its hospital does about it.
func (w *world) playOrder() {
	o := w.drawOrder()
	w.place(o)
	sometimes := func(share float64, act func(*replicaNode)) {
		if w.chance(share) {
			w.later(w.spread(ms, w.setup.storm), func() { act(oneOf(w.random, o.cell.replicas...)) })
		}
	}
	sometimes(0.3, func(r *replicaNode) { w.put(o, r, w.patience(), func() {}) })
	sometimes(0.3, func(r *replicaNode) { w.get(o, r) })
	sometimes(0.3, func(r *replicaNode) { w.readDoses(o, r) })
	sometimes(0.05, func(*replicaNode) {
		// It keeps the date. With a later one, it would rightly be a new order
		// once the first had expired.
		rival := &order{Request: o.Request, cell: o.cell}
		rival.Quantity++
		w.orders = append(w.orders, rival)
		w.place(rival)
	})
}
