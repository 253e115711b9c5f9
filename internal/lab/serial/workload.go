package serial

import (
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/workload"
)

// Audit judges a simulated run of the workload.
func Audit(load *workload.Workload, run workload.Evidence) (counts map[string]int, err error) {
	evidence := Evidence{
		App: load.App, Actions: run.Actions, Model: func(system string) outside.Model { return load.Model(system, run.Supply) },
		Settled: run.Stored != nil, Stored: run.Stored, End: run.End, Repeatable: run.Repeatable, Revisions: run.Revisions,
		Window: run.Window, Retention: run.Retention, WrongBy: run.WrongBy, Longer: run.Longer, Shorter: run.Shorter, Corrections: run.Corrections,
		Shortens: load.Shortens,
	}
	for _, a := range run.Attempts {
		if a.Docket != nil {
			evidence.Dockets = append(evidence.Dockets, Docket{a.Request.Tenant, a.Claim, a.StartUS, a.EndUS, a.Docket})
		}
		if a.Op == workload.Revise || a.Op == workload.ReadDocket {
			continue
		}
		attempt := Attempt{Tenant: a.Request.Tenant, ID: a.Request.ID, StartUS: a.StartUS, EndUS: a.EndUS, HTTP: a.HTTP}
		if a.Op == workload.Submit {
			attempt.Request = a.Request.Stored
		}
		if a.Record != nil {
			if attempt.Record, err = DecodeRecord(load.App, a.Record); err != nil {
				return nil, err
			}
		}
		evidence.Attempts = append(evidence.Attempts, attempt)
	}
	for _, encoded := range run.Records {
		record, err := DecodeRecord(load.App, encoded)
		if err != nil {
			return nil, err
		}
		evidence.Records = append(evidence.Records, record)
	}
	report := Check(evidence)
	return map[string]int{
		"outside calls performed": report.Calls, CountCompared: report.Compared, "task could not be held against the serial run": report.Unjudged,
	}, report.Err()
}

// CountCompared is the name under which Audit gives Report.Compared.
const CountCompared = "task held against the serial run"
