package pharmacy

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// This file is all that a door does with a movement. It only translates a message into a Movement.

// Recorded is the state of a movement whose calls have all been answered.
const Recorded = once.Recorded

// A Movement is what a cabinet reports. ID is the cabinet's own number for it, and At is in RFC 3339.
type Movement struct {
	Hospital string `json:"hospital"`
	ID       string `json:"movement"`
	Kind     string `json:"kind"`
	Patient  string `json:"patient"`
	Cabinet  string `json:"cabinet"`
	Drug     string `json:"drug"`
	Quantity int64  `json:"quantity"`
	At       string `json:"at"`
	By       string `json:"by"`
	Witness  string `json:"witness,omitempty"`
	// OrderID may name an order, or a removal by its once.FactID.
	OrderID string `json:"order_id,omitempty"`
	// Prescription may be the same as OrderID, if the sender can't tell which that is.
	Prescription string `json:"prescription,omitempty"`
	// OtherID, unless empty, says that its sender may give several movements one ID, and is this one's alone. It is taken if the ID
	// is that of a movement of another kind or time.
	OtherID string `json:"-"`
}

// MovementRecord is a movement and what has become of it.
type MovementRecord struct {
	Movement
	State string `json:"state"`
	// Effect is NewDose, SameDose, CameOff or NoEffect. It is empty while the movement waits for an order's cabinet call.
	Effect string `json:"effect,omitempty"`
	// CountedUnder is the prescription of the dose that it is, or has come off, if there is one.
	CountedUnder string `json:"counted_under,omitempty"`
	// Dose is the id of the one that it has come off, if it named only that one's prescription.
	Dose       string                     `json:"dose,omitempty"`
	Cell       string                     `json:"cell"`
	Position   uint64                     `json:"position"`
	Moves      uint64                     `json:"moves,omitempty"`
	AdmittedAt time.Time                  `json:"admitted_at"`
	PlacedBy   string                     `json:"placed_by,omitempty"`
	Replies    map[string]json.RawMessage `json:"replies"`
	// Raised has the kind of each incident that it has raised.
	Raised []string `json:"raised,omitempty"`
	// Created is as in a Record.
	Created bool `json:"-"`
}

// AsRecord shows a removal as an order that has been dispensed.
func (m *MovementRecord) AsRecord() *Record {
	at, _ := ParseDate(m.At)
	return &Record{
		Order: Order{
			Hospital: m.Hospital, OrderID: once.FactID(m.ID), Patient: m.Patient, Cabinet: m.Cabinet, Drug: m.Drug, Quantity: m.Quantity,
			OrderedAt: m.At, Prescription: m.CountedUnder, By: m.By,
		},
		State: Dispensed, Origins: []Origin{{}}, AdmittedAt: m.AdmittedAt, EndedAt: m.AdmittedAt, ReleasedAt: at, AnsweredAt: m.AdmittedAt, released: true,
	}
}

// ErrNoMovement is the answer to a read of one that has no record.
var ErrNoMovement = once.NotFound("there is no such movement")

// Request returns the movement as a cell takes it, or a *once.FieldError.
func (m Movement) Request() (Request, error) {
	at, err := momentOf("at", m.At)
	if err = cmp.Or(once.CheckName("movement", m.ID), m.check(), err); err != nil {
		return order{}, err
	}
	if m.Prescription == m.OrderID { // Only a sender's own id can be a prescription's.
		if m.Prescription = once.SendersID(m.OrderID); once.IsFact(m.OrderID) {
			m.Prescription = ""
		}
	}
	request, err := Order{
		Hospital: m.Hospital, OrderID: m.ID, Patient: m.Patient, Cabinet: m.Cabinet, Drug: m.Drug, Quantity: m.Quantity,
		OrderedAt: at.Text, Prescription: m.Prescription, By: m.By,
	}.Request()
	request.movement = encodeMovement(&stored.Movement{Kind: m.Kind, Witness: m.Witness, OrderId: m.OrderID})
	return request, err
}

func isKindOfMovement(kind string) bool {
	return slices.Contains([]string{Taken, Returned, Wasted}, kind)
}

func (m Movement) check() error {
	switch {
	case !isKindOfMovement(m.Kind):
		return &once.FieldError{Field: "kind", Problem: "must be taken, returned or wasted"}
	case strings.TrimSpace(m.By) == "":
		return &once.FieldError{Field: "by", Problem: "is required"}
	case CheckBy(m.Witness) != nil, m.Witness != "" && strings.TrimSpace(m.Witness) == "":
		return &once.FieldError{Field: "witness", Problem: "must be 1 to 64 bytes of printable text, or left out"}
	case m.OrderID == "":
		return nil
	case once.IsFact(m.OrderID):
		return once.CheckName("order_id", strings.TrimSuffix(m.OrderID, once.FactID("")))
	}
	return once.CheckName("order_id", once.SendersID(m.OrderID))
}

// Report records a movement, unless it was recorded before, and waits for its calls. After wait it returns
// the record as it stands. A *once.FieldError or a *once.ConflictError refuses it for good, and changes nothing.
func (s Service) Report(ctx context.Context, grant once.Grant, m Movement, wait time.Duration) (*MovementRecord, error) {
	request, err := m.Request()
	if err = cmp.Or(s.MaySubmit(grant, m.Hospital), err); err != nil {
		return nil, err
	}
	record, err := s.reportUnderEither(ctx, grant, m, request, wait)
	switch {
	case errors.Is(err, once.ErrTaken):
		return nil, &once.ConflictError{Why: "that id is taken by a different movement"}
	case err != nil:
		return nil, tooFarAhead("at", err)
	}
	return showMovement(record), nil
}

// reportUnderEither looks under the OtherID first. That record may outlast the first with the ID, and its resend must still find it.
func (s Service) reportUnderEither(ctx context.Context, grant once.Grant, m Movement, request order, wait time.Duration) (*once.Record[order], error) {
	report := func(id string) (*once.Record[order], error) {
		return s.Server.Report(ctx, grant, m.Hospital, id, request, wait)
	}
	if m.OtherID == "" {
		return report(m.ID)
	}
	if _, err := s.Holder(ctx, grant, m.Hospital, once.FactID(m.OtherID)); err == nil {
		return report(m.OtherID)
	} else if !errors.Is(err, once.ErrNotFound) {
		return nil, err
	}
	record, refusal := report(m.ID)
	if !errors.Is(refusal, once.ErrTaken) {
		return record, refusal
	}
	switch first, err := s.Holder(ctx, grant, m.Hospital, once.FactID(m.ID)); {
	case errors.Is(err, once.ErrNotFound): // It has just expired.
		return nil, once.ErrUnavailable
	case err != nil:
		return nil, err
	case first.Request.orderedAtNS == request.orderedAtNS && first.Request.asMovement().Kind == m.Kind:
		return nil, refusal
	}
	return report(m.OtherID)
}

// Movement returns the record of one, in any state.
func (s Service) Movement(ctx context.Context, grant once.Grant, hospital, id string) (*MovementRecord, error) {
	if err := cmp.Or(s.MayRead(grant, hospital), once.CheckName("movement", id)); err != nil {
		return nil, err
	}
	record, err := s.Server.Get(ctx, grant, hospital, once.FactID(id))
	switch {
	case errors.Is(err, once.ErrNotFound):
		return nil, ErrNoMovement
	case err != nil:
		return nil, err
	}
	return showMovement(record), nil
}

func showMovement(r *once.Record[order]) *MovementRecord {
	m := r.Request.asMovement()
	shown := &MovementRecord{
		Movement: Movement{r.Tenant, strings.TrimSuffix(r.ID, once.FactID("")), m.Kind, m.patient, m.cabinet, m.drug, m.quantity, m.orderedAt, m.by, m.Witness, m.OrderId, m.prescription, ""},
		State:    r.State, Effect: effectIn(r.Note("effect")), Cell: r.Cell, Position: r.Position, Moves: r.Moves, AdmittedAt: r.AdmittedAt, PlacedBy: r.PlacedBy,
		Replies: map[string]json.RawMessage{}, Raised: r.Raised, Created: r.Created, CountedUnder: m.countedUnder(r.Note(countedUnder)), Dose: effectIn(r.Note(foundDose)),
	}
	for _, call := range []once.AnyCall{formulary, billing, register} {
		if reply := r.Reply(call); len(reply) > 0 {
			shown.Replies[call.Name()] = reply
		}
	}
	return shown
}

// show has the parts of a movement in a member of their own, since a record and an event have a kind and an order_id too.
func (m movement) show(to object) object {
	inner := object(append(to.field("movement"), '{')).anyText("kind", m.Kind).unlessEmpty("witness", m.Witness).unlessEmpty("order_id", m.OrderId)
	return append(inner.end(), ',')
}
