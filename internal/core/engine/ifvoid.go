package engine

import "slices"

// What follows when a call in doubt is resolved as void.
const (
	// SentAgain: the call gets another attempt.
	SentAgain = "sent_again"
	// TaskFails: nothing is sent, because the task was cancelled, it is too late or the call would be out of order.
	TaskFails = "fails"
	// EarlierStands: nothing is sent, because an incident proves that an earlier attempt was performed.
	EarlierStands = "earlier_stands"
)

// ifVoid foresees what void, and then the task's resume, would do. With SentAgain it returns the
// deadline, if the task fails should the new attempt not have left by then.
func (c call) ifVoid() (outcome string, deadlineMS int64) {
	t, e := c.task, c.task.engine
	switch {
	case slices.ContainsFunc(e.incidents.Proofs(), c.provesPerformed()):
		return EarlierStands, 0
	case !t.canFailBut(c):
		return SentAgain, 0
	case t.rare().Cancellation != nil, e.late(t, e.state.NowMs), c.Overtaken, c.LeftLane, t.rare().Fault != "":
		return TaskFails, 0
	case e.isAhead(c.rare().PausedUntilMs) && c.pausesPastDeadline():
		return TaskFails, 0
	}
	return SentAgain, e.deadlineMS(t)
}
