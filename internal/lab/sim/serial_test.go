package sim

import (
	"testing"

	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/workload"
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

func TestFreshSeedsOfAWard(t *testing.T) {
	t.Parallel()
	load := auditedTwice(pharmacysim.Ward)
	reached := sweepFresh(t, "ward", max(seedsPerCore, *seeds/8), func(seed uint64) Result { return Run(load, seed, nil) })
	t.Logf("they reached:\n%v", reached)
}
