package pharmacy

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/drugcode"
)

// chart has each patient's recent doses, tagged with their drugs.
var chart = once.NewHistory[dose]("chart")

// A dose is a line of a chart.
type dose struct {
	quantity  int64
	orderedAt string
}

// chartedDrug is the tag of the order's dose. A drug has one, however it was spelled.
func (o order) chartedDrug() string { return drugcode.Canonical(o.drug) }

func (o order) dose() dose { return dose{o.quantity, o.orderedAt} }

func (d *dose) AppendBinary(to []byte) ([]byte, error) {
	encoded, err := (&wire.Dose{Quantity: d.quantity, OrderedAt: d.orderedAt}).MarshalVT()
	return extend(to, encoded), err
}

func (d *dose) UnmarshalBinary(encoded []byte) error {
	var stored wire.Dose
	err := stored.UnmarshalVTUnsafe(encoded)
	*d = dose{stored.Quantity, stored.OrderedAt}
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

// Chart is a patient's doses, still encoded.
type Chart struct {
	header  Doses
	reading engine.Reading
}

// ReadChart returns nil while an order up to the position may still release a
// dose for the patient.
func ReadChart(e *engine.Engine, hospital, patient string, position uint64) *Chart {
	reading, ready := e.Read(hospital, chart.ClaimOf(patient), position)
	if !ready {
		return nil
	}
	return &Chart{Doses{Cell: e.Cell(), Position: position, Moves: e.Moves(hospital)}, reading}
}

// Doses returns the recent ones, in position order.
func (c *Chart) Doses() (*Doses, error) {
	entries, err := chart.Decode(c.reading)
	answer := c.header
	answer.Doses = make([]Dose, len(entries))
	for i, entry := range entries {
		answer.Doses[i] = Dose{entry.ID, entry.Tag, entry.Value.quantity, entry.Value.orderedAt, entry.AdmittedAt}
	}
	return &answer, err
}
