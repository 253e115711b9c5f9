package recovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
)

// A call that a task owes, and that its log lacks, is made once the fence is lifted. A system
// whose replies carry no count gives no sign of a hole in its log, so these signs go by what is owed.

// A span has the first and the last time in one file of a log. Only the fenced cell's calls count,
// since another cell may have gone on while this one's waited.
type span struct{ firstUS, lastUS int64 }

func (s *span) add(us int64) {
	if us != 0 {
		s.firstUS, s.lastUS = min(us, cmp.Or(s.firstUS, us)), max(us, s.lastUS)
	}
}

// callsOwed names the calls that are sure to follow a life's lines, and are not among them.
func (s *search) callsOwed(lines []outside.Action) (names []string) {
	then := s.appOf(lines)
	if then.Recovery.Owes == nil {
		return nil
	}
	replies := map[string]json.RawMessage{}
	for _, line := range lines {
		if reply := actionlog.UsableReply(s.App, line.Call, line.Reply); reply != nil {
			replies[callid.Name(line.Call)] = reply
		}
	}
	for _, spec := range then.Rules.Calls() {
		if !hasCall(lines, spec.Name) && then.Recovery.Owes(spec.Name, replies) {
			names = append(names, spec.Name)
		}
	}
	return names
}

// mayOwe reports whether the call may follow a life's lines, and is not among them. The application
// can rule that out only from one plain reply to each call before it.
func (s *search) mayOwe(lines []outside.Action, spec engine.CallSpec) bool {
	if hasCall(lines, spec.Name) {
		return false
	}
	replies := map[string]json.RawMessage{}
	for _, line := range lines {
		name, reply := callid.Name(line.Call), actionlog.UsableReply(s.App, line.Call, line.Reply)
		if replies[name] != nil || reply == nil {
			return true
		}
		replies[name] = reply // The task will go by this, and the whole line may not even parse.
	}
	then := s.appOf(lines)
	for before := spec.Follows; before != ""; {
		if replies[before] == nil {
			return true
		}
		index, _ := engine.FindCall(then.Rules, before)
		before = then.Rules.Calls()[index].Follows
	}
	return spec.Follows == "" || then.Recovery.Owes == nil || then.Recovery.Owes(spec.Name, replies)
}

// logsOwed labels the logs that should have the callsOwed.
func (s *search) logsOwed(lines []outside.Action) (labels []string) {
	tenant, _, _ := callid.Parse(lines[0].Call)
	for _, name := range s.callsOwed(lines) {
		labels = append(labels, s.logsOf(callid.System(name), tenant)...)
	}
	return labels
}

// checkSeams looks for an owed call that fell due between two files of its log. A file that was
// left out there would have it.
func (s *search) checkSeams(lines []outside.Action, acted outside.Action) {
	for _, label := range s.logsOwed(lines) {
		actedUS, endUS := acted.AtUS-s.slowUS[label], int64(0)
		for i, file := range s.Logs[label] {
			span := s.spans[file]
			if endUS != 0 && endUS < actedUS && actedUS < span.firstUS {
				s.suspectOnce(fmt.Sprint(label, ":", i+1), "a file may be missing before this one, since the log lacks a call that was due then, after %.300s", acted.Call)
			}
			endUS = max(endUS, span.lastUS)
		}
	}
}

// checkOld looks for a call that would never be made, since its task is forgotten and too old to be replayed.
func (s *search) checkOld() error {
	for _, task := range slices.Sorted(maps.Keys(s.old)) {
		lives, err := s.livesOf(task)
		if err != nil {
			return err
		}
		s.checkOutlasting(task, lives)
		lines := lives[len(lives)-1]
		if s.isCovered(&lines[len(lines)-1]) || s.unfinished[task] || s.onWord[task] {
			continue
		}
		for _, label := range s.logsOwed(lines) {
			// Logs are rotated at different times, so one that begins later says nothing of the call.
			if line := lines[len(lines)-1]; s.firstUS[label]+s.slowUS[label] <= line.AtUS {
				s.suspectOnce(label+":old", "a call is owed after %.300s, which is older than retention, so it is made only with --whole-since", line.Call)
			}
		}
	}
	return nil
}

// suspectOnce is for a sign that many tasks would give.
func (s *search) suspectOnce(name, format string, args ...any) {
	if !s.told[name] {
		s.told[name] = true
		s.suspect(name, format, args...)
	}
}
