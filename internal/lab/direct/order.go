package direct

import (
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/client"
)

// Call is a request for one outside system.
type Call struct {
	System  string
	request request
}

type request struct {
	Hospital    string `json:"hospital"`
	OrderID     string `json:"order_id"`
	Patient     string `json:"patient,omitempty"`
	Cabinet     string `json:"cabinet,omitempty"`
	Drug        string `json:"drug"`
	Quantity    int    `json:"quantity,omitempty"`
	DailyTotal  int    `json:"daily_total,omitempty"`
	AmountCents int    `json:"amount_cents,omitempty"`
	Remaining   *int   `json:"remaining,omitempty"`
}

// reply has the fields that are acted on, of the formulary and the cabinet.
type reply struct {
	Listed     bool     `json:"listed"`
	MaxDaily   int      `json:"max_daily"`
	Interacts  []string `json:"interacts"`
	Controlled bool     `json:"controlled"`
	PriceCents int      `json:"price_cents"`
	Released   bool     `json:"released"`
	Remaining  int      `json:"remaining"`
}

// Runtime is what an order needs from whatever runs it.
type Runtime interface {
	// Perform makes the calls side by side, and returns their replies in order.
	Perform(calls ...Call) ([][]byte, error)
	// Reserve and Cancel are those of the patient's Chart.
	Reserve(Dose) (Ruling, error)
	Cancel(Dose) error
}

// Take runs an order by the steps of the contract, and returns its record.
func Take(runtime Runtime, order client.Order) (client.Record, error) {
	t := taking{runtime, client.Record{Order: order, State: client.Dispensed, Replies: map[string]json.RawMessage{}}}
	reason, err := t.steps()
	if reason != "" {
		t.record.State, t.record.Reason = client.Rejected, reason
	}
	return t.record, err
}

type taking struct {
	Runtime
	record client.Record
}

// steps returns the reason if the order is rejected.
func (t *taking) steps() (reason string, err error) {
	o := t.record.Order
	drug, err := t.perform(Call{"formulary", request{}})
	if err != nil || !drug.Listed {
		return "not_on_formulary", err
	}
	dose := Dose{Order: o, MaxDaily: drug.MaxDaily, Interacts: drug.Interacts}
	ruling, err := t.Reserve(dose)
	if err != nil || ruling.Reason != "" {
		return ruling.Reason, err
	}
	t.record.DailyTotal = ruling.DailyTotal
	bin, err := t.perform(Call{"cabinet", request{Patient: o.Patient, Cabinet: o.Cabinet, Quantity: o.Quantity, DailyTotal: ruling.DailyTotal}})
	if err != nil {
		return "", err
	}
	if !bin.Released {
		return "out_of_stock", t.Cancel(dose)
	}
	var last []Call
	if drug.PriceCents > 0 {
		last = append(last, Call{"billing", request{Patient: o.Patient, AmountCents: drug.PriceCents * o.Quantity}})
	}
	if drug.Controlled {
		last = append(last, Call{"register", request{Patient: o.Patient, Cabinet: o.Cabinet, Quantity: o.Quantity, Remaining: &bin.Remaining}})
	}
	_, err = t.perform(last...)
	return "", err
}

// perform fills in what all requests share, and returns the first reply.
func (t *taking) perform(calls ...Call) (first reply, err error) {
	if len(calls) == 0 {
		return first, nil
	}
	for i := range calls {
		r := &calls[i].request
		r.Hospital, r.OrderID, r.Drug = t.record.Hospital, t.record.OrderID, t.record.Drug
	}
	replies, err := t.Perform(calls...)
	if err != nil {
		return first, err
	}
	for i, call := range calls {
		t.record.Replies[call.System] = replies[i]
	}
	return first, json.Unmarshal(replies[0], &first)
}

// Dose is an order with what the formulary said of its drug.
type Dose struct {
	client.Order
	MaxDaily  int      `json:"max_daily"`
	Interacts []string `json:"interacts"`
}

// Ruling has a Reason if the dose is refused.
type Ruling struct {
	Reason     string `json:"reason"`
	DailyTotal int    `json:"daily_total"`
}

// Chart is one patient's doses. A dose counts from before the cabinet is called,
// so that no order need wait for another.
type Chart []client.Dose

// Reserve adds the dose unless it interacts or passes its limit.
func (c *Chart) Reserve(dose Dose) Ruling {
	total := dose.Quantity
	for _, earlier := range *c {
		switch {
		case !earlier.OrderedAt.After(dose.OrderedAt.Add(-24 * time.Hour)):
		case slices.Contains(dose.Interacts, earlier.Drug):
			return Ruling{Reason: "interaction"}
		case earlier.Drug == dose.Drug:
			total += earlier.Quantity
		}
	}
	if total > dose.MaxDaily {
		return Ruling{Reason: "dose_limit"}
	}
	*c = append(*c, client.Dose{OrderID: dose.OrderID, Drug: dose.Drug, Quantity: dose.Quantity, OrderedAt: dose.OrderedAt})
	return Ruling{DailyTotal: total}
}

// Cancel removes a dose that the cabinet did not release.
func (c *Chart) Cancel(dose Dose) {
	*c = slices.DeleteFunc(*c, func(d client.Dose) bool { return d.OrderID == dose.OrderID })
}
