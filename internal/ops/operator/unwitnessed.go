package operator

import (
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// Where no shim saw what an instance performed, no line shows that its log lacks its end. The file's own
// dates can still show that it was copied too early. An empty log has a check of its own, in blank.go.

// A FileHistory is what the file system knows of a log's last file. A time that it does not keep is zero.
type FileHistory struct {
	// Open says that some process may still write it, as a system does its own log.
	Open bool
	// A copy may have its original's Written, but Created and Changed are its own.
	Created, Written, Changed time.Time
}

// maxCreationLag is how long after an action a system may create its log for that line.
const maxCreationLag = 300 * time.Millisecond

func (s *search) checkUnwitnessed(found surveyedLog) {
	for _, in := range s.unwitnessed(found.instances) {
		label := in.Label()
		if len(s.outlines[label].parts) == 0 {
			s.blank[label] = &blankLog{called: s.wasCalledInVain(in)}
			continue
		}
		retired := len(in.Tenants) == 0 && !in.Rest // Its log may rightly have been put away long ago.
		if !retired && s.isEarlyCopy(label) {
			s.early[label] = found.highestIn[label]
		}
	}
}

// checkEarlyCopies is for those from before the cell got its present disks. Nobody knows when the loss was, so copies
// that show some of the lost time may be from after it. If none does, they were most likely made with the backup.
func (s *search) checkEarlyCopies(logs []surveyedLog) {
	s.excuseIdleCopies(logs)
	labels := slices.Sorted(maps.Keys(s.early))
	showLostTime := slices.ContainsFunc(labels, func(label string) bool { return s.early[label] > s.cell.fencedAdmission })
	for _, label := range labels {
		at := s.Files[label].Changed.UTC().Format(time.RFC3339)
		if showLostTime {
			s.Say("%s: this copy was made at %s, and is taken on your word to be from after the loss", label, at)
		} else {
			s.suspect(label+":early", "this copy was made at %s, before the cell was fenced, and has nothing of the lost time: delete it before you fetch it again", at)
		}
	}
}

// excuseIdleCopies is for a mirror, which leaves alone the copy of a file that has not changed. If the logs of the
// tasks' first calls go on into the lost time, they show each task that may have called any other instance.
func (s *search) excuseIdleCopies(logs []surveyedLog) {
	for _, found := range logs {
		for _, in := range found.instances {
			if s.getsFirstCalls(in.System) && found.highestIn[in.Label()] <= s.cell.fencedAdmission {
				return
			}
		}
	}
	for _, system := range s.App.Systems() {
		for tenant := range s.cell.busy {
			s.noteMayLack(system, tenant)
		}
	}
	maps.DeleteFunc(s.early, func(label string, highest uint64) bool { return highest <= s.cell.fencedAdmission && !s.mayLack[label] })
}

func (s *search) getsFirstCalls(system string) bool {
	return slices.ContainsFunc(s.App.Rules.Calls(), func(spec engine.CallSpec) bool { return spec.Follows == "" && callid.System(spec.Name) == system })
}

func (s *search) noteMayLack(system, tenant string) {
	for _, label := range s.logsOf(system, tenant) {
		s.mayLack[label] = true
	}
}

// noteMayOwe is given the lines of each life that is replayed.
func (s *search) noteMayOwe(lines []outside.Action) {
	if len(s.early) == 0 {
		return
	}
	tenant, _, _ := callid.Parse(lines[0].Call)
	for _, spec := range s.appOf(lines).Rules.Calls() {
		if s.mayOwe(lines, spec) {
			s.noteMayLack(callid.System(spec.Name), tenant)
		}
	}
}

// unwitnessed leaves out the instances whose shims all watched the lost time, and know the last call that was performed.
func (s *search) unwitnessed(instances []*wire.Instance) (left []*wire.Instance) {
	watched := map[string]bool{}
	for _, witness := range s.cell.witnesses {
		watched[witness.Shim] = witness.Throughout
	}
	for _, in := range instances {
		shims := s.Shims[in.Label()]
		unwatched := len(shims) == 0 || slices.ContainsFunc(shims, func(shim string) bool { return !watched[shim] })
		if unwatched || s.wasCalledInVain(in) {
			left = append(left, in)
		}
	}
	return left
}

// wasCalledInVain reports whether a shim has called the instance, and never seen it perform a call.
func (s *search) wasCalledInVain(in *wire.Instance) bool {
	id := wire.InstanceID(in.Name)
	for _, witness := range s.cell.witnesses {
		for _, seen := range witness.Sightings {
			if seen.Instance == id && seen.Call == 0 {
				return true
			}
		}
	}
	return false
}

// isCurrent reports whether a log's file is the system's own, or was put there since the loss.
func (s *search) isCurrent(label string) bool {
	file := s.Files[label]
	return file.Open || file.Changed.After(s.FencedAfter)
}

// isEarlyCopy tells a copy from an idle system's own file, which is as old, by its being younger than its lines.
func (s *search) isEarlyCopy(label string) bool {
	if s.isCurrent(label) {
		return false
	}
	files, file := s.Logs[label], s.Files[label]
	if file.Written.Before(file.Created) {
		return true
	}
	lastUS := s.spans[files[len(files)-1]].lastUS
	return lastUS != 0 && file.Created.After(time.UnixMicro(lastUS).Add(maxCreationLag))
}

// looksOwn reports whether a log's file is held open, and is older than the cell's disks. A copy that has stalled is seldom that old.
func (s *search) looksOwn(label string) bool {
	file := s.Files[label]
	if !file.Open || file.Created.IsZero() {
		return false
	}
	return file.Created.Before(s.FencedAfter)
}
