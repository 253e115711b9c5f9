// Package serial checks the five promises for any application. It takes what clients sent
// and got back, and what the outside systems logged, and holds that against a serial run:
// the same rules on one task at a time, with no replicas, no faults and fresh systems.
//
// It can't tell whether the rules are right, only whether the cells ran them as one
// correct machine would have. It does no I/O.
package serial

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/correction"
	"larchfield.example/unidose/internal/lab/workload"
)

// Evidence is one run. It must have every attempt of every client since the outside
// systems were empty, timed by one clock, and logs that were read after the last attempt.
type Evidence struct {
	App      *app.Definition
	Attempts []Attempt
	// Actions has each system's log, in the order performed.
	Actions map[string][]outside.Action
	// Repeatable names the systems whose read-only calls may have been made again.
	Repeatable []string
	// Model makes a fresh one of a system. If nil, the application's stand-ins are used.
	Model func(system string) outside.Model
	// Records are final records from any other source than an attempt, such as an export.
	Records []*Record
	// Dockets has every answer that showed one, and Revisions every change that was sent to one.
	Dockets   []Docket
	Revisions []workload.Revision
	// Settled says that every task has ended, and that its final record is in the evidence.
	// Otherwise the serial run stops, in each cell, at the first task without one, and for
	// each tenant at its first move.
	Settled bool

	// Window and Retention are the cells' settings. They must be given.
	Window, Retention time.Duration
	// WrongBy is how far a cell's time is known to have been off. Longer and Shorter are
	// how far from the window a history's entry may then have counted.
	WrongBy, Longer, Shorter time.Duration
	// Shortens, if set, is that of the workload.
	Shortens func(terms []byte) time.Duration
	// Corrections age no entry of a history.
	Corrections correction.Spans

	// Stored, if set, reads a cell's final state, as of the time End.
	Stored func(tenant string, claim engine.Claim) ([]byte, error)
	End    time.Time
}

// Attempt is one exchange between a client and a cell.
type Attempt struct {
	Tenant, ID string
	// Request is what was submitted, as App.Parse gives it. It is nil for a read of the record.
	Request        []byte
	StartUS, EndUS int64
	// HTTP is 0 where no answer came.
	HTTP int
	// Record is the one in the answer, if it had any.
	Record *Record
}

// Report is the verdict.
type Report struct {
	// Violations are whole sentences. Each begins with the task or docket that it is about.
	Violations []string
	// Compared counts the tasks that were held against the serial run, and Unjudged those
	// that could not be: an earlier one was unknown or wrong, or read at the very edge of
	// a history's window while the time was in doubt.
	Compared, Unjudged int
	// Calls counts those that the systems performed.
	Calls int
}

// Err returns nil if every promise was kept, and otherwise the first few violations.
func (r Report) Err() error {
	const most = 3
	if len(r.Violations) == 0 {
		return nil
	}
	text := strings.Join(r.Violations[:min(most, len(r.Violations))], "\n")
	if len(r.Violations) > most {
		text += fmt.Sprintf("\nThere are %d more.", len(r.Violations)-most)
	}
	return errors.New(text)
}

// Check gives the same report whenever it is given the same evidence and sound rules.
func Check(evidence Evidence) Report {
	c := &checker{Evidence: evidence, byName: map[name]*task{}}
	if c.Model == nil {
		c.Model = func(system string) outside.Model { return c.App.Standins[system](nil) }
	}
	c.gather()
	for _, t := range c.tasks {
		c.checkAnswers(t)
		c.checkCalls(t)
	}
	c.checkRealTime()
	c.checkDocketsAreKept()
	c.checkAgainstSerialRun()
	return c.report
}

type checker struct {
	Evidence
	// tasks are in the order in which the evidence first names them.
	tasks  []*task
	byName map[name]*task
	report Report
}

func (c *checker) violated(t *task, format string, args ...any) {
	c.report.Violations = append(c.report.Violations, fmt.Sprintf("%s %s %s.", c.App.Say("{Task}"), t.name, fmt.Sprintf(format, args...)))
}
