package engine

import "larchfield.example/unidose/internal/core/wire"

// A rareTask has the parts of a task that nearly all lack. Its fields mean what they do in a wire.Task.
type rareTask struct {
	Fault                     string
	Resolutions               []*wire.Resolve
	Settled                   []*wire.Settled
	Resends                   []*wire.Sending
	Cancellation              *wire.Signature
	Particulars               []string
	NameEntry                 *wire.NameEntry
	Raised                    []string
	Subject                   *wire.Subject
	Overriding                *wire.Overriding
	RanAt                     *wire.Seat
	BroughtBy                 uint64
	LeftMs, KeptFromMs        int64
	WindowMs                  int64
	Copied, Parked, Inherited bool

	// calls has one for each of the task's. claims has all of its claims, if they are more than usual.
	calls  []rareCall
	claims []claimState
}

type rareCall struct {
	SettledVoids, Taken          uint32
	LoggedCell                   string
	LoggedNumber                 uint64
	LoggedAttempt, LoggedVersion uint32
	LoggedRequest                []byte
	PausedUntilMs                int64
	// Settlers are those of the attempt which is out, or was answered.
	Settlers []string
	rareBinding
}

// A rareBinding is zero unless an attempt is out.
type rareBinding struct {
	DoubtTick, SettleEpoch, SettleTick uint64
	SettleMs                           int64
	BadReplies, Batches                uint32
	Heard                              []byte
	FollowUp                           *wire.FollowUp
	Recipient                          *wire.Recipient
}

// rare is only for reading, since the tasks that have no such parts share one blank.
func (t liveTask) rare() *rareTask {
	if t.hasRare {
		return t.engine.tasks.rare[t.slot]
	}
	return &t.engine.tasks.blank
}

// ownRare is for writing.
func (t liveTask) ownRare() *rareTask {
	if !t.hasRare {
		t.hasRare, t.engine.tasks.rare[t.slot] = true, &rareTask{calls: make([]rareCall, t.callCount())}
	}
	return t.rare()
}

func (c call) rare() *rareCall    { return &c.task.rare().calls[c.spec.index] }
func (c call) ownRare() *rareCall { return &c.task.ownRare().calls[c.spec.index] }
