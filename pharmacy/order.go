package pharmacy

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Order is one release of doses, as a front door receives it.
type Order struct {
	Hospital  string `json:"hospital"`
	OrderID   string `json:"order_id"`
	Patient   string `json:"patient"`
	Cabinet   string `json:"cabinet"`
	Drug      string `json:"drug"`
	Quantity  int64  `json:"quantity"`
	OrderedAt string `json:"ordered_at"`
	// Undated says that the sender gave the order no time, so the cell gives it its own.
	// OrderedAt is then empty, or is when the message was sent, which a resend may change.
	Undated bool `json:"-"`
	Origin
	Validity engine.Validity `json:"-"`
}

const (
	maxQuantity   = 1000
	maxNameLength = 64
)

// FieldError names the field that makes a request bad. It never quotes the value.
type FieldError struct{ Field, Problem string }

func (e *FieldError) Error() string { return e.Field + " " + e.Problem }

// CheckName returns a *FieldError unless the value can be an id.
func CheckName(field, value string) error {
	allowed := func(r rune) bool {
		return r >= 'a' && r <= 'z' || r >= 'A' && r <= 'Z' || r >= '0' && r <= '9' || r == '.' || r == '_' || r == '-'
	}
	if value == "" {
		return &FieldError{field, "is required"}
	}
	if len(value) > maxNameLength || strings.TrimFunc(value, allowed) != "" || strings.Trim(value, ".") == "" {
		return &FieldError{field, fmt.Sprintf("must be 1 to %d of A-Z a-z 0-9 . _ - and not dots alone", maxNameLength)}
	}
	return nil
}

// Admit returns the command that places the order, or a *FieldError.
func (o Order) Admit() (*wire.Admit, error) {
	for _, name := range [...][2]string{
		{"hospital", o.Hospital}, {"order_id", o.OrderID}, {"patient", o.Patient}, {"cabinet", o.Cabinet}, {"drug", o.Drug},
	} {
		if err := CheckName(name[0], name[1]); err != nil {
			return nil, err
		}
	}
	if o.Quantity < 1 || o.Quantity > maxQuantity {
		return nil, &FieldError{"quantity", fmt.Sprintf("must be a whole number from 1 to %d", maxQuantity)}
	}
	if err := o.Origin.check(); err != nil {
		return nil, err
	}
	request := &order{patient: o.Patient, cabinet: o.Cabinet, drug: o.Drug, quantity: o.Quantity, origin: o.Origin, validity: o.Validity}
	if err := o.encodeDate(request); err != nil {
		return nil, err
	}
	encoded, err := request.AppendBinary(nil)
	return &wire.Admit{Tenant: o.Hospital, Id: o.OrderID, Request: encoded}, err
}

// An order is a task's request, as the cell keeps it.
type order struct {
	patient, cabinet, drug string
	quantity               int64
	// orderedAt is as the client wrote it. An undated order has none until it is admitted.
	orderedAt   string
	orderedAtNS int64
	// sentAtNS is when the message of an undated order says that it was sent, if it says.
	sentAtNS *int64
	origin   Origin
	validity engine.Validity
}

func (o *order) AppendBinary(to []byte) ([]byte, error) {
	encoded, err := (&wire.Order{
		Patient: o.patient, Cabinet: o.cabinet, Drug: o.drug, Quantity: o.quantity,
		OrderedAt: o.orderedAt, OrderedAtNs: o.orderedAtNS, SentAtNs: o.sentAtNS,
		Door: o.origin.Door, Sender: o.origin.Sender, Namespace: o.origin.Namespace, Occurrence: o.origin.Occurrence,
		NotBeforeNs: o.validity.NotBeforeNS, NotAfterNs: o.validity.NotAfterNS,
	}).MarshalVT()
	return extend(to, encoded), err
}

func (o *order) UnmarshalBinary(encoded []byte) error {
	var s wire.Order
	err := s.UnmarshalVTUnsafe(encoded)
	*o = order{
		patient: s.Patient, cabinet: s.Cabinet, drug: s.Drug, quantity: s.Quantity,
		orderedAt: s.OrderedAt, orderedAtNS: s.OrderedAtNs, sentAtNS: s.SentAtNs,
		origin:   Origin{Door: s.Door, Sender: s.Sender, Namespace: s.Namespace, Occurrence: s.Occurrence},
		validity: engine.Validity{NotBeforeNS: s.NotBeforeNs, NotAfterNS: s.NotAfterNs},
	}
	return err
}

// extend is append, without the copy when there is nothing to append to.
func extend(to, more []byte) []byte {
	if len(to) == 0 {
		return more
	}
	return append(to, more...)
}

func (o order) check() error {
	if o.quantity < 1 || o.quantity > maxQuantity {
		return errors.New("an order's quantity is out of range")
	}
	return nil
}

func (o order) isResentBy(p order) bool {
	return o.patient == p.patient && o.cabinet == p.cabinet && o.drug == p.drug &&
		o.quantity == p.quantity && o.sameDate(p) && o.sameOrigin(p)
}

// maxPriceCents keeps every amount within an int64.
const maxPriceCents = math.MaxInt64 / maxQuantity
