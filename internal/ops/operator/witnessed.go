package operator

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// A log that was copied too early, or not at all, agrees with a cell that has forgotten the same calls.
// Shims that outlived the cell know better, and what they saw is proof. Where none did, an
// empty log is still suspect if another log shows that its system may have been called.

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

// noteBlank finds the empty logs, but for those of instances whose shims all know them to have been idle.
func (s *search) noteBlank(found surveyedLog) {
	watched, called := map[string]bool{}, map[uint64]bool{}
	for _, witness := range s.cell.witnesses {
		watched[witness.Shim] = witness.Throughout
		for _, seen := range witness.Sightings {
			called[seen.Instance] = called[seen.Instance] || seen.Call == 0
		}
	}
	for _, in := range found.instances {
		label := in.Label()
		if len(s.outlines[label].parts) > 0 {
			continue
		}
		shims := s.Shims[label]
		unwatched := len(shims) == 0 || slices.ContainsFunc(shims, func(shim string) bool { return !watched[shim] })
		if unwatched || called[wire.InstanceID(in.Name)] {
			s.blank[label] = true
		}
	}
}

// checkBlank is given the logs that may have had a call after that forgotten one.
func (s *search) checkBlank(labels []string, after *outside.Action) {
	for _, label := range labels {
		// A copy that has stalled is held open like an original, but was emptied later.
		wasEmptyThen := s.Originals[label] && !s.Written[label].After(time.UnixMicro(after.AtUS))
		if s.blank[label] && !wasEmptyThen {
			s.suspectOnce(label+":empty", "its log is empty, as a copy that failed would be, though a call may have followed %.300s", after.Call)
		}
	}
}

// checkBlankAfterHarmless is for the tasks that no replay would reach, since all that they changed is in the log that is empty.
func (s *search) checkBlankAfterHarmless(found surveyedLog) error {
	if len(s.blank) == 0 {
		return nil
	}
	forgotten := func(line *outlined) bool { return line.marks == usual|harmless && !found.log.isAnswered(line.call) }
	for _, in := range found.instances {
		err := s.outlines[in.Label()].pick(func() func(*outlined) bool { return forgotten }, func(line *pickedLine) {
			s.checkBlank(s.logsAfter(&line.Action), &line.Action)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// logsAfter labels the logs of the calls that may have followed a harmless one, and changed something.
func (s *search) logsAfter(line *outside.Action) (labels []string) {
	tenant, _, _ := engine.ParseCall(line.Call)
	if !s.owned[tenant] || !s.isCovered(line) {
		return nil
	}
	then, name := s.App.At(engine.VersionOf(line.Call)), engine.CallName(line.Call)
	if then.Recovery.Ends != nil && then.Recovery.Ends(name, usableReply(s.App, line.Call, line.Reply)) {
		return nil
	}
	for _, spec := range then.Rules.Calls() {
		if spec.Follows == name && !spec.Harmless {
			labels = append(labels, s.logsOf(engine.SystemOf(spec.Name), tenant)...)
		}
	}
	return labels
}
