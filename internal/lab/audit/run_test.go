package audit_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
)

type object = map[string]any

// run writes the evidence of one correct machine that takes orders in turn.
type run struct {
	audit.Evidence
	nowUS    int64
	cell     string
	hospital string
	position int
	doses    map[string][]history.Request // by hospital and patient
	taken    map[string]int               // by bin
	entries  map[string]int               // by bin
}

const stock = 10

var drugs = map[string]object{
	"plain":    {"listed": true, "max_daily": 8, "price_cents": 100},
	"free":     {"listed": true, "max_daily": 20},
	"opioid":   {"listed": true, "max_daily": 8, "price_cents": 300, "controlled": true, "interacts": []string{"sedative"}},
	"sedative": {"listed": true, "max_daily": 8, "interacts": []string{"opioid"}},
	"unlisted": {"listed": false},
}

func newRun() *run {
	return &run{
		Evidence: audit.Evidence{Actions: map[string][]history.Action{}, Stock: stock},
		nowUS:    time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC).UnixMicro(), cell: "a", hospital: "h",
		doses: map[string][]history.Request{}, taken: map[string]int{}, entries: map[string]int{},
	}
}

// cleanRun has an order of each outcome, and a read of each kind.
func cleanRun() *run {
	r := newRun()
	r.place("first", "ann", "plain", 3)
	r.place("second", "ann", "plain", 4)
	r.place("over", "ann", "plain", 2)
	r.place("opioid1", "bob", "opioid", 1)
	r.place("opioid2", "cy", "opioid", 2)
	r.place("clash", "bob", "sedative", 1)
	r.place("unlisted", "bob", "unlisted", 1)
	r.place("empty", "cy", "plain", 4)
	r.place("gratis", "cy", "free", 1)
	r.read("ann")
	r.again("get", "second", 200, nil)
	r.again("order", "opioid1", 200, nil)
	return r
}

func encode(v any) json.RawMessage {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}

// with returns a JSON object with some fields replaced, or removed by nil.
func with(text json.RawMessage, changes object) json.RawMessage {
	var fields object
	if err := json.Unmarshal(text, &fields); err != nil {
		panic(err)
	}
	maps.Copy(fields, changes)
	maps.DeleteFunc(fields, func(_ string, v any) bool { return v == nil })
	return encode(fields)
}

func (r *run) wait(d time.Duration) { r.nowUS += d.Microseconds() }

func (r *run) attempt(op string, request history.Request, status int, body json.RawMessage) {
	r.Attempts = append(r.Attempts, history.Attempt{Op: op, Request: request, StartUS: r.nowUS, EndUS: r.nowUS + 50, HTTP: status, Body: body})
	r.nowUS += 100
}

func (r *run) place(id, patient, drug string, quantity int) {
	o := history.Request{Hospital: r.hospital, OrderID: id, Patient: patient, Cabinet: "c", Drug: drug, Quantity: quantity,
		OrderedAt: time.UnixMicro(r.nowUS).UTC().Format(time.RFC3339Nano)}
	r.position++
	replies := object{}
	record := object{"cell": r.cell, "position": r.position, "admitted_at": o.OrderedAt, "state": "dispensed", "replies": replies}
	if reason := r.serve(o, record, replies); reason != "" {
		record["state"], record["reason"] = "rejected", reason
	}
	r.attempt("order", o, 200, with(encode(o), record))
}

func (r *run) serve(o history.Request, record, replies object) (reason string) {
	call := func(system string, request, reply object) {
		request["hospital"], request["order_id"], request["drug"] = o.Hospital, o.OrderID, o.Drug
		reply["ref"] = fmt.Sprint(system, r.nowUS)
		replies[system] = reply
		r.Actions[system] = append(r.Actions[system], history.Action{Call: o.OrderID, Request: encode(request), Reply: encode(reply), AtUS: r.nowUS})
	}
	drug := drugs[o.Drug]
	call("formulary", object{}, maps.Clone(drug))
	if drug["listed"] == false {
		return "not_on_formulary"
	}
	total := o.Quantity
	interacts, _ := drug["interacts"].([]string)
	for _, dose := range r.recent(o.Patient) {
		if slices.Contains(interacts, dose.Drug) {
			return "interaction"
		} else if dose.Drug == o.Drug {
			total += dose.Quantity
		}
	}
	if total > drug["max_daily"].(int) {
		return "dose_limit"
	}
	record["daily_total"] = total
	bin := o.Hospital + o.Drug
	released := r.taken[bin]+o.Quantity <= r.Stock
	if released {
		r.taken[bin] += o.Quantity
		r.doses[o.Hospital+o.Patient] = append(r.doses[o.Hospital+o.Patient], o)
	}
	remaining := r.Stock - r.taken[bin]
	call("cabinet", object{"cabinet": o.Cabinet, "quantity": o.Quantity, "patient": o.Patient, "daily_total": total},
		object{"released": released, "remaining": remaining})
	if !released {
		return "out_of_stock"
	}
	if price, ok := drug["price_cents"].(int); ok {
		call("billing", object{"patient": o.Patient, "amount_cents": price * o.Quantity}, object{})
	}
	if drug["controlled"] == true {
		r.entries[bin]++
		call("register", object{"cabinet": o.Cabinet, "quantity": o.Quantity, "patient": o.Patient, "remaining": remaining},
			object{"entry": r.entries[bin]})
	}
	return ""
}

func (r *run) recent(patient string) []history.Request {
	return slices.DeleteFunc(slices.Clone(r.doses[r.hospital+patient]), func(dose history.Request) bool {
		at, _ := time.Parse(time.RFC3339, dose.OrderedAt)
		return time.UnixMicro(r.nowUS).Sub(at) >= 24*time.Hour
	})
}

// read lists the patient's recent doses, but for those named.
func (r *run) read(patient string, except ...string) *history.Attempt {
	var doses []json.RawMessage
	for _, dose := range r.recent(patient) {
		if !slices.Contains(except, dose.OrderID) {
			doses = append(doses, with(encode(dose), object{"admitted_at": dose.OrderedAt}))
		}
	}
	r.attempt("doses", history.Request{Hospital: r.hospital, Patient: patient}, 200,
		encode(object{"cell": r.cell, "position": r.position, "doses": doses}))
	return &r.Attempts[len(r.Attempts)-1]
}

// again gets or resends an order, and is answered with its record, changed so.
func (r *run) again(op, id string, status int, changes object) {
	first := r.first(id)
	r.attempt(op, first.Request, status, with(first.Body, changes))
}

func (r *run) first(id string) *history.Attempt {
	return &r.Attempts[slices.IndexFunc(r.Attempts, func(a history.Attempt) bool { return a.Request.OrderID == id })]
}

// tell changes the first answer about an order.
func (r *run) tell(id string, status int, changes object) {
	a := r.first(id)
	a.HTTP, a.Body = status, with(a.Body, changes)
	if status == 424 {
		a.Body = encode(object{"order": a.Body})
	}
}

// tellReply changes one reply in the first answer about an order.
func (r *run) tellReply(id, system string, reply any) {
	var record struct{ Replies json.RawMessage }
	if err := json.Unmarshal(r.first(id).Body, &record); err != nil {
		panic(err)
	}
	r.tell(id, 200, object{"replies": with(record.Replies, object{system: reply})})
}

func (r *run) line(system, id string) *history.Action {
	log := r.Actions[system]
	return &log[slices.IndexFunc(log, func(a history.Action) bool { return a.Call == id })]
}

func (r *run) repeatLine(system, id string, changes object) {
	line := *r.line(system, id)
	line.Call, line.Request = "another", with(line.Request, changes)
	r.Actions[system] = append(r.Actions[system], line)
}

func (r *run) voidLine(system, id string) { *r.line(system, id) = history.Action{Call: id, Void: true} }

func (r *run) swapLines(system, a, b string) {
	x, y := r.line(system, a), r.line(system, b)
	*x, *y = *y, *x
}
