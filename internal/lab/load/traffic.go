package load

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	cabinetsPerHospital = 25
	patientsPerCabinet  = 2000
	drugs               = 400
	mostDrugsPerPatient = 8

	// followUpMS is short enough for many resends and reads to meet their order still in flight.
	followUpMS = 600
	// A burst has burstShare of a second's events, in its first burstMS.
	burstShare, burstMS = 0.25, 50

	// HotCabinet, in the first hospital, gets the hot stream and nothing else.
	HotCabinet = "hot"
	// hotDrug is listed, billed and not controlled.
	hotDrug = "d0004"
)

// followUps are the shares of the orders that are followed, within followUpMS, by a resend or a read.
type followUps struct{ resend, doses, get float64 }

var usualFollowUps, burstFollowUps = followUps{0.01, 0.01, 0.005}, followUps{0.1, 0.05, 0.05}

// Traffic describes medication rounds: patients arrive at random, each with
// orders for one to eight different drugs at once.
type Traffic struct {
	Seed uint64
	// IDPrefix keeps this traffic's order ids apart from any other run's.
	IDPrefix string
	// Rate is new orders a second. Resends, reads and HotRate come on top.
	Rate     float64
	Duration time.Duration
	// Skew is the Zipf exponent of hospitals and of cabinets.
	Skew float64
	// The hospitals are numbered from FirstHospital: h001, h002, ...
	FirstHospital, Hospitals int
	// Keep, if set, picks the hospitals that get any orders. They keep their weights.
	Keep func(hospital string) bool
	// HotRate is orders a second for one bin, each for a different patient.
	HotRate float64
	// Bursts puts a quarter of each second's events in its first 50 ms. A tenth of the orders are then resent, and a tenth read.
	Bursts      bool
	Prescribing Prescribing
	// Notices is the share of the orders that a movement, a link or a discharge follows.
	Notices float64
}

// FreshTraffic is a minute of Larchfield's peak, with a random seed and prefix.
func FreshTraffic() Traffic {
	return Traffic{
		Seed: uint64(rand.Uint32()), IDPrefix: fmt.Sprintf("%010x", rand.Uint64N(1<<40)),
		Rate: 3000, Duration: time.Minute, Skew: 0.5, FirstHospital: 1, Hospitals: 140, Prescribing: Prescribing{Rate: 3000},
	}
}

var validPrefix = regexp.MustCompile(`^[A-Za-z0-9._-]{1,40}$`)

// Validate says whether Events may be called.
func (t Traffic) Validate() error {
	within := func(x, most float64) bool { return x >= 0 && x <= most }
	switch {
	case !within(t.Rate, 1e7) || !within(t.HotRate, 1e7) || t.Rate+t.HotRate == 0:
		return errors.New("the rates must be from 0 to 10,000,000, and not both 0")
	case !within(t.Notices, 1):
		return errors.New("the share with notices must be from 0 to 1")
	case !within(t.Prescribing.Share, 1) || !within(t.Prescribing.Rate, 1e7) || !within(float64(t.Prescribing.Count), 1e9):
		return errors.New("the share under prescriptions must be from 0 to 1, their rate at most 10,000,000, and their count at most 1,000,000,000")
	case t.Duration <= 0:
		return errors.New("the duration must be above 0")
	case !within(t.Skew, 10):
		return errors.New("the skew must be from 0 to 10")
	case t.Hospitals < 1 || t.Hospitals > 1e6 || t.FirstHospital < 0:
		return errors.New("there must be 1 to 1,000,000 hospitals, numbered from 0 or above")
	case len(t.kept()) == 0:
		return errors.New("none of the hospitals is among those to be played")
	case !validPrefix.MatchString(t.IDPrefix):
		return fmt.Errorf("the id prefix must match %s", validPrefix)
	}
	return nil
}

// Events yields the traffic in time order, the same every time. It holds only a
// moment's worth in memory.
func (t Traffic) Events() iter.Seq[Event] {
	if t.Prescribing.Share > 0 && t.Prescribing.Rate > 0 {
		return t.afterPrescriptions(t.ordersAndFollowUps())
	}
	return t.ordersAndFollowUps()
}

func (t Traffic) ordersAndFollowUps() iter.Seq[Event] {
	if !t.Bursts {
		return t.evenEvents()
	}
	return func(yield func(Event) bool) {
		for event := range t.evenEvents() {
			if event.AtMS, event.OrderedMS = inBursts(event.AtMS), inBursts(event.OrderedMS); !yield(event) {
				return
			}
		}
	}
}

// inBursts moves a time within its second. It keeps times in order.
func inBursts(ms float64) float64 {
	second, share := math.Modf(ms / 1000)
	within := burstMS*min(share, burstShare)/burstShare + (1000-burstMS)*max(share-burstShare, 0)/(1-burstShare)
	return toMicrosecond(1000*second + within)
}

func (t Traffic) evenEvents() iter.Seq[Event] {
	return func(yield func(Event) bool) {
		g := newGenerator(t)
		endMS := float64(t.Duration) / float64(time.Millisecond)
		for {
			nowMS := min(g.roundMS, g.hotMS)
			for len(g.ready) > 0 && (g.ready[0].AtMS <= nowMS || nowMS >= endMS) {
				if !yield(*g.ready[0]) {
					return
				}
				g.ready = g.ready[1:]
			}
			switch {
			case nowMS >= endMS:
				return
			case nowMS == g.roundMS:
				for _, order := range g.round() {
					if !yield(order) {
						return
					}
				}
			case !yield(g.hotOrder()):
				return
			}
		}
	}
}

type generator struct {
	Traffic
	// The hot stream has its own source, so adding it changes no other order.
	random, hotRandom       *rand.Rand
	hospital, cabinet, drug zipf
	// These are the names of what it draws.
	hospitals, cabinets, patients, drugs []string

	roundMS, hotMS    float64 // the next arrival of each stream
	orders, hotOrders int
	inRound           [mostDrugsPerPatient]Event
	ready             []*Event // follow-ups, in time order

	prescribingRandom *rand.Rand
	lastPrescription  uint64
	noticeRandom      *rand.Rand
}

func newGenerator(t Traffic) *generator {
	g := &generator{
		Traffic: t,
		random:  rand.New(rand.NewPCG(t.Seed, 1)), hotRandom: rand.New(rand.NewPCG(t.Seed, 2)),
		cabinet: newZipf(cabinetsPerHospital, t.Skew), drug: newZipf(drugs, 1),
		cabinets: numbered("c%02d", 1, cabinetsPerHospital), drugs: numbered("d%04d", 0, drugs),
		patients: numbered("-p%04d", 0, patientsPerCabinet),
	}
	g.noticeRandom = rand.New(rand.NewPCG(t.Seed, 4))
	g.prescribingRandom = rand.New(rand.NewPCG(t.Seed, 3))
	g.lastPrescription = g.prescribingRandom.Uint64N(uint64(max(1, t.prescriptionCount())))
	ranks := t.kept()
	g.hospital = zipfOf(ranks, t.Skew)
	for _, rank := range ranks {
		g.hospitals = append(g.hospitals, HospitalName(t.FirstHospital+rank))
	}
	g.roundMS, g.hotMS = g.roundGapMS(), gapMS(g.hotRandom, t.HotRate)
	return g
}

func numbered(format string, first, count int) (names []string) {
	for i := range count {
		names = append(names, fmt.Sprintf(format, first+i))
	}
	return names
}

// gapMS is the time to the next arrival of a Poisson stream; infinite at rate 0.
func gapMS(random *rand.Rand, perSecond float64) float64 {
	return random.ExpFloat64() * 1000 / perSecond
}

func (g *generator) roundGapMS() float64 {
	return gapMS(g.random, g.Rate/((1+mostDrugsPerPatient)/2.0))
}

// toMicrosecond rounds down, so that a trace file is short and still in order.
func toMicrosecond(ms float64) float64 { return math.Floor(ms*1000) / 1000 }

// Weights returns each hospital's share of the traffic, up to a common factor.
func (t Traffic) Weights() map[string]float64 {
	weights := make(map[string]float64, t.Hospitals)
	for k := range t.Hospitals {
		weights[HospitalName(t.FirstHospital+k)] = zipfWeight(k, t.Skew)
	}
	return weights
}

// kept returns the ranks of the hospitals that get orders, counted from zero.
func (t Traffic) kept() (ranks []int) {
	for k := range t.Hospitals {
		if t.Keep == nil || t.Keep(HospitalName(t.FirstHospital+k)) {
			ranks = append(ranks, k)
		}
	}
	return ranks
}

// HospitalName returns h001 for 1.
func HospitalName(number int) string { return fmt.Sprintf("h%03d", number) }

// round returns the next patient's orders, which the next call overwrites.
func (g *generator) round() []Event {
	order := Event{AtMS: toMicrosecond(g.roundMS), OrderedMS: toMicrosecond(g.roundMS)}
	g.roundMS += g.roundGapMS()
	order.Hospital = g.hospitals[g.hospital.draw(g.random)]
	order.Cabinet = g.cabinets[g.cabinet.draw(g.random)]
	order.Patient = order.Cabinet + g.patients[g.random.IntN(patientsPerCabinet)]

	count := 1 + g.random.IntN(mostDrugsPerPatient)
	orders := g.inRound[:0]
	for len(orders) < count {
		order.Drug = g.drugs[g.drug.draw(g.random)]
		if slices.ContainsFunc(orders, func(other Event) bool { return other.Drug == order.Drug }) {
			continue
		}
		g.orders++
		order.OrderID = g.IDPrefix + "-" + string(strconv.AppendInt(make([]byte, 0, 20), int64(g.orders), 10))
		order.Quantity = g.quantity()
		orders = append(orders, g.perhapsNoticed(g.perhapsPrescribed(order)))
		g.followUp(orders[len(orders)-1])
	}
	return orders
}

// quantity is mostly 1 or 2, and now and then enough to pass a dose limit.
func (g *generator) quantity() int {
	if g.random.Float64() < 0.03 {
		return 3 + g.random.IntN(4)
	}
	return 1 + g.random.IntN(2)
}

func (g *generator) followUp(order Event) {
	shares := usualFollowUps
	if g.Bursts {
		shares = burstFollowUps
	}
	var event Event
	switch draw := g.random.Float64(); {
	case draw < shares.resend:
		event = order
	case draw < shares.resend+shares.doses:
		event = Event{Hospital: order.Hospital, ReadPatient: order.Patient}
	case draw < shares.resend+shares.doses+shares.get:
		event = Event{Hospital: order.Hospital, ReadOrder: order.OrderID}
	default:
		return
	}
	event.AtMS = toMicrosecond(order.AtMS + 1 + g.random.Float64()*(followUpMS-1))
	g.schedule(event)
}

func (g *generator) schedule(event Event) {
	at, _ := slices.BinarySearchFunc(g.ready, event, func(a *Event, b Event) int { return byTime(*a, b) })
	g.ready = slices.Insert(g.ready, at, new(event))
}

func (g *generator) hotOrder() Event {
	atMS := toMicrosecond(g.hotMS)
	g.hotMS += gapMS(g.hotRandom, g.HotRate)
	g.hotOrders++
	id := g.IDPrefix + "-hot-" + strconv.Itoa(g.hotOrders)
	return Event{
		AtMS: atMS, OrderedMS: atMS, Hospital: g.hospitals[0],
		OrderID: id, Patient: "p-" + id, Cabinet: HotCabinet, Drug: hotDrug, Quantity: 1,
	}
}
