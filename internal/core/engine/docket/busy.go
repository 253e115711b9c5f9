package docket

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// NoteBusy notes in a reading that the task may yet act.
func NoteBusy(reading *wire.DocketReading, task *wire.Task) {
	if reading.Busy = true; task.Cancellation != nil && WasRedelivered(task) {
		reading.Redelivered = append(reading.Redelivered, task.Id)
	}
}

// WasRedelivered reports whether a call of the task that is still out has been sent again.
func WasRedelivered(task *wire.Task) bool {
	return slices.ContainsFunc(task.Calls, func(call *wire.Call) bool { return call.GetBinding().GetFollowUp().GetRedeliveries() > 0 })
}
