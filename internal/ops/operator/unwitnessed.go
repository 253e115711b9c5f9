package operator

import (
	"slices"
	"time"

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

// maxCreationLag is how long after its first action a system may create its log.
const maxCreationLag = 50 * time.Millisecond

func (s *search) checkUnwitnessed(found surveyedLog) {
	for _, in := range s.unwitnessed(found.instances) {
		label := in.Label()
		if len(s.outlines[label].parts) == 0 {
			s.blank[label] = &blankLog{called: s.wasCalledInVain(in)}
			continue
		}
		retired := len(in.Tenants) == 0 && !in.Rest // Its log may rightly have been put away long ago.
		if !retired && s.isEarlyCopy(label) {
			s.suspect(label+":early", "this copy was made at %s, before the cell was fenced, so it may lack the last calls",
				s.Files[label].Changed.UTC().Format(time.RFC3339))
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
	files := s.Logs[label]
	firstUS := s.spans[files[len(files)-1]].firstUS
	if firstUS == 0 || s.isCurrent(label) {
		return false
	}
	return s.Files[label].Created.After(time.UnixMicro(firstUS).Add(maxCreationLag))
}
