package operator

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// The lines of a cell's latest calls show how far its time was behind when it made them. The rest
// of a later correction has really passed: see measureLag in package engine.

// followsAnAct reports whether a call comes after its task has changed something outside.
func (s *search) followsAnAct(call string) bool {
	index, known := engine.FindCall(s.App.Rules, engine.CallName(call))
	if !known {
		return false
	}
	before, follows := engine.FindCall(s.App.Rules, s.App.Rules.Calls()[index].Follows)
	return follows && !s.App.Rules.Calls()[before].Harmless
}

// showsLag reports whether a call's line is needed. One that follows an act is not, and may have been
// deferred for any length of time. But it is the only sign of an act whose line is missing, and the
// operator has then had to name a call of its task.
func (s *search) showsLag(call string) bool {
	return !s.followsAnAct(call) || slices.ContainsFunc(s.Despite, func(named string) bool { return taskOf(named) == taskOf(call) })
}

// keepLater takes a line with no time to be later than any before it.
func keepLater(latest, action *outside.Action) {
	if action.AtUS >= latest.AtUS || timeOf(action) == 0 {
		latest.Call, latest.AtUS = strings.Clone(action.Call), action.AtUS
	}
}

// maxUnlisted leaves room for calls that were out when the cell was fenced, whose tasks left no copy.
// More may have been out: see journal/bugs/N249-many-releases-hide-the-lag.md.
const maxUnlisted = 1024

// keepLastActs is for the lines of a tenant that has left, which the cell does not list. The replay's
// first step has discarded that tenant's unfinished tasks, and theirs may be the cell's last calls.
func (s *search) keepLastActs(acts []outside.Action, line *outside.Action) []outside.Action {
	if isHarmless(s.App, line.Call) || s.followsAnAct(line.Call) {
		return acts
	}
	return append(acts[max(0, len(acts)+1-maxUnlisted):], outside.Action{Call: strings.Clone(line.Call), AtUS: line.AtUS})
}

// showActsSince leaves out those that came before the last call which the cell lists, since that shows as much.
func (s *search) showActsSince(listed *outside.Action, acts []outside.Action) {
	for _, act := range acts {
		if act.AtUS >= listed.AtUS || timeOf(&act) == 0 {
			s.latest = append(s.latest, &wire.Evidence{Call: act.Call, AtUs: s.cellTimeOf(&act)})
		}
	}
}

// noteUnseen follows the survey of a log. Any act that it lacks may be the cell's last, since the
// stamps that would put them in order are by the leaders' clocks, one of which may have been wrong.
func (s *search) noteUnseen() {
	for _, call := range s.cell.lacking {
		if !isHarmless(s.App, call) && !s.followsAnAct(call) {
			s.unseen = append(s.unseen, call)
		}
	}
}

// showUnseen gives a line with no time to each unseen act that no line follows, since it may have been made at any.
func (s *search) showUnseen() {
	for _, call := range s.unseen {
		follows := func(line *wire.Evidence) bool { return taskOf(line.Call) == taskOf(call) && s.followsAnAct(line.Call) }
		if !slices.ContainsFunc(s.latest, follows) {
			s.latest = append(s.latest, &wire.Evidence{Call: call})
		}
	}
}
