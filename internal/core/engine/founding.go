package engine

import (
	"errors"

	"larchfield.example/unidose/internal/core/wire"
)

// A cell on blank disks is either new, or has lost all that it had. Nothing in it can tell which, and
// its witnesses may be lost too. So it begins fenced, unless it shows the right to be new, which is
// used once: see replica/charter.go. Replicas that were not given that right wait for an operator's act.

// BlankDisks stands in a witness's place in the fence of a cell that began with no charter.
const BlankDisks = "all that it had before its disks were blank"

// demandCharter is for the entry that founds the cell.
func (e *Engine) demandCharter(entry *wire.Entry) {
	e.state.FoundingNonce = e.state.Lineage.Stretch
	if entry.Unchartered {
		e.raiseFence(&wire.Testimony{Witness: BlankDisks, Point: &wire.Point{Cell: e.cell}})
	}
}

// acceptAsNew lifts the fence of blank disks with no replay. A witness that speaks later fences the cell again.
func (e *Engine) acceptAsNew() error {
	switch fence := e.state.Fence; {
	case fence == nil:
		return errors.New("the cell has been founded already")
	case len(fence.Testimonies) != 1 || fence.Testimonies[0].Witness != BlankDisks:
		return errors.New("the cell is not new: a witness remembers it, so it needs unfence")
	case e.state.Replay != nil:
		return errors.New("the cell is not new: a replay has begun, so run unfence again")
	}
	e.state.Fence = nil
	e.horizon.Drop()
	e.setHalt(Fenced, false)
	return nil
}
