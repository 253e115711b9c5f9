package sim

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

// auditedTwice adds the serial check to the pharmacy's own audit.
func auditedTwice(of *workload.Workload) *workload.Workload {
	load := *of
	load.Audit = func(run workload.Evidence) (map[string]int, error) {
		if _, err := pharmacysim.Workload.Audit(run); err != nil {
			return nil, err
		}
		return serial.Audit(&load, run)
	}
	return &load
}

// The pharmacy's own audit shares no code with the rules. Where it is content, the check
// that other applications rely on must be too.
func TestTheSerialCheckAgreesWithThePharmacysAudit(t *testing.T) {
	t.Parallel()
	load := auditedTwice(pharmacysim.Workload)
	reached := sweepFresh(t, "serial", max(seedsPerCore, *seeds/4), func(seed uint64) Result { return Run(load, seed, nil) })
	t.Logf("%d tasks were held against the serial run", reached[serial.CountCompared])
}

func TestFreshSeedsWithPrescriptions(t *testing.T) {
	t.Parallel()
	load := auditedTwice(pharmacysim.Prescribing)
	reached := sweepFresh(t, "prescribing", max(seedsPerCore, *seeds/8), func(seed uint64) Result { return Run(load, seed, nil) })
	t.Logf("they reached:\n%v", reached)
}

func TestFreshSeedsWithSharedNumbers(t *testing.T) {
	t.Parallel()
	load := auditedTwice(pharmacysim.Numbers)
	reached := sweepFresh(t, "numbers", max(seedsPerCore, *seeds/32), func(seed uint64) Result { return Run(load, seed, nil) })
	t.Logf("they reached:\n%v", reached)
}

func TestFreshSeedsOfAWard(t *testing.T) {
	t.Parallel()
	load := auditedTwice(pharmacysim.Ward)
	reached := sweepFresh(t, "ward", max(seedsPerCore, *seeds/8), func(seed uint64) Result { return Run(load, seed, nil) })
	t.Logf("they reached:\n%v", reached)
}

func TestFreshSeedsOfVisits(t *testing.T) {
	t.Parallel()
	load := auditedTwice(pharmacysim.Visits)
	reached := sweepFresh(t, "visits", max(seedsPerCore, *seeds/32), func(seed uint64) Result { return Run(load, seed, nil) })
	t.Logf("they reached:\n%v", reached)
}

func TestTheSerialCheckLetsAPrescriptionGoARetentionAfterItsEndAndNoSooner(t *testing.T) {
	app, now, retention := pharmacysim.Prescribing.App, time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC), 7*day
	start, end := now.Format(time.RFC3339), now.Add(30*day)
	revise, err := pharmacytest.Revise(pharmacy.Change{
		Hospital: "h", ID: "rx", Terms: &pharmacy.Terms{Patient: "ann", Drug: plainDrug, Quantity: 1, Start: start, End: end.Format(time.RFC3339), AsOf: start},
	})
	if err != nil {
		t.Fatal(err)
	}
	shown := func(at time.Time, reading *wire.DocketReading) serial.Docket {
		return serial.Docket{Tenant: "h", Claim: pharmacytest.PrescriptionClaim("rx"), StartUS: at.UnixMicro(), EndUS: at.UnixMicro(), DocketReading: reading}
	}
	terms := app.Rules.Revise(revise.State, revise.Change, &wire.DocketReading{}, now.UnixMilli()).Terms
	for after, mayBeGone := range map[time.Duration]bool{0: false, retention - time.Minute: false, retention: true} {
		err := serial.Check(serial.Evidence{
			App: app, Model: func(string) outside.Model { return nil }, Window: day, Retention: retention,
			Revisions: []workload.Revision{{Revise: revise, SentUS: now.UnixMicro()}},
			Dockets:   []serial.Docket{shown(now, &wire.DocketReading{Terms: terms, Revision: &wire.Revision{Number: 1}}), shown(end.Add(after), &wire.DocketReading{})},
		}).Err()
		if (err == nil) != mayBeGone {
			t.Errorf("it is gone %v after its end, and the check says %v", after, err)
		}
	}
}
