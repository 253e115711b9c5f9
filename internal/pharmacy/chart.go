package pharmacy

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"unidose/internal/engine"
	"unidose/internal/wire"
)

// A chart is an encoded wire.Chart. Every order reads one and most add to it, so
// it is taken a dose at a time and never decoded whole.

// eachDose calls visit with the doses in the order that they were released, until it
// returns false. The second argument is a chart of that dose alone.
func eachDose(store engine.Store, chart []byte, visit func(dose dose, alone []byte) bool) {
	if err := decodeChart(chart, visit); err != nil {
		store.Damaged(err)
	}
}

func decodeChart(chart []byte, visit func(dose dose, alone []byte) bool) error {
	for len(chart) > 0 {
		var decoded wire.Dose
		field, rest, err := wire.CutField(chart)
		if err == nil {
			err = decoded.UnmarshalVTUnsafe(field.Content)
		}
		if err != nil {
			return fmt.Errorf("decoding a chart: %w", err)
		}
		d := dose{decoded.OrderId, decoded.Drug, decoded.OrderedAt, decoded.Quantity, decoded.AdmittedMs, decoded.Position, decoded.Incident}
		if !visit(d, field.Whole) {
			break
		}
		chart = rest
	}
	return nil
}

// A dose is a line of a chart.
type dose struct {
	orderID, drug, orderedAt string
	quantity, admittedMS     int64
	position                 uint64
	// incident is set for a dose that no record shows.
	incident string
}

// counts reports whether an order up to the position released it, and was admitted after sinceMS.
func (d dose) counts(position uint64, sinceMS int64) bool {
	return d.position <= position && d.admittedMS > sinceMS
}

// outlived reports whether no order can find a dose of that time recent any more.
func outlived(store engine.Store, admittedMS int64) bool {
	return admittedMS <= store.WindowStartMS(store.LateMS())
}

// appendLiving copies the doses of a chart that are not outlived.
func appendLiving(living []byte, store engine.Store, chart []byte) []byte {
	eachDose(store, chart, func(dose dose, alone []byte) bool {
		if !outlived(store, dose.admittedMS) {
			living = append(living, alone...)
		}
		return true
	})
	return living
}

// recentDoses yields the doses that orders up to the position released, and that
// were admitted within the window before atMS. The chart can hold later ones, since
// orders for unrelated drugs pass each other.
//
// A dose counts from its admission and not from ordered_at, which is only the
// sender's word and may be a day before the drawer opens.
func recentDoses(store engine.Store, patient string, position uint64, atMS int64) iter.Seq[dose] {
	return func(yield func(dose) bool) {
		sinceMS := store.WindowStartMS(atMS)
		eachDose(store, store.Get(patient), func(dose dose, _ []byte) bool {
			return !dose.counts(position, sinceMS) || yield(dose)
		})
	}
}

func (o *order) chartDose(store engine.Store, record *wire.Task, position uint64) {
	const usualDoseBytes = 96
	before := store.Get(o.Patient)
	chart := appendLiving(make([]byte, 0, len(before)+usualDoseBytes), store, before)
	if !outlived(store, record.AdmittedMs) {
		chart = wire.AppendField(chart, wire.ChartDoses, &wire.Dose{
			Position: position, OrderId: record.Id, Drug: o.Drug, Quantity: o.Quantity,
			OrderedAt: o.OrderedAt, AdmittedMs: record.AdmittedMs,
		})
	}
	store.Set(o.Patient, chart)
}

// Adopt implements engine.Program. An order that released a dose always ends
// dispensed, so a hospital's charts follow from its records.
func (o *order) Adopt(record *wire.Task, position uint64, store engine.Store) {
	if record.Result == Dispensed {
		o.chartDose(store, record, position)
	}
}

// Forget implements engine.Program. Retention outlasts every dose's use, so the
// chart is gone with the patient's last record.
func (o *order) Forget(store engine.Store) {
	if chart := store.Get(o.Patient); chart != nil {
		store.Set(o.Patient, appendLiving(nil, store, chart))
	}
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

// Chart is a patient's doses, still encoded. It shares nothing that the engine will
// change, so a long one can be decoded without holding up any order.
type Chart struct {
	header  Doses
	encoded []byte
	sinceMS int64
}

// ReadChart returns nil while an order up to the position may still release a
// dose for the patient. To answer without it would break real time: a later
// order may already have been acknowledged on the strength of it.
func ReadChart(e *engine.Engine, hospital, patient string, position uint64) *Chart {
	if e.Held(hospital, patient, position) {
		return nil
	}
	store := e.Store(hospital)
	return &Chart{Doses{Cell: e.Cell(), Position: position, Moves: e.Moves(hospital)}, store.Get(patient), store.WindowStartMS(e.NowMS())}
}

// Doses returns the recent ones, in position order.
func (c *Chart) Doses() (*Doses, error) {
	var doses []dose
	err := decodeChart(c.encoded, func(dose dose, _ []byte) bool {
		if dose.counts(c.header.Position, c.sinceMS) {
			doses = append(doses, dose)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(doses, func(a, b dose) int { return cmp.Compare(a.position, b.position) })
	answer := c.header
	answer.Doses = make([]Dose, len(doses))
	for i, dose := range doses {
		answer.Doses[i] = Dose{dose.orderID, dose.drug, dose.quantity, dose.orderedAt, time.UnixMilli(dose.admittedMS).UTC()}
	}
	return &answer, nil
}
