package recovery

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/ops/actionlog"
	"larchfield.example/unidose/once/onceclient"
)

// The horizon does not cover a task that the restored disks have unfinished. As the fence is lifted it fails, or makes
// the calls that the logs lack. If nothing shows such a log to be whole, only the operator's word allows either.

// pendingTasks returns the tasks that the cell had unfinished as it was fenced, by HashOfTask. It returns none if every log is proven.
func (s *search) pendingTasks() map[uint64]onceclient.Unfinished {
	if len(s.unproven) == 0 {
		return nil
	}
	return s.cell.Pending
}

func (s *search) checkPending() error {
	pending := s.pendingTasks()
	for _, hash := range slices.Sorted(maps.Keys(pending)) {
		lives, err := s.livesOf(hash)
		if err != nil {
			return err
		}
		var lines []outside.Action
		if len(lives) > 0 {
			lines = lives[len(lives)-1]
		}
		s.checkPendingTask(pending[hash], lines)
	}
	return nil
}

func (s *search) checkPendingTask(task onceclient.Unfinished, lines []outside.Action) {
	isAct := func(line outside.Action) bool { return !actionlog.IsHarmless(s.App, line.Call) }
	mayBeRejected := task.Position == 0 && len(lines) > 0 && !slices.ContainsFunc(lines, isAct)
	// The logs don't show what a fact makes next, nor a task that the cell knows to have acted though they lack that.
	hash := actionlog.HashOfTask(task.Tenant, task.ID)
	mayMakeAny := callid.IsFact(task.ID) || s.unloggedActs[hash]
	for _, spec := range s.App.Rules.Calls() {
		if mayMake := mayMakeAny && !spec.Harmless && !hasCall(lines, spec.Name); !mayMake && !s.mayComeNext(lines, spec) {
			continue
		}
		for _, label := range s.logsOf(callid.System(spec.Name), task.Tenant) {
			if s.needsWord(label, mayBeRejected) {
				s.suspectOnce(label+":pending", "%s/%s was unfinished, and may have made a call that this log lacks, since nothing shows it to be whole", task.Tenant, task.ID)
			}
		}
	}
}

// needsWord reports whether only the operator can say that the log rightly lacks the task's call.
func (s *search) needsWord(label string, mayBeRejected bool) bool {
	reached, isUnproven := s.unproven[label]
	// Under load some task is always about to be rejected. Where later ones have acted, it rests on takeWord.
	return isUnproven && (!mayBeRejected || reached <= s.cell.FencedAdmission)
}

// mayComeNext reports whether the call changes something, and may be the next such after a life's lines.
func (s *search) mayComeNext(lines []outside.Action, spec engine.CallSpec) bool {
	switch {
	case spec.Harmless, hasCall(lines, spec.Name):
		return false
	case s.isFirstAct(spec):
		return !slices.ContainsFunc(lines, s.endsItsTask)
	}
	return hasCall(lines, spec.Follows) && s.mayOwe(lines, spec)
}

// endsItsTask is true of a harmless line whose reply rules out every further call.
func (s *search) endsItsTask(line outside.Action) bool {
	ends := s.App.At(callid.Version(line.Call)).Recovery.Ends
	return ends != nil && actionlog.IsHarmless(s.App, line.Call) && ends(callid.Name(line.Call), actionlog.UsableReply(s.App, line.Call, line.Reply))
}

// isFirstAct reports whether the call is declared to follow none that changes something.
func (s *search) isFirstAct(spec engine.CallSpec) bool {
	index, follows := engine.FindCall(s.App.Rules, spec.Follows)
	return !follows || s.App.Rules.Calls()[index].Harmless
}
