package pharmacy

import (
	"slices"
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
	// of is empty unless the line is a return or a waste. Its quantity is then negative, and comes off the dose with that id.
	of string
}

// chartedDrug is the tag of the order's dose. A drug has one, however it was spelled.
func (o *order) chartedDrug() string { return drugcode.Canonical(o.drug) }

func (o *order) dose() dose { return dose{quantity: o.quantity, orderedAt: o.orderedAt} }

func (d *dose) AppendBinary(to []byte) ([]byte, error) {
	kept := stored.Dose{Quantity: d.quantity, OrderedAt: d.orderedAt, Of: d.of}
	to = extend(to, kept.SizeVT())
	_, err := kept.MarshalToSizedBufferVT(to)
	return to, err
}

func (d *dose) UnmarshalBinary(encoded []byte) error {
	var kept stored.Dose
	err := kept.UnmarshalVTUnsafe(encoded)
	*d = dose{kept.Quantity, kept.OrderedAt, kept.Of}
	return err
}

// whatIsLeft returns the doses of some lines, less what has come off them. It may change the lines.
func whatIsLeft(lines []once.Entry[dose]) []once.Entry[dose] {
	for i := range lines {
		off := &lines[i]
		for j := 0; off.Value.quantity < 0 && j < len(lines); j++ {
			if from := &lines[j]; from.ID == off.Value.of && from.AdmittedAt.Equal(off.AdmittedAt) && from.Value.quantity >= -off.Value.quantity {
				from.Value.quantity, off.Value.quantity = from.Value.quantity+off.Value.quantity, 0
			}
		}
	}
	return slices.DeleteFunc(lines, func(line once.Entry[dose]) bool { return line.Value.quantity <= 0 })
}

// Doses is a patient's doses of the last 24 hours, as of one position.
type Doses struct {
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	Moves    uint64 `json:"moves,omitempty"`
	Doses    []Dose `json:"doses"`
}

// Dose is what is left of one order's release, or of a removal without an order.
type Dose struct {
	OrderID   string `json:"order_id"`
	Drug      string `json:"drug"`
	Quantity  int64  `json:"quantity"`
	OrderedAt string `json:"ordered_at"`
	// AdmittedAt is when the dose began to count.
	AdmittedAt time.Time `json:"admitted_at"`
}
