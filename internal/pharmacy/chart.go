package pharmacy

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"unidose/internal/engine"
	"unidose/internal/wire"
)

// A chart is an encoded wire.Chart. Every order reads one and most add to it, so
// it is taken a dose at a time and never decoded whole.

// eachDose calls visit with the doses in the order that they were released, until it
// returns false. The second argument is a chart of that dose alone.
func eachDose(store engine.Store, chart []byte, visit func(dose dose, alone []byte) bool) {
	for len(chart) > 0 {
		var decoded wire.Dose
		field, rest, err := wire.CutField(chart)
		if err == nil {
			err = decoded.UnmarshalVTUnsafe(field.Content)
		}
		if err != nil {
			store.Damaged(fmt.Errorf("decoding a chart: %w", err))
			return
		}
		d := dose{Dose{decoded.OrderId, decoded.Drug, decoded.Quantity, decoded.OrderedAt}, decoded.Position, decoded.OrderedAtNs}
		if !visit(d, field.Whole) {
			return
		}
		chart = rest
	}
}

// A dose is a line of a chart.
type dose struct {
	Dose
	position    uint64
	orderedAtNS int64
}

// outlived reports whether no order can find a dose of that date recent any more.
func outlived(store engine.Store, orderedAtNS int64) bool {
	return orderedAtNS <= store.OldestDateNS()-store.WindowNS()
}

// appendLiving copies the doses of a chart that are not outlived.
func appendLiving(living []byte, store engine.Store, chart []byte) []byte {
	eachDose(store, chart, func(dose dose, alone []byte) bool {
		if !outlived(store, dose.orderedAtNS) {
			living = append(living, alone...)
		}
		return true
	})
	return living
}

// dosesSince yields the doses that orders up to the position released and that
// are dated after sinceNS. The chart can hold later ones, since orders for
// unrelated drugs pass each other.
func dosesSince(store engine.Store, patient string, position uint64, sinceNS int64) iter.Seq[dose] {
	return func(yield func(dose) bool) {
		eachDose(store, store.Get(patient), func(dose dose, _ []byte) bool {
			return dose.position > position || dose.orderedAtNS <= sinceNS || yield(dose)
		})
	}
}

func (o *order) recentDoses(task *engine.Task) iter.Seq[dose] {
	store := task.Store()
	return dosesSince(store, o.Patient, task.Position, o.OrderedAtNs-store.WindowNS())
}

func (o *order) chartDose(store engine.Store, orderID string, position uint64) {
	const usualDoseBytes = 96
	before := store.Get(o.Patient)
	chart := appendLiving(make([]byte, 0, len(before)+usualDoseBytes), store, before)
	if !outlived(store, o.OrderedAtNs) {
		chart = wire.AppendField(chart, wire.ChartDoses, &wire.Dose{
			Position: position, OrderId: orderID, Drug: o.Drug, Quantity: o.Quantity,
			OrderedAt: o.OrderedAt, OrderedAtNs: o.OrderedAtNs,
		})
	}
	store.Set(o.Patient, chart)
}

// Adopt implements engine.Program. An order that released a dose always ends
// dispensed, so a hospital's charts follow from its records.
func (o *order) Adopt(record *wire.Task, position uint64, store engine.Store) {
	if record.Result == Dispensed {
		o.chartDose(store, record.Id, position)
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
}

// ReadDoses returns nil while an order up to the position may still release a
// dose for the patient. To answer without it would break real time: a later
// order may already have been acknowledged on the strength of it.
func ReadDoses(e *engine.Engine, hospital, patient string, position uint64) *Doses {
	if e.Held(hospital, patient, position) {
		return nil
	}
	store := e.Store(hospital)
	doses := slices.Collect(dosesSince(store, patient, position, store.NowNS()-store.WindowNS()))
	slices.SortStableFunc(doses, func(a, b dose) int { return cmp.Compare(a.position, b.position) })
	answer := &Doses{Cell: e.Cell(), Position: position, Moves: e.Moves(hospital), Doses: make([]Dose, len(doses))}
	for i, dose := range doses {
		answer.Doses[i] = dose.Dose
	}
	return answer
}
