package pharmacysim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// The stand-in formulary's drugs, by what they lead to.
const (
	PlainDrug      = "d0004" // billed
	FreeDrug       = "d0014" // neither billed nor registered
	ControlledDrug = "d0003" // billed and registered
)

var drugs = []string{
	PlainDrug, FreeDrug, ControlledDrug,
	"d0063",          // registered but free
	"d0010", "d0011", // these two interact, and have low limits
	"d0099", // not listed
}

// Order returns the request for an order, which must be well formed.
func Order(o history.Request) workload.Request {
	admit, err := pharmacytest.Admit(pharmacy.Order{
		Hospital: o.Hospital, OrderID: o.OrderID, Patient: o.Patient, Cabinet: o.Cabinet,
		Drug: o.Drug, Quantity: int64(o.Quantity), OrderedAt: o.OrderedAt, Prescription: o.Prescription, By: o.By,
	})
	if err != nil {
		panic(err)
	}
	return workload.Request{Tenant: o.Hospital, ID: o.OrderID, Stored: admit.Request, Own: o}
}

func orderOf(request workload.Request) history.Request { return request.Own.(history.Request) }

// drawOrder keeps to a few names, so that lanes, limits and interactions collide.
func drawOrder(at workload.Occasion) workload.Request {
	random := at.Random
	hospital, cabinet, drug := oneOf(random, at.Tenants...), random.IntN(at.Lanes), oneOf(random, drugs...)
	if at.Hot > 0 && random.Float64() < at.Hot {
		hospital, cabinet, drug = at.Tenants[0], 0, ControlledDrug
	}
	patient, quantity, date := random.IntN(at.Subjects), oneOf(random, 1, 1, 1, 2, 3), at.Now
	if random.Float64() < 0.1 {
		before, after := at.Window*5/4, 2*at.Ahead
		date = date.Add(time.Duration(random.Int64N(int64(before+after)+1)) - before)
	}
	return Order(history.Request{
		Hospital: hospital, OrderID: at.ID, Patient: fmt.Sprint("p", patient), Cabinet: fmt.Sprint("c", cabinet),
		Drug: drug, Quantity: quantity, OrderedAt: date.Format(time.RFC3339Nano),
	})
}

// rival keeps the date. With a later one, it would rightly be a new order once the first
// had expired.
func rival(first workload.Request, _ workload.Occasion) (workload.Request, bool) {
	o := orderOf(first)
	o.Quantity++
	return Order(o), true
}

// probe has a patient and a cabinet of its own, so no limit or empty bin can reject it.
func probe(at workload.Occasion) workload.Request {
	name := "probe-" + at.ID
	return Order(history.Request{
		Hospital: at.Tenants[0], OrderID: at.ID, Patient: name, Cabinet: name,
		Drug: ControlledDrug, Quantity: 1, OrderedAt: at.Now.Format(time.RFC3339Nano),
	})
}

// readDoses reads those of the order's patient.
func readDoses(e *engine.Engine, of workload.Request, position uint64) (doses any, ready bool, err error) {
	found, err := pharmacytest.ReadDoses(e, of.Tenant, orderOf(of).Patient, position)
	return found, found != nil, err
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
