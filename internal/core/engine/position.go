package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A task's position is its place in the serial order, and so in every lane. It takes one
// as late as it can: at its first use of the stored state, its first call that does not
// commute, or its decision. Until then it holds nobody up, however slow its lookups are.
// Nor does a short wait for a stored value: see aside.go.
// That moment still lies between the request and its answer, so real time is respected.
//
// Total ordering puts every call in order, so there a task takes its position at admission.

// takePosition does nothing if the task has one.
func (t liveTask) takePosition() {
	if t.Position != 0 {
		return
	}
	e := t.engine
	if !e.state.Settings.GetTotal() {
		skipForFirsts(e.state, t.id())
	}
	e.state.LastPosition++
	t.Position = e.state.LastPosition
	e.table.Digest.AddNumber(t.Admission)
	t.placeInChain()
	t.joinLanes()
}

// skipForFirsts comes just before a task takes its position, and leaves one free for each task that it overrides.
// A replay that must rebuild those then has positions which no log can have, even one that it lacks.
func skipForFirsts(s *wire.EngineState, id string) {
	skipped := OverriddenBy(id)
	s.LastAdmission += skipped
	s.LastPosition += skipped
}

// placeTasksOf comes before a change in the tenant's count of moves, which even a move that
// is undone makes. Its serial order is by that count first, so positions must agree with it.
//
// A fenced cell gives out no position that the action logs may hold. Its tasks take the new
// count with their positions instead.
func (e *Engine) placeTasksOf(tenant string) {
	for task := range e.allTasks() {
		if e.homes.IsOrFollows(task.tenantName(), tenant) && e.state.Fence == nil && !task.waits() {
			task.takePosition()
		}
	}
}

func (t liveTask) joinLanes() {
	if t.hasRare && t.HoldsClaims {
		t.engine.subjects.Readers.Add(t.tenantName(), t.Subject(), t.number)
	}
	for _, c := range t.claims() {
		t.engine.lanes.Join(c.claim, t.Position)
	}
	for i := range t.callCount() {
		t.engine.lanes.Join(t.call(i).claim, t.Position)
	}
}

// rejoinLanes follows the restoring of the tasks, which come in order of admission.
func (e *Engine) rejoinLanes() {
	for _, task := range slices.SortedFunc(e.allTasks(), func(a, b liveTask) int { return cmp.Compare(a.Position, b.Position) }) {
		if task.Position != 0 {
			task.joinLanes()
		}
	}
}

// commutes reports whether the call's reply is the same wherever its task stands in the
// serial order: it is in no lane, and no task changes its system.
func (c call) commutes() bool {
	return c.spec.system.Harmless && !c.hasLane
}
