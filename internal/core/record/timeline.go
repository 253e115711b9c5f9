package record

import (
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// Timeline is when a task's calls were made and answered, by the clocks of the
// leaders of the time. It says nothing of the request or the replies.
type Timeline struct {
	AdmittedAt time.Time `json:"admitted_at"`
	// Steps has the calls that were or may yet be made, in the order of the rules.
	Steps []Step `json:"steps"`
	// Voided has the calls that were sent, proved never to have happened, and were not sent again.
	Voided []Step `json:"voided,omitempty"`
	// Waits is in the order that they began.
	Waits []Wait `json:"waits,omitempty"`
}

// Wait is the first thing that held up one of a task's calls, or its use of the stored state.
type Wait struct {
	// Call is empty for the stored state.
	Call  string `json:"call,omitempty"`
	Cause string `json:"cause"`
	// AfterUS counts from the admission to the start of the wait.
	AfterUS int64 `json:"after_us"`
	// These name the task that it was behind. Another tenant's has no ID.
	BehindPosition uint64 `json:"behind_position,omitempty"`
	BehindID       string `json:"behind_id,omitempty"`
	// System is the one that was away or full. It need not be the call's own: a call that
	// can't be taken back waits for every system that the task will need.
	System string `json:"system,omitempty"`
}

var causes = map[wire.Wait_Cause]string{
	wire.Wait_TASK: "queue", wire.Wait_DOUBT: "doubt", wire.Wait_SYSTEM_AWAY: "system_away", wire.Wait_SYSTEM_FULL: "system_full",
}

// Step is a task's latest attempt at one call.
type Step struct {
	// Call is the name that the application gave the call.
	Call   string `json:"call"`
	System string `json:"system"`
	Stage  string `json:"stage"`
	// Voids counts the earlier attempts, each of them proven never to have happened.
	Voids uint32 `json:"voids"`
	// These count from the admission. The first is meaningful once the call is sent,
	// and the second once it is answered.
	SentAfterUS     int64 `json:"sent_after_us"`
	AnsweredAfterUS int64 `json:"answered_after_us"`
}

// The stages of a Step, beside InDoubt.
const (
	// Planned calls may turn out not to be needed.
	Planned  = "planned"
	Waiting  = "waiting"
	Sent     = "sent"
	Answered = "answered"
	Voided   = "voided"
)

var stages = map[wire.Call_Stage]string{
	wire.Call_PLANNED: Planned, wire.Call_NEEDED: Waiting, wire.Call_BOUND: Sent, wire.Call_ANSWERED: Answered,
}

// Timeline returns the task's.
func (r *Record) Timeline() Timeline {
	timeline := Timeline{AdmittedAt: time.UnixMicro(r.StampUs).UTC(), Steps: []Step{}}
	for name, call := range ondisk.CallsOf(&r.Task) {
		if call.Stage == wire.Call_DROPPED {
			if call.Voids > 0 {
				timeline.Voided = append(timeline.Voided, Step{Call: name, System: callid.System(name), Stage: Voided, Voids: call.Voids})
			}
			continue
		}
		// A new leader's clock may be behind the last one's.
		sent := max(0, call.BoundAfterUs)
		step := Step{Call: name, System: callid.System(name), Stage: stages[call.Stage], Voids: call.Voids, SentAfterUS: sent}
		if call.Stage == wire.Call_ANSWERED {
			step.AnsweredAfterUS = max(sent, call.AnsweredAfterUs)
		} else if call.Binding.GetInDoubt() {
			step.Stage = InDoubt
		}
		timeline.Steps = append(timeline.Steps, step)
	}
	for _, wait := range r.Waits {
		timeline.Waits = append(timeline.Waits, Wait{wait.Call, causes[wait.Cause], max(0, wait.AfterUs), wait.Position, wait.Id, wait.System})
	}
	return timeline
}
