package pharmacy

import (
	"cmp"
	"fmt"
	"slices"

	"unidose/internal/engine"
	"unidose/internal/wire"
)

// readChart returns the patient's doses, in the order that they were released.
func readChart(store engine.Store, patient string) []*wire.Dose {
	var chart wire.Chart
	if err := chart.UnmarshalVTUnsafe(store.Get(patient)); err != nil {
		store.Damaged(fmt.Errorf("decoding a chart: %w", err))
	}
	return chart.Doses
}

// writeChart leaves out the doses that no order can find recent any more.
func writeChart(store engine.Store, patient string, doses []*wire.Dose) {
	doses = slices.DeleteFunc(doses, func(dose *wire.Dose) bool {
		return dose.OrderedAtNs <= store.OldestDateNS()-store.WindowNS()
	})
	store.Set(patient, wire.Marshal(&wire.Chart{Doses: doses}))
}

// dosesSince returns the doses that orders up to the position released and that
// are dated after sinceNS. The chart can hold later ones, since orders for
// unrelated drugs pass each other.
func dosesSince(store engine.Store, patient string, position uint64, sinceNS int64) []*wire.Dose {
	return slices.DeleteFunc(readChart(store, patient), func(dose *wire.Dose) bool {
		return dose.Position > position || dose.OrderedAtNs <= sinceNS
	})
}

func (o *order) recentDoses(task *engine.Task) []*wire.Dose {
	store := task.Store()
	return dosesSince(store, o.Patient, task.Position, o.OrderedAtNs-store.WindowNS())
}

func (o *order) chartDose(store engine.Store, orderID string, position uint64) {
	writeChart(store, o.Patient, append(readChart(store, o.Patient), &wire.Dose{
		Position: position, OrderId: orderID, Drug: o.Drug, Quantity: o.Quantity,
		OrderedAt: o.OrderedAt, OrderedAtNs: o.OrderedAtNs,
	}))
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
	if doses := readChart(store, o.Patient); doses != nil {
		writeChart(store, o.Patient, doses)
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
	doses := dosesSince(store, patient, position, store.NowNS()-store.WindowNS())
	slices.SortStableFunc(doses, func(a, b *wire.Dose) int { return cmp.Compare(a.Position, b.Position) })
	answer := &Doses{Cell: e.Cell(), Position: position, Moves: e.Moves(hospital), Doses: make([]Dose, len(doses))}
	for i, dose := range doses {
		answer.Doses[i] = Dose{dose.OrderId, dose.Drug, dose.Quantity, dose.OrderedAt}
	}
	return answer
}
