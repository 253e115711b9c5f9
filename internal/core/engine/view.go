package engine

import "larchfield.example/unidose/internal/core/engine/view"

// View reads nothing, but takes time for each queue of parked tasks and each key that was lately written.
// The disk must be the engine's own, frozen at this moment.
func (e *Engine) View(disk Disk) *view.View {
	v := e.ViewOfArchive()
	v.Table = e.table.Freeze(disk)
	v.Acts, v.Parked, v.ForgottenMoves = e.acts.Count(), e.queues.Places(), e.forgottenMoves()
	v.ExpiredMS, v.Follows = e.ages.ExpiredMS(), e.homes.Followers()
	v.Unexported = e.records.Unexported()
	v.Trail = e.trail.Freeze(&v.Table)
	return v
}

// ViewOfArchive is always quick, and can only finish a Lookup or a Reading.
func (e *Engine) ViewOfArchive() *view.View {
	v := &view.View{Planner: PlannerOf(e.rules), Records: e.table.Records.Freeze(), Entries: e.table.Entries.Freeze(), LapsedMS: e.ages.LapsedMS()}
	v.Histories = e.histories.Freeze(v.Entries, v.Table.Fail)
	return v
}
