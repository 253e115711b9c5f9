package pharmacy

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"unidose/internal/engine"
	"unidose/internal/wire"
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
	request := &wire.Order{
		Patient: o.Patient, Cabinet: o.Cabinet, Drug: o.Drug, Quantity: o.Quantity,
		Door: o.Door, Sender: o.Sender, Namespace: o.Namespace, Occurrence: o.Occurrence,
		NotBeforeNs: o.Validity.NotBeforeNS, NotAfterNs: o.Validity.NotAfterNS,
	}
	if err := o.encodeDate(request); err != nil {
		return nil, err
	}
	return &wire.Admit{Group: o.Hospital, Id: o.OrderID, Request: wire.Marshal(request)}, nil
}

// Rules plugs the pharmacy into the engine. A hospital is a group, an order a
// task, and a patient a subject.
type Rules struct{}

// Start implements engine.Rules.
func (Rules) Start(request []byte) (engine.Program, error) {
	o := &order{}
	if err := o.UnmarshalVTUnsafe(request); err != nil {
		return nil, err
	}
	if o.Quantity < 1 || o.Quantity > maxQuantity {
		return nil, errors.New("an order's quantity is out of range")
	}
	return o, nil
}

// An order is the engine's Program for one order.
type order struct {
	wire.Order
	// The replies, decoded once.
	drug listing
	bin  release
}

// Same implements engine.Program.
func (o *order) Same(other engine.Program) bool {
	p := other.(*order)
	return o.Patient == p.Patient && o.Cabinet == p.Cabinet && o.Drug == p.Drug &&
		o.Quantity == p.Quantity && o.sameDate(p) && o.sameOrigin(p)
}

// maxPriceCents keeps every amount within an int64.
const maxPriceCents = math.MaxInt64 / maxQuantity
