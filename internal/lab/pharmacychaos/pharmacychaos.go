// Package pharmacychaos is the pharmacy's workload for package chaos: a hospital's traffic,
// the independent audit, and floods at all of its doors.
package pharmacychaos

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/pharmacy"
)

// Report is what a run did and found.
type Report struct {
	chaos.Report
	// Floods is nil unless they were asked for.
	Floods *FloodReport `json:"floods,omitempty"`
	// Audit is nil if the run did not get that far.
	Audit *audit.Report `json:"audit"`
	// Overload is nil unless the run had calms between its faults, and the cells were exported.
	Overload *OverloadReport `json:"overload,omitempty"`
}

func (r Report) String() string {
	text := r.Report.String()
	if r.Floods != nil {
		text += r.Floods.String()
	}
	if r.Audit != nil {
		text += fmt.Sprint(r.Audit)
	}
	if r.Overload != nil {
		text += r.Overload.String()
	}
	return text
}

// A run is what the workload remembers from its traffic to its audit.
type run struct {
	*chaos.Rig
	floodFor time.Duration
	// hostile has the tokens that floods use.
	hostile hostileTokens
	// histories are all that the audit reads, and loadHistory is the first of them.
	histories   []string
	loadHistory string
	lastLine    atomic.Value
	// gaveUp is the load's complaint, if it left orders unfinished.
	gaveUp error
	// admitted is nil until the cells have been exported.
	admitted []orderName

	floodReport    *FloodReport
	auditReport    *audit.Report
	overloadReport *OverloadReport
}

// Run returns an error unless every check passed. Unless floodFor is zero, it floods the
// ports for that long in place of any fault.
func Run(ctx context.Context, options chaos.Options, floodFor time.Duration) (Report, error) {
	r := &run{floodFor: floodFor}
	workload := chaos.Workload{
		App:      pharmacy.Definition,
		Favoured: []string{"cabinet", "cabinet"},
		Moved:    []string{"h001", "h002", "h003"},
		Prepare:  r.prepare,
		Play:     func(ctx context.Context, _ *chaos.Rig, end <-chan struct{}) error { return r.play(ctx, end) },
		Progress: func() string { return fmt.Sprint(r.lastLine.Load()) },
		ReadBack: func(ctx context.Context, _ *chaos.Rig) (int, error) { return r.readBack(ctx) },
		Audit:    func(*chaos.Rig) error { return r.audit() },
	}
	if floodFor > 0 {
		workload.Attack = func(ctx context.Context, _ *chaos.Rig) error { return r.floodPorts(ctx) }
	}
	report, err := chaos.Run(ctx, workload, options)
	return Report{report, r.floodReport, r.auditReport, r.overloadReport}, err
}

func (r *run) prepare(rig *chaos.Rig) error {
	r.Rig = rig
	if r.loadHistory = r.newHistory("history.jsonl"); r.floodFor > 0 {
		return r.issueHostileTokens()
	}
	return nil
}
