package pharmacysim

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/audit"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// runAudit shows the audit only what can be seen from outside.
func runAudit(run workload.Evidence) (map[string]int, error) {
	evidence := audit.Evidence{
		Actions: run.Actions, Window: run.Window, Retention: run.Retention, Ahead: run.Ahead, Total: run.Total, Stock: run.Supply,
		ClockSlack: audit.DefaultClockSlack + run.WrongBy, Longer: run.Longer, Shorter: run.Shorter, Corrections: run.Corrections,
		Repeatable: slices.Contains(run.Repeatable, "formulary"),
	}
	for _, attempt := range run.Attempts {
		if _, isOfPatient := attempt.Request.Own.(patientChange); isOfPatient && attempt.Op == workload.ReadDocket {
			continue
		}
		line, err := lineOf(attempt)
		if err != nil {
			return nil, err
		}
		evidence.Attempts = append(evidence.Attempts, line)
	}
	report := audit.Check(evidence)
	counts := map[string]int{"outside calls performed": report.Counts.Actions, "reads answered": report.Counts.Reads}
	if !report.OK() {
		return counts, errors.New("audit: " + strings.TrimSpace(report.String()))
	}
	return counts, nil
}

// lineOf writes an attempt as a client of the HTTP API would have.
func lineOf(attempt workload.Attempt) (line history.Attempt, err error) {
	o, _ := attempt.Request.Own.(history.Request)
	line = history.Attempt{Op: "order", Request: o, DueUS: attempt.StartUS, StartUS: attempt.StartUS, EndUS: attempt.EndUS, HTTP: attempt.HTTP}
	switch attempt.Op {
	case workload.Submit:
		if first, isOverride := engine.FirstOf(attempt.Request.ID); isOverride {
			line.Op, line.Request = "override", history.Request{Hospital: o.Hospital, OrderID: first}
		} else if o.Kind != "" {
			line.Op = "movement"
		}
	case workload.Get, workload.Cancel:
		line.Op, line.Request = string(attempt.Op), history.Request{Hospital: o.Hospital, OrderID: attempt.Request.ID}
	case workload.Revise, workload.ReadDocket:
		if c, isOfPatient := attempt.Request.Own.(patientChange); isOfPatient {
			line.Op, line.Request = c.op, c.of
			break
		}
		c := attempt.Request.Own.(change)
		if line.Op, line.Request = "prescription", c.of; attempt.Op == workload.Revise {
			line.Change = &c.Change
		}
	case workload.Read:
		line.Op, line.Request = "doses", history.Request{Hospital: o.Hospital, Patient: o.Patient}
	}
	body := attempt.Answer
	if attempt.Record != nil {
		if body, err = pharmacytest.DecodeRecord(attempt.Record); err != nil {
			return line, err
		}
	}
	if attempt.HTTP == http.StatusFailedDependency {
		body = map[string]any{"order": body}
	}
	line.Body, err = json.Marshal(body)
	return line, err
}
