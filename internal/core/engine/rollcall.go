package engine

import "slices"

// CallingRoll is the reason of the halt. It ends by itself, once some shim has been heard.
const CallingRoll = "roll_call"

// callRoll begins a roll call if there are witnesses to wait for, and ends one whose time is up.
func (e *Engine) callRoll(id uint64, witnesses []string) {
	if !e.HeedsOtherCells() {
		witnesses = slices.DeleteFunc(slices.Clone(witnesses), func(name string) bool { return name == OtherCells })
	}
	e.roll.Begin(id, witnesses)
	e.setHalt(CallingRoll, e.InRollCall())
}

// InRollCall reports whether the cell is waiting for any witness.
func (e *Engine) InRollCall() bool { return e.now.InRollCall() }

// Summons returns the id of the roll call that waits for the witness, or zero.
func (e *Engine) Summons(witness string) uint64 { return e.roll.Summons(witness) }
