package pharmacy

import (
	"time"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
	"larchfield.example/unidose/pharmacy/stored"
)

// chart has each patient's recent doses, tagged with their drugs.
var chart = once.NewHistory[dose]("chart")

// A dose is a line of a chart.
type dose struct {
	quantity  int64
	orderedAt string
}

// chartedDrug is the tag of the order's dose. A drug has one, however it was spelled.
func (o *order) chartedDrug() string { return drugcode.Canonical(o.drug) }

func (o *order) dose() dose { return dose{o.quantity, o.orderedAt} }

func (d *dose) AppendBinary(to []byte) ([]byte, error) {
	kept := stored.Dose{Quantity: d.quantity, OrderedAt: d.orderedAt}
	to = extend(to, kept.SizeVT())
	_, err := kept.MarshalToSizedBufferVT(to)
	return to, err
}

func (d *dose) UnmarshalBinary(encoded []byte) error {
	var kept stored.Dose
	err := kept.UnmarshalVTUnsafe(encoded)
	*d = dose{kept.Quantity, kept.OrderedAt}
	return err
}

// Doses is a patient's doses of the last 24 hours, as of one position.
type Doses struct {
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	Moves    uint64 `json:"moves,omitempty"`
	Doses    []Dose `json:"doses"`
}

// Dose is one order's release.
type Dose struct {
	OrderID   string `json:"order_id"`
	Drug      string `json:"drug"`
	Quantity  int64  `json:"quantity"`
	OrderedAt string `json:"ordered_at"`
	// AdmittedAt is when the dose began to count.
	AdmittedAt time.Time `json:"admitted_at"`
}
