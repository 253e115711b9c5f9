package recovery

import (
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// A log is known to reach the loss only by a line in it: the last call that its shims saw performed, or the mark that
// the fence has left there. An instance that lacks settle has no mark, so with no shim only the operator can say.
//
// A blank spare's log has the mark too, and a copy that failed is empty. So a log with no action in it needs
// the operator's word if the other logs show a call that it should have.

// An emptyLog has no action, and no shim can speak for it.
type emptyLog struct {
	marked bool
	// mayHaveCaller says that a call to its instance may have followed a forgotten one.
	mayHaveCaller bool
	// caller is the id of a forgotten call that one to its instance followed, or may have.
	caller string
}

// markOf returns "" if the instance's log need have none.
func (s *search) markOf(in *wire.Instance) string {
	if s.mark == 0 || !s.Settling[in.Label()] {
		return ""
	}
	return callid.Mark(s.Cell, s.mark, in.System, wire.InstanceID(in.Name))
}

func (s *search) checkMarks(found surveyedLog) {
	for _, in := range s.unwitnessed(found.instances) {
		label, mark := in.Label(), s.markOf(in)
		marked, isEmpty := found.marked[label], !found.hasActions[label]
		switch {
		case marked:
		case mark != "":
			s.suspect(label+":unmarked", "it lacks the void of %s, so it is another's log, or was copied before the cell was fenced or before its shim had reached it", mark)
		case isEmpty && s.getsFirstCalls(in):
			s.suspect(label+":empty", "%s", s.App.Say("its log is empty, though each {task} begins there, and nothing shows that it was idle"))
		}
		if (isEmpty || mark == "") && !s.hasWordFor(label) {
			s.unproven[label] = found.reached[label]
		}
		if isEmpty {
			s.empty[label] = &emptyLog{marked: marked}
		}
	}
}

// takeWord is for the logs that show no fault, and that nothing shows to be whole. It returns their labels.
// A stale one and the whole one of a cell that was lost earlier can be the same in every byte: see journal/logs-on-a-word.md.
func (s *search) takeWord() (labels []string, err error) {
	labels = slices.Sorted(maps.Keys(s.unproven))
	var risky []string
	for _, in := range s.scope.instances {
		mayBeASpares := s.empty[in.Label()] != nil && s.empty[in.Label()].mayHaveCaller
		if (s.markOf(in) == "" || mayBeASpares) && slices.Contains(labels, in.Label()) && !s.isHarmless(in.System) {
			risky = append(risky, in.Label())
		}
	}
	for _, label := range labels {
		end := "it has no dated call of this cell"
		if us := s.lastCallUS(label); us != 0 {
			end = "this cell's last call in it is of " + time.UnixMicro(us).UTC().Format(time.RFC3339)
		}
		s.Say("%s: only your word shows that this log is whole; %s", label, end)
	}
	if len(labels) > 0 && s.Confirm != nil {
		err = s.Confirm(risky)
	}
	return labels, err
}

func (s *search) isHarmless(system string) bool {
	return !slices.ContainsFunc(s.App.Rules.Calls(), func(spec engine.CallSpec) bool { return !spec.Harmless && callid.System(spec.Name) == system })
}

// lastCallUS goes by the log's own clock.
func (s *search) lastCallUS(label string) (us int64) {
	for _, file := range s.Logs[label] {
		us = max(us, s.spans[file].lastUS)
	}
	return us
}

// hasWordFor reports whether the operator has said that the log is whole, in answer to another sign.
func (s *search) hasWordFor(label string) bool {
	return slices.Contains(s.Despite, label+":unmarked") || slices.Contains(s.Despite, label+":empty")
}

func (s *search) getsFirstCalls(in *wire.Instance) bool {
	if isRetired := len(in.Tenants) == 0 && !in.Rest; isRetired {
		return false
	}
	return slices.ContainsFunc(s.App.Rules.Calls(), func(spec engine.CallSpec) bool { return spec.Follows == "" && callid.System(spec.Name) == in.System })
}

// noteCaller is told of a call that the logs lack, and that may have followed a forgotten line. An owed one was sure to.
func (s *search) noteCaller(name string, after *outside.Action, owed bool) {
	for _, label := range s.logsOf(callid.System(name), callid.Tenant(after.Call)) {
		if log := s.empty[label]; log != nil && (owed || !log.marked) {
			log.caller = after.Call
		} else if log != nil {
			log.mayHaveCaller = true
		}
	}
}

// findCallersAfterHarmless is for the tasks that no replay would reach, since all that they changed is in the log that is empty.
func (s *search) findCallersAfterHarmless(found surveyedLog) error {
	if len(s.empty) == 0 {
		return nil
	}
	forgotten := func(line *outlined) bool { return line.marks == usual|harmless && !found.Log.IsAnswered(line.call) }
	for _, in := range found.instances {
		err := s.outlines[in.Label()].pick(func() func(*outlined) bool { return forgotten }, func(line *pickedLine) {
			for _, name := range s.callsAfter(&line.Action) {
				s.noteCaller(name, &line.Action, false)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// callsAfter names the calls that may have followed a harmless one, and changed something.
func (s *search) callsAfter(line *outside.Action) (names []string) {
	if !s.covers(callid.Tenant(line.Call)) || !s.isCovered(line) {
		return nil
	}
	then, name := s.App.At(callid.Version(line.Call)), callid.Name(line.Call)
	if s.endsItsTask(*line) {
		return nil
	}
	for _, spec := range then.Rules.Calls() {
		if spec.Follows == name && !spec.Harmless {
			names = append(names, spec.Name)
		}
	}
	return names
}

func (s *search) checkEmptyLogs() {
	for _, label := range slices.Sorted(maps.Keys(s.empty)) {
		if caller := s.empty[label].caller; caller != "" {
			s.suspect(label+":empty", "its log has no action, like a spare's or a copy that failed, though a call may have followed %.300s", caller)
		}
	}
}
