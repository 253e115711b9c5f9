package demo

import (
	"errors"
	"fmt"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/waits"
)

// report tells what happened, from the histories and the action logs alone.
func (d *demo) report(c crash) error {
	evidence, err := load.ReadEvidence(d.deployment, []string{d.history("first"), d.history("peak")}, nil)
	if err != nil {
		return err
	}
	measured, err := waits.Measure(d.history("peak"), load.LogsBySystem(d.deployment, nil), nil)
	if err != nil {
		return err
	}
	calls := 0
	for _, actions := range evidence.Actions {
		calls += inFlight(actions, c.at)
	}
	d.say("It died with %d outside calls in flight, %d of them releasing doses.", calls, inFlight(evidence.Actions["cabinet"], c.at))
	d.say("Wait added to the outside systems' own, in ms, crash included: %v", measured.Added)

	ruling := audit.Check(evidence)
	d.say("\nThe audit of every answer against the outside systems' logs:\n%v", ruling)
	counts := ruling.Counts
	switch left := counts.Orders - counts.Dispensed - counts.Rejected; {
	case !ruling.OK():
		return errors.New("the audit did not pass")
	case left > 0:
		return fmt.Errorf("%d orders were not acknowledged", left)
	}
	d.say("All %d orders were acknowledged. No dose was released twice, and none was lost.", counts.Orders)
	return d.cluster.Crashed()
}

// inFlight counts the calls that had arrived and were not yet answered. It is for
// an ordered system, which performs a call as it arrives.
func inFlight(actions []history.Action, at time.Time) (calls int) {
	for _, action := range actions {
		if sinceUS := at.UnixMicro() - action.AtUS; sinceUS >= 0 && float64(sinceUS) < 1000*action.LatencyMS {
			calls++
		}
	}
	return calls
}
