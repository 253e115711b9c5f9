// Package rollcall knows which witnesses a cell has yet to hear.
//
// A cell that has just started may be on old or blank disks, and can't know it. Until its
// witnesses have spoken, it might deny knowing a task that it has run, or fail one whose
// calls were performed. So it halts for a roll call.
package rollcall

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/wire"
)

// OtherCells is the witness of a roll call that stands for all the cells which tenants can move to.
const OtherCells = "the other cells"

// A Roll alone changes its part of the saved state.
type Roll struct {
	now   present.Cell
	saved **wire.RollCall
	// unwitnessed is the end of the log as it was before the earliest start since every witness last answered a roll call.
	unwitnessed **wire.Point
	lineage     **wire.Lineage
}

// New keeps only that part.
func New(s *wire.EngineState) Roll {
	return Roll{present.Of(s), &s.RollCall, &s.Unwitnessed, &s.Lineage}
}

const (
	// rollCallTicks is how long a silent witness is waited for. Its silence proves nothing,
	// but a cell must be able to start with a shim down. A shim that runs redials five
	// times a second.
	rollCallTicks = 30
	// On slow disks all of those may be proposed before any witness has been summoned. So a few
	// must be ticks that count, each of which waits until the one before has been applied.
	rollCallCountedTicks = 5
)

// Begin begins a roll call if there are witnesses to wait for, and ends one whose time is up.
func (r *Roll) Begin(id uint64, witnesses []string) {
	if len(witnesses) > 0 {
		*r.saved = &wire.RollCall{Id: id, Absent: witnesses}
		if *r.unwitnessed == nil {
			*r.unwitnessed = &wire.Point{Index: (*r.lineage).GetIndex() - 1, AtMs: r.now.MS()}
		}
		r.prolong()
		isFounded := r.now.Settings() != nil // Blank disks go by their charter.
		(*r.saved).AwaitsShim = isFounded && r.IsHearingShims()
	} else if (*r.saved).GetAwaitsShim() {
		r.prolong()
	}
	r.tend()
}

// prolong starts its time afresh. That runs from the first shim's answer, since that one may have lost its disk.
func (r *Roll) prolong() {
	(*r.saved).UntilTick, (*r.saved).UntilAllTicks = r.now.Ticks()+rollCallCountedTicks, r.now.AllTicks()+rollCallTicks
}

// MarkPresent ignores a testimony that was made before the roll call. Its witness may
// have seen more since, in the very history that is lost.
func (r *Roll) MarkPresent(testimony *wire.Testimony) {
	if call := *r.saved; call != nil && call.Id == testimony.RollCall {
		call.Absent = slices.DeleteFunc(call.Absent, func(name string) bool { return name == testimony.Witness })
		call.AwaitsShim = call.AwaitsShim && testimony.Witness == OtherCells
		if len(call.Absent) == 0 {
			*r.unwitnessed = nil
		}
		r.tend()
	}
}

// SharedMS returns a time up to which the cell has forgotten nothing of the history that a witness saw
// as far as lost. It is zero if no such time is known. fence is the one that stands already, or nil.
//
// The cell's newest record won't do. Say that disks go back to 9:00, and start at 10:00 without that witness. They
// serve a task at 10:01, and the witness returns at 10:02. What was lost began at 9:00, when the disks stopped.
// So the two histories are taken to part at the earliest start that some witness missed, unless lost lies before that.
func (r *Roll) SharedMS(lost *wire.Point, fence *wire.Fence) int64 {
	start := *r.unwitnessed
	switch {
	case fence != nil && lost.Index != 0 && lost.AtMs < fence.RememberedMs:
		return 0
	case fence != nil:
		return fence.RememberedMs
	case start == nil, lost.Index <= start.Index, lost.AtMs < start.AtMs:
		return 0
	}
	return start.AtMs
}

func (r *Roll) tend() {
	if call := *r.saved; call != nil && (len(call.Absent) == 0 || r.now.Ticks() >= call.UntilTick && r.now.AllTicks() >= call.UntilAllTicks) {
		*r.saved = nil
	}
}

// IsHearingShims reports whether any witness but the other cells is absent.
func (r *Roll) IsHearingShims() bool {
	return slices.ContainsFunc((*r.saved).GetAbsent(), func(name string) bool { return name != OtherCells })
}

// Summons returns the id of the roll call that waits for the witness, or zero.
func (r *Roll) Summons(witness string) uint64 {
	if call := *r.saved; call != nil && slices.Contains(call.Absent, witness) {
		return call.Id
	}
	return 0
}
