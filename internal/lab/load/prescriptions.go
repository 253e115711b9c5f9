package load

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"larchfield.example/unidose/internal/lab/history"
)

// Prescribing puts a share of the orders under prescriptions. Those are the same whatever the seed, so one run can store them for the next.
type Prescribing struct {
	Share float64
	// Count is how many prescriptions there are. The orders take them in turn. If it is zero, there is one for each.
	Count int
	// Rate is how many are stored a second, before the first order. If it is zero, they must be there already.
	Rate float64
}

const (
	// Of the orders under prescriptions, these shares repeat the last one's too soon, and are followed by a hold or by new terms.
	repeatShare, holdShare, changeShare = 0.02, 0.005, 0.005
	// settlingMS lets the last prescription be stored before the first order, and an order end before its hold. One that is cancelled counts as infinitely slow.
	settlingMS = 1000
	// stride is a prime, so that the orders jump about among the prescriptions and meet each once.
	stride = 1_000_000_007
)

func (t Traffic) prescriptionCount() int {
	return cmp.Or(t.Prescribing.Count, int(math.Ceil(t.Rate*t.Duration.Seconds()*t.Prescribing.Share)))
}

// afterPrescriptions stores them all first.
func (t Traffic) afterPrescriptions(events iter.Seq[Event]) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		g, gapMS := newGenerator(t), 1000/t.Prescribing.Rate
		for number := range t.prescriptionCount() {
			if !yield(termsOf(g.prescription(number), toMicrosecond(float64(number)*gapMS))) {
				return
			}
		}
		startMS := math.Ceil(float64(t.prescriptionCount())*gapMS) + settlingMS
		for event := range events {
			if event.AtMS, event.OrderedMS = event.AtMS+startMS, event.OrderedMS+startMS; !yield(event) {
				return
			}
		}
	}
}

// prescription returns what every order under that one has.
func (g *generator) prescription(number int) Event {
	random := rand.New(rand.NewPCG(uint64(number)*stride, 3))
	hospital, cabinet := g.hospitals[g.hospital.draw(random)], g.cabinets[g.cabinet.draw(random)]
	return Event{
		Hospital: hospital, Cabinet: cabinet, Patient: cabinet + g.patients[random.IntN(patientsPerCabinet)], Drug: g.drugs[g.drug.draw(random)],
		Prescription: "rx-" + strconv.Itoa(number), By: "nurse-" + cabinet,
	}
}

func termsOf(p Event, atMS float64) Event {
	terms := &history.Change{Patient: p.Patient, Drug: p.Drug, Quantity: 2, EveryS: 20, EarlyS: 5, MaxDoses: 1000}
	return Event{AtMS: atMS, Hospital: p.Hospital, Prescription: p.Prescription, Change: terms}
}

// perhapsPrescribed has its own source of chance, which the plain traffic never draws from.
func (g *generator) perhapsPrescribed(order Event) Event {
	if g.Prescribing.Share == 0 || g.prescribingRandom.Float64() >= g.Prescribing.Share {
		return order
	}
	if g.prescribingRandom.Float64() >= repeatShare {
		g.lastPrescription = (g.lastPrescription + stride) % uint64(g.prescriptionCount())
	}
	p := g.prescription(int(g.lastPrescription))
	p.AtMS, p.OrderedMS, p.OrderID, p.Quantity = order.AtMS, order.OrderedMS, order.OrderID, order.Quantity
	soonMS := toMicrosecond(p.AtMS + settlingMS*(1+g.prescribingRandom.Float64()))
	switch draw := g.prescribingRandom.Float64(); {
	case draw < holdShare:
		for i, status := range []string{"held", "active"} {
			g.schedule(Event{AtMS: soonMS + float64(i)*followUpMS/2, Hospital: p.Hospital, Prescription: p.Prescription, Change: &history.Change{Status: status, Why: "load"}})
		}
	case draw < holdShare+changeShare:
		g.schedule(termsOf(p, soonMS))
	}
	return p
}

// changeOf fills in the times that an event leaves out. Terms are then for a week, from an hour before the event.
func (p *play) changeOf(e Event) *history.Change {
	change, at := *e.Change, p.timeAt(e.AtMS).UTC()
	change.AsOf = cmp.Or(change.AsOf, at.Format(time.RFC3339Nano))
	if change.Status == "" {
		change.Start = cmp.Or(change.Start, at.Add(-time.Hour).Format(time.RFC3339))
		change.End = cmp.Or(change.End, at.Add(7*24*time.Hour).Format(time.RFC3339))
	}
	return &change
}
