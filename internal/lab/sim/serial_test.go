package sim

import (
	"testing"

	"larchfield.example/unidose/internal/lab/fresh"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/workload"
)

// The pharmacy's own audit shares no code with the rules. Where it is content, the check
// that other applications rely on must be too.
func TestTheSerialCheckAgreesWithThePharmacysAudit(t *testing.T) {
	t.Parallel()
	load, reached := *pharmacysim.Workload, Counts{}
	load.Audit = func(run workload.Evidence) (map[string]int, error) {
		if _, err := pharmacysim.Workload.Audit(run); err != nil {
			return nil, err
		}
		return serial.Audit(&load, run)
	}
	Sweep(t.Context(), &load, fresh.Seed(t), max(seedsPerCore, *seeds/4), func(result Result) {
		if reached.Add(result.Reached); result.Err != nil {
			reportFailure(t, result)
		}
	})
	t.Logf("%d tasks were held against the serial run", reached[serial.CountCompared])
}
