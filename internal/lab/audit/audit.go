// Package audit rules on the five promises from what can be seen outside the
// service: what clients sent and got back, and what the outside systems did.
//
// It shares no logic with the engine or the order rules, so that a mistake in
// them is not repeated here. It does no I/O.
package audit

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/internal/lab/correction"
	"larchfield.example/unidose/internal/lab/history"
)

// DefaultClockSlack is Evidence.ClockSlack where none is given.
const DefaultClockSlack = 5 * time.Second

// PromisedLonger is Evidence.Longer for a run in which a cell may have stalled. A dose may then rightly count for that much longer.
const PromisedLonger = 45 * time.Second

// Evidence is one run. The history must hold every attempt of every client
// since the outside systems were empty, timed by one clock, and the logs must
// have been read after its last attempt ended. Zero settings mean the
// contract's defaults.
type Evidence struct {
	Attempts []history.Attempt
	// Actions holds each system's log in the order performed, under
	// "formulary", "cabinet", "billing" and "register". Those of its instances may follow each other.
	Actions map[string][]history.Action

	// Serves, unless nil, reports whether that instance of the system may be called for the hospital.
	Serves func(system, instance, hospital string) bool

	// Window is how long a dose stays recent: 24 hours.
	Window time.Duration
	// Retention is how long a record must be kept: 7 days.
	Retention time.Duration
	// Ahead is how much later than a return or a waste its dose may be: 5 minutes.
	Ahead time.Duration
	// ClockSlack is how far a cell's time may be from the history's: 5 seconds.
	ClockSlack time.Duration
	// Longer and Shorter are how far from the window a dose may have counted. They are
	// for a run in which a cell's time was corrected or may have lagged, and otherwise zero.
	Longer, Shorter time.Duration
	// Corrections age no dose. They are for a run of one cell.
	Corrections correction.Spans
	// Total says that the run used total ordering.
	Total bool
	// Repeatable says that the formulary was declared so. No other ability lets a log have two lines for one call of an order.
	Repeatable bool
	// Stock is what each bin started with. If 0, a bin's first line is believed.
	Stock int
	// SearchLimit bounds Porcupine's search over all reads: 30 seconds.
	SearchLimit time.Duration
}

// Check rules on each promise. The same evidence gives the same report, unless
// the search limit expires.
func Check(evidence Evidence) Report {
	var whole Parts
	whole.Add(evidence)
	return whole.Report()
}

// Parts audits a run that is too large for memory, some hospitals at a time. It
// keeps about 100 bytes an order, for the checks that span hospitals. The zero
// value is ready to use.
type Parts struct {
	counts        Counts
	found, across findings // across belong to no one hospital
	cells         cells
	admissions    admissions
}

// Add checks one part, which must hold all the evidence of each hospital in it.
// A run under total ordering must come as a single part.
func (p *Parts) Add(evidence Evidence) {
	evidence.Window = cmp.Or(evidence.Window, 24*time.Hour)
	evidence.Ahead = cmp.Or(evidence.Ahead, 5*time.Minute)
	evidence.Retention = cmp.Or(evidence.Retention, 7*24*time.Hour)
	evidence.ClockSlack = cmp.Or(evidence.ClockSlack, DefaultClockSlack)
	evidence.SearchLimit = cmp.Or(evidence.SearchLimit, 30*time.Second)

	answers := parseAnswers(evidence.Attempts)
	logs := parseLogs(evidence.Actions, &p.across)
	if evidence.Repeatable {
		logs[formulary] = withoutRepeats(logs[formulary], answers)
	}
	hospitals := splitByHospital(&evidence, answers, logs)

	// No order spans hospitals, and a hospital's past follows it from cell to
	// cell, so the hospital is the unit of replay.
	inParallel(len(hospitals), len(answers), func(i int) { hospitals[i].check() })
	deadline := time.Now().Add(evidence.SearchLimit)
	inParallel(len(hospitals), len(answers), func(i int) { hospitals[i].searchReads(deadline) })

	if evidence.Total {
		checkWholeLogs(logs, &p.across)
	}
	if p.cells == nil {
		p.cells = cells{}
	}
	p.counts.Attempts += len(evidence.Attempts)
	for _, h := range hospitals {
		p.found = append(p.found, h.found...)
		p.counts.addHospital(h)
		p.cells.addHospital(h)
		p.admissions.addHospital(h)
	}
}

// Absorb takes over the parts that were added to other, and empties it. That lets
// parts be checked side by side.
func (p *Parts) Absorb(other *Parts) {
	if p.cells == nil {
		p.cells = cells{}
	}
	for name, steps := range other.cells {
		p.cells[name] = append(p.cells[name], steps...)
	}
	p.counts.add(other.counts)
	p.found, p.across = append(p.found, other.found...), append(p.across, other.across...)
	p.admissions = append(p.admissions, other.admissions...)
	*other = Parts{}
}

// Report rules on each promise, from the parts added so far.
func (p *Parts) Report() Report {
	all := slices.Clone(p.found)
	p.cells.check(&all)
	p.admissions.check(&all)
	return newReport(p.counts, append(all, p.across...))
}
