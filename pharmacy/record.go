package pharmacy

import (
	"bytes"
	"fmt"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// The states of an order that has not ended.
const (
	Pending = "pending"
	InDoubt = "in_doubt"
)

// Record is an order and what became of it.
type Record struct {
	Order
	Cell        string       `json:"cell"`
	Position    uint64       `json:"position"`
	Moves       uint64       `json:"moves,omitempty"`
	AdmittedAt  time.Time    `json:"admitted_at"`
	PlacedBy    string       `json:"placed_by,omitempty"`
	State       string       `json:"state"`
	Reason      string       `json:"reason,omitempty"`
	Fault       string       `json:"fault,omitempty"`
	DailyTotal  int64        `json:"daily_total,omitempty"`
	Replies     Replies      `json:"replies"`
	Resolutions []Resolution `json:"resolutions,omitempty"`
	// Created is no part of the record. It is set in the answer to the one request
	// that admitted the order.
	Created bool `json:"-"`
}

// Replies holds each agreed reply as the outside system gave it.
type Replies struct {
	Formulary json.RawMessage `json:"formulary,omitempty"`
	Cabinet   json.RawMessage `json:"cabinet,omitempty"`
	Billing   json.RawMessage `json:"billing,omitempty"`
	Register  json.RawMessage `json:"register,omitempty"`
}

// Resolution is a person's word on a call that was in doubt.
type Resolution struct {
	Call      string    `json:"call"`
	Performed bool      `json:"performed"`
	By        string    `json:"by"`
	Why       string    `json:"why"`
	At        time.Time `json:"at"`
}

// DecodeRecord reads what the engine keeps of an order.
func DecodeRecord(encoded []byte) (*Record, error) {
	var task wire.Task
	var order wire.Order
	if err := task.UnmarshalVTUnsafe(encoded); err != nil {
		return nil, err
	}
	if err := order.UnmarshalVTUnsafe(task.Request); err != nil {
		return nil, err
	}
	if len(task.Calls) != len(app.Calls) {
		return nil, fmt.Errorf("a record has %d calls", len(task.Calls))
	}
	record := &Record{
		Order: Order{
			Hospital: task.Tenant, OrderID: task.Id, Patient: order.Patient, Cabinet: order.Cabinet, Drug: order.Drug,
			Quantity: order.Quantity, OrderedAt: order.OrderedAt,
			Origin:   Origin{Door: order.Door, Namespace: order.Namespace, Sender: order.Sender, Occurrence: order.Occurrence},
			Validity: engine.Validity{NotBeforeNS: order.NotBeforeNs, NotAfterNS: order.NotAfterNs},
		},
		Cell: task.Cell, Position: task.Position, Moves: task.Moves, PlacedBy: task.PlacedBy, State: Pending, Fault: task.Fault,
		AdmittedAt: time.UnixMilli(task.AdmittedMs).UTC(),
		Replies:    Replies{task.Calls[0].Reply, task.Calls[1].Reply, task.Calls[2].Reply, task.Calls[3].Reply},
	}
	if total, noted := bytes.CutPrefix(task.Notes, []byte(`"daily_total":`)); noted {
		record.DailyTotal, _ = count(total)
	}
	for _, call := range task.Calls {
		if call.Binding.GetInDoubt() {
			record.State = InDoubt
		}
	}
	if task.EndedMs != 0 {
		record.State, record.Reason = task.Result, task.Reason
	}
	for _, r := range task.Resolutions {
		record.Resolutions = append(record.Resolutions, Resolution{
			Call: r.Reply.GetCall(), Performed: len(r.Reply.GetBody()) > 0, By: r.By, Why: r.Why, At: time.UnixMilli(r.AtMs).UTC(),
		})
	}
	return record, nil
}
