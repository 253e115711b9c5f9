// Package present shows the few saved values that every part of the engine goes by, such as the time and the settings.
// It can change none of them. So a part needs only this and its own fields, and never the whole saved state.
package present

import "larchfield.example/unidose/internal/core/wire"

// TickMS is the least time between two ticks.
const TickMS = 100

// LagMS is how far the cell's time may be behind when it dates a task: a tick, and the delay of the
// heartbeats that the tick was made from. The deadline in a cell's settings is longer by as much.
const LagMS = 5 * TickMS

// A Cell follows the state that it was made of. What it returns must not be changed.
type Cell struct {
	settings                  **wire.Settings
	nowMS                     *int64
	ticks, laggingTicks       *uint64
	halts                     *[]string
	fence                     **wire.Fence
	replay                    **wire.Replay
	waiting                   **wire.Waiting
	rollCall                  **wire.RollCall
	version                   **wire.CellVersion
	lineage                   **wire.Lineage
	lastPosition, incarnation *uint64
}

// Of returns the present of that state.
func Of(s *wire.EngineState) Cell {
	return Cell{
		settings: &s.Settings, nowMS: &s.NowMs, ticks: &s.Ticks, laggingTicks: &s.LaggingTicks,
		halts: &s.Halts, fence: &s.Fence, replay: &s.Replay, waiting: &s.Waiting, rollCall: &s.RollCall,
		version: &s.Version, lineage: &s.Lineage, lastPosition: &s.LastPosition, incarnation: &s.Incarnation,
	}
}

// Settings returns nil until an entry has brought some.
func (c *Cell) Settings() *wire.Settings { return *c.settings }

// IsTotal reports whether all calls are in one order, and not in lanes.
func (c *Cell) IsTotal() bool { return (*c.settings).GetTotal() }

// IsInLane is told whether a call's plan names a lane for it. Total ordering gives one to every other call, but for a fact's.
func (c *Cell) IsInLane(isNamed, isOfFact bool) bool { return isNamed || c.IsTotal() && !isOfFact }

// MS is the cell's time, in Unix milliseconds.
func (c *Cell) MS() int64 { return *c.nowMS }

// Ticks counts the ticks that timeouts go by, which leaves out the lagging ones.
func (c *Cell) Ticks() uint64 { return *c.ticks }

// AllTicks counts the lagging ones too.
func (c *Cell) AllTicks() uint64 { return *c.ticks + *c.laggingTicks }

// TimeToCallMS is for how long after its admission a task may pass its point of no return.
func (c *Cell) TimeToCallMS() int64 { return (*c.settings).GetDeadlineMs() - LagMS }

// BriefOutageTicks is half the deadline. An outage that is shorter fails no task.
func (c *Cell) BriefOutageTicks() uint64 { return uint64(c.TimeToCallMS() / 2 / TickMS) }

// IsHalted reports whether the cell has any reason to serve nobody.
func (c *Cell) IsHalted() bool { return len(*c.halts) > 0 }

// IsFenced reports whether the cell is known to have forgotten something.
func (c *Cell) IsFenced() bool { return *c.fence != nil }

// Replay returns nil unless one has begun.
func (c *Cell) Replay() *wire.Replay { return *c.replay }

// Waiting returns nil unless some tenants wait for action logs.
func (c *Cell) Waiting() *wire.Waiting { return *c.waiting }

// InRollCall reports whether the cell is waiting for any witness.
func (c *Cell) InRollCall() bool { return *c.rollCall != nil }

// Version returns nil until the cell is founded.
func (c *Cell) Version() *wire.CellVersion { return *c.version }

// Lineage is the end of the log's ancestry.
func (c *Cell) Lineage() *wire.Lineage { return *c.lineage }

// LastPosition is the highest position that a task has taken.
func (c *Cell) LastPosition() uint64 { return *c.lastPosition }

// Incarnation changes each time that a fence is lifted.
func (c *Cell) Incarnation() uint64 { return *c.incarnation }
