package enginebench

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/workload"
)

// SubjectOf plugs in any application. Its requests are the workload's, for 6,100 tenants of which a few are far
// busier than the rest. Its serial run is its own rules on one task at a time. Its folder can't be kept.
func SubjectOf(load *workload.Workload) Subject {
	tenants := make([]string, 6100)
	for i := range tenants {
		tenants[i] = fmt.Sprintf("t%04d", i)
	}
	return Subject{
		Workload: load, Tenants: tenants, Serial: &ownRules{load: load},
		Life:    time.Duration(len(load.App.Rules.Calls())) * 95 * time.Millisecond, // Some calls go side by side.
		Traffic: func(stretch Stretch) iter.Seq[Event] { return drawn(load, tenants, stretch) },
	}
}

func drawn(load *workload.Workload, tenants []string, stretch Stretch) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		const skew = 1.001 // It must be above 1.
		random := rand.New(rand.NewPCG(stretch.Seed, 1))
		tenant := rand.NewZipf(random, skew, 1, uint64(len(tenants)-1))
		for n, at := 1, time.Duration(0); ; n++ {
			at += time.Duration(random.ExpFloat64() / stretch.Rate * float64(time.Second))
			request := load.Draw(workload.Occasion{
				Random: random, Now: stretch.Start.Add(at), ID: fmt.Sprintf("%010x-%d", stretch.Seed>>24, n), Tenants: tenants[tenant.Uint64():][:1],
				Window: stretch.Window, Crowding: workload.Crowding{Subjects: 50_000, Lanes: 25},
			})
			if !yield(Event{At: at, Op: workload.Submit, Request: request}) {
				return
			}
		}
	}
}

type ownRules struct {
	load    *workload.Workload
	machine *serial.Machine
}

// Run implements Serial.
func (o *ownRules) Run(request workload.Request, admitted *record.Record, window time.Duration, perform Perform) (engine.Outcome, error) {
	if o.machine == nil {
		o.machine = serial.NewMachine(o.load.App, window)
	}
	return o.machine.Run(serial.Submission{Tenant: request.Tenant, ID: request.ID, Request: request.Stored, At: admitted.AdmittedAt()}, perform)
}

// CheckHistory implements Serial.
func (*ownRules) CheckHistory(string, engine.Claim, uint64, int64, []engine.Entry) error {
	return errors.New("a workload's traffic has no reads of histories")
}

// Forget implements Serial.
func (*ownRules) Forget(int64) {}
