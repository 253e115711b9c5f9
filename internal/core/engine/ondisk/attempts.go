package ondisk

import (
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
)

// CallNamed returns nil if the build that ran the task had no such call.
func CallNamed(task *wire.Task, callName string) *wire.Call {
	for name, call := range CallsOf(task) {
		if name == callName {
			return call
		}
	}
	return nil
}

// AttemptID returns the id of an attempt, counted from 1, at a task's call.
func AttemptID(task *wire.Task, callName string, attempt uint32) string {
	return string(AppendAttemptID(nil, task, CallNamed(task, callName), callName, attempt))
}

// AppendAttemptID takes a nil call for one that was neither early nor logged.
func AppendAttemptID(id []byte, task *wire.Task, call *wire.Call, callName string, attempt uint32) []byte {
	source := callid.Source{
		Cell: task.Cell, Tenant: task.Tenant, ID: task.Id, Admission: task.Admission, Position: task.Position, Version: task.Version,
		Early: call.GetEarly(), LoggedCell: call.GetLoggedCell(), LoggedNumber: call.GetLoggedNumber(), LoggedVersion: call.GetLoggedVersion(),
	}
	return source.Append(id, callName, attempt)
}

// LatestIsMade reports whether the call has had an attempt after those that were voided.
func LatestIsMade(call *wire.Call) bool {
	return call.Stage == wire.Call_BOUND || call.Stage == wire.Call_ANSWERED && call.Taken == 0
}
