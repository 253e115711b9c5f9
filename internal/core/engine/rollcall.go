package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A cell that has just started may be on old or blank disks, and can't know it. Until its
// witnesses have spoken, it might deny knowing a task that it has run, or fail one whose
// calls were performed. So it halts for a roll call.

// CallingRoll is the reason of the halt. It ends by itself, once some shim has been heard.
const CallingRoll = "roll_call"

const (
	// rollCallTicks is how long a silent witness is waited for. Its silence proves nothing,
	// but a cell must be able to start with a shim down. A shim that runs redials five
	// times a second.
	rollCallTicks = 30
	// On slow disks all of those may be proposed before any witness has been summoned. So a few
	// must be ticks that count, each of which waits until the one before has been applied.
	rollCallCountedTicks = 5
)

// callRoll begins a roll call if there are witnesses to wait for, and ends one whose time is up.
func (e *Engine) callRoll(id uint64, witnesses []string) {
	if !e.HeedsOtherCells() {
		witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return name == OtherCells })
	}
	if len(witnesses) > 0 {
		e.state.RollCall = &wire.RollCall{Id: id, Absent: witnesses}
		e.prolongRollCall()
		isFounded := e.state.Settings != nil // Blank disks go by their charter.
		e.state.RollCall.AwaitsShim = isFounded && e.isHearingShims()
	} else if e.state.RollCall.GetAwaitsShim() {
		e.prolongRollCall()
	}
	e.tendRollCall()
}

// prolongRollCall starts its time afresh. That runs from the first shim's answer, since that one may have lost its disk.
func (e *Engine) prolongRollCall() {
	e.state.RollCall.UntilTick, e.state.RollCall.UntilAllTicks = e.state.Ticks+rollCallCountedTicks, e.AllTicks()+rollCallTicks
}

// markPresent ignores a testimony that was made before the roll call. Its witness may
// have seen more since, in the very history that is lost.
func (e *Engine) markPresent(testimony *wire.Testimony) {
	if call := e.state.RollCall; call != nil && call.Id == testimony.RollCall {
		call.Absent = slices.DeleteFunc(call.Absent, func(name string) bool { return name == testimony.Witness })
		call.AwaitsShim = call.AwaitsShim && testimony.Witness == OtherCells
		e.tendRollCall()
	}
}

func (e *Engine) tendRollCall() {
	if call := e.state.RollCall; call != nil && (len(call.Absent) == 0 || e.state.Ticks >= call.UntilTick && e.AllTicks() >= call.UntilAllTicks) {
		e.state.RollCall = nil
	}
	e.setHalt(CallingRoll, e.state.RollCall != nil)
}

// InRollCall reports whether the cell is waiting for any witness.
func (e *Engine) InRollCall() bool { return e.state.RollCall != nil }

func (e *Engine) isHearingShims() bool {
	return slices.ContainsFunc(e.state.RollCall.GetAbsent(), func(name string) bool { return name != OtherCells })
}

// Summons returns the id of the roll call that waits for the witness, or zero.
func (e *Engine) Summons(witness string) uint64 {
	if call := e.state.RollCall; call != nil && slices.Contains(call.Absent, witness) {
		return call.Id
	}
	return 0
}
