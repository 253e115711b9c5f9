// Package serialchaos is a workload of package chaos for any application. Its traffic
// comes from a function that draws requests, and its audit is that of package serial.
package serialchaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/serial"
)

// Draw makes the JSON body of a request that the application will admit.
type Draw func(random *rand.Rand, now time.Time, tenant, id string) (json.RawMessage, error)

// Report is what a run did and found.
type Report struct {
	chaos.Report
	// Outcomes counts the tasks by their final states.
	Outcomes map[string]int
	Audit    serial.Report
}

func (r Report) String() string {
	return fmt.Sprintf("%vtasks by outcome: %v\nheld %d tasks and %d calls against a serial run, and found %d violations\n",
		r.Report, r.Outcomes, r.Audit.Compared, r.Audit.Calls, len(r.Audit.Violations))
}

// A run is what the workload remembers from its traffic to its audit.
type run struct {
	app  *app.Definition
	draw Draw
	// tenants is how many are sending at any time.
	tenants int
	// open counts the requests that have been sent and have not ended.
	open atomic.Int64

	mu       sync.Mutex
	sent     []request
	attempts []serial.Attempt
	// settled says that every request has ended.
	settled bool
	report  Report
}

// Run returns an error unless every check passed.
func Run(ctx context.Context, application *app.Definition, draw Draw, options chaos.Options) (Report, error) {
	for _, system := range application.Systems() {
		if application.Standins[system] == nil {
			return Report{}, fmt.Errorf("the application has no stand-in for %s", system)
		}
	}
	r := &run{app: application, draw: draw, report: Report{Outcomes: map[string]int{}}}
	// A tenant can keep up with two requests a second even if they all wait for each other.
	r.tenants = max(2*len(lasting), int(options.Rate/2))
	var err error
	r.report.Report, err = chaos.Run(ctx, chaos.Workload{
		App: application, Moved: lasting,
		Play: r.play, Progress: r.progress, ReadBack: r.readBack, Audit: r.audit,
	}, options)
	return r.report, err
}

func (r *run) audit(rig *chaos.Rig) error {
	evidence := serial.Evidence{
		App: r.app, Attempts: r.attempts, Actions: map[string][]outside.Action{}, Settled: r.settled,
		Window: rig.Deployment.Tasks.Window.Duration, Retention: rig.Deployment.Tasks.Retention.Duration,
	}
	for _, system := range rig.Deployment.Systems {
		actions, err := history.Read[outside.Action](system.ActionLog())
		if err != nil {
			return err
		}
		evidence.Actions[system.Name] = actions
	}
	r.report.Audit = serial.Check(evidence)
	switch audit, failed := r.report.Audit, r.report.Outcomes["failed"]; {
	case audit.Err() != nil || !r.settled:
		return audit.Err()
	case audit.Compared == 0:
		return errors.New("no task could be held against the serial run")
	case audit.Unjudged > 0:
		return fmt.Errorf("%d tasks could not be held against the serial run", audit.Unjudged)
	case failed > 0 && rig.Minority:
		return fmt.Errorf("%d tasks failed, though only a minority of replicas was ever faulty", failed)
	}
	return nil
}
