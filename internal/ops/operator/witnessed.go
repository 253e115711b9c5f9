package operator

import (
	"cmp"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// A log that was copied too early, or not at all, agrees with a cell that has forgotten the same calls.
// Shims that outlived the cell know better, and what they saw is proof. Where none did, see unwitnessed.go.

// checkSightings looks for the calls that the system's shims saw performed.
func (s *search) checkSightings(system string, found surveyedLog) {
	labels := map[uint64]string{}
	for _, in := range found.instances {
		labels[wire.InstanceID(in.Name)] = in.Label()
	}
	for _, witness := range s.cell.witnesses {
		for _, seen := range witness.Sightings {
			if seen.Call == 0 {
				continue
			}
			if _, logged := found.log.find(seen.Call); logged || !s.isCovered(&outside.Action{AtUS: seen.AtUS}) {
				continue
			}
			label, at := labels[seen.Instance], time.UnixMicro(seen.AtUS).UTC().Format(time.RFC3339)
			s.suspectOnce(cmp.Or(label, system+"/unknown")+":witnessed", "%s saw a call performed at %s by %s, and no log has it",
				witness.Shim, at, cmp.Or(label, "an instance that the configuration lacks"))
		}
	}
}
