// Package pharmacybench is the pharmacy's traffic and serial run for package enginebench.
package pharmacybench

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/enginebench"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/workload"
)

// Shape says how the traffic differs from package load's.
type Shape struct {
	Hospitals int
	Skew      float64
	// Cabinets gives each hospital its own instance of the cabinet.
	Cabinets bool
	// LongIDs gives each order an id of 64 random characters.
	LongIDs bool
	// Chart, unless zero, gives all orders to so few patients that each has about that many doses in the window.
	Chart int
}

const (
	orderLife = 325 * time.Millisecond
	// A patient with a long chart gets an order this often at most, so that none is refused for a full lane.
	leastDoseGap = 20 * time.Millisecond
	// A long chart is spread over so many drugs, which leaves few at their daily limits. It still takes
	// ordersPerDose to add one.
	chartDrugs    = 400
	ordersPerDose = 1.08
	maxChart      = 2000
)

// Subject returns the pharmacy under traffic of that shape.
func (s Shape) Subject() (enginebench.Subject, error) {
	traffic := s.rounds(1, 1)
	if err := traffic.Validate(); err != nil {
		return enginebench.Subject{}, err
	}
	if s.Chart < 0 || s.Chart > maxChart {
		return enginebench.Subject{}, fmt.Errorf("a chart may have 0 to %d doses", maxChart)
	}
	var apart string
	if s.Cabinets {
		apart = "cabinet"
	}
	return enginebench.Subject{
		Workload: pharmacysim.Workload, Apart: apart, Shape: fmt.Sprintf("%+v", s), Tenants: slices.Sorted(maps.Keys(traffic.Weights())),
		Life: orderLife, LeastWindow: time.Duration(s.Chart) * leastDoseGap,
		Traffic: s.traffic, Serial: &serial{Charts: map[string][]dose{}},
	}, nil
}

func (s Shape) rounds(seed uint64, rate float64) load.Traffic {
	return load.Traffic{
		Seed: seed, IDPrefix: fmt.Sprintf("%010x", seed>>24), Rate: rate, Duration: 365 * 24 * time.Hour,
		Skew: s.Skew, FirstHospital: 1, Hospitals: s.Hospitals,
	}
}

func (s Shape) traffic(stretch enginebench.Stretch) iter.Seq[enginebench.Event] {
	return func(yield func(enginebench.Event) bool) {
		patients := s.fewPatients(stretch)
		for event := range s.rounds(stretch.Seed, stretch.Rate).Events() {
			if !yield(convert(s.reshape(event, patients), stretch.Start)) {
				return
			}
		}
	}
}

// fewPatients returns an order of each patient who has a long chart. They are the same in every stretch.
func (s Shape) fewPatients(stretch enginebench.Stretch) (patients []load.Event) {
	if s.Chart == 0 {
		return nil
	}
	wanted := int(stretch.Rate * stretch.Window.Seconds() / ordersPerDose / float64(s.Chart))
	for event := range s.rounds(1, 1).Events() {
		if event.Patient != "" {
			event.Patient = fmt.Sprintf("%s-p%04d", event.Cabinet, len(patients))
			if patients = append(patients, event); len(patients) >= wanted {
				break
			}
		}
	}
	return patients
}

// reshape goes only by the event's names, so that a resend or a read still meets its order.
func (s Shape) reshape(event load.Event, patients []load.Event) load.Event {
	if len(patients) > 0 {
		drawn := xxhash.Sum64String(event.OrderID + event.ReadOrder + event.ReadPatient)
		to := patients[drawn%uint64(len(patients))]
		event.Hospital, event.Cabinet, event.Patient = to.Hospital, to.Cabinet, to.Patient
		event.Drug, event.Quantity = fmt.Sprintf("d%04d", drawn>>32%chartDrugs), 1
		if event.ReadPatient != "" {
			event.ReadPatient = to.Patient
		}
	}
	if s.LongIDs {
		event.OrderID, event.ReadOrder = longID(event.OrderID), longID(event.ReadOrder)
	}
	return event
}

func longID(id string) string {
	if id == "" {
		return ""
	}
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:])
}

func convert(event load.Event, start time.Time) enginebench.Event {
	duration := func(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
	converted := enginebench.Event{At: duration(event.AtMS), Request: workload.Request{Tenant: event.Hospital, ID: event.ReadOrder}}
	switch {
	case event.ReadOrder != "":
		converted.Op = workload.Get
	case event.ReadPatient != "":
		converted.Op, converted.History = workload.Read, engine.Claim{State: "chart", Key: event.ReadPatient, History: true}
	default:
		converted.Op, converted.Resend = workload.Submit, event.AtMS != event.OrderedMS
		converted.Request = pharmacysim.Order(history.Request{
			Hospital: event.Hospital, OrderID: event.OrderID, Patient: event.Patient, Cabinet: event.Cabinet, Drug: event.Drug, Quantity: event.Quantity,
			OrderedAt: start.Add(duration(event.OrderedMS)).Format("2006-01-02T15:04:05.000Z"),
		})
	}
	return converted
}
