package ondisk

import (
	"iter"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

const NsPerMS = int64(time.Millisecond)

// dateMS is the date of a record's request, rounded up. If that is unknown, it is the latest that could have been admitted.
func DateMS(settings *wire.Settings, record *wire.Task, plan *planning.Plan) int64 {
	if IsTaskless(record) || plan.Unknown {
		return record.AdmittedMs + settings.GetAheadMs()
	}
	return (plan.DatedNS + NsPerMS - 1) / NsPerMS
}

func isNameEntry(task *wire.Task) bool { return task.NameEntry != nil }

const (
	// OverrideSuffix has a character that no sender's id has.
	OverrideSuffix = "~o"
	// MaxOverrides bounds the reasons that can be overridden, and so the suffixes of an id.
	MaxOverrides = 4
)

// carriesItsFirst checks a task that came from another cell, since a record that can't be read would stop this one.
func CarriesItsFirst(task *wire.Task) bool {
	if task.Overriding == nil {
		return true
	}
	first := &wire.Task{}
	if first.UnmarshalVTUnsafe(task.Overriding.First) != nil || first.Parked || !NamesItsCalls(first) {
		return false
	}
	return first.Tenant == task.Tenant && first.Id+OverrideSuffix == task.Id && CarriesItsFirst(first)
}

// isOvertaking tells such a cancellation from a record, which always has a position.
func IsOvertaking(task *wire.Task) bool { return task.Cancellation != nil && task.Position == 0 }

// BarsOf counts those of a record that has no task, and only bars its id. See engine/identity.
func BarsOf(record *wire.Task) int {
	if !IsOvertaking(record) {
		return 0
	}
	return len(record.Cancellation.Bars)
}

// isTaskless is true of all that has that class.
func IsTaskless(task *wire.Task) bool { return IsOvertaking(task) || isNameEntry(task) }

// CallsOf yields a task's calls with their names. A record may be older than the build, so
// only its own names say which call is which.
func CallsOf(task *wire.Task) iter.Seq2[string, *wire.Call] {
	return func(yield func(string, *wire.Call) bool) {
		name, rest := "", task.CallNames
		for _, call := range task.Calls {
			if name, rest, _ = strings.Cut(rest, " "); !yield(name, call) {
				return
			}
		}
	}
}

// NamesItsCalls reports whether a task has one name for each of its calls.
func NamesItsCalls(task *wire.Task) bool {
	if task.CallNames == "" {
		return len(task.Calls) == 0
	}
	return len(task.Calls) == strings.Count(task.CallNames, " ")+1
}

// keptFromMS is when a record's retention begins, or zero if it has no end. A cancellation
// speaks for a whole retention of its own.
func KeptFromMS(record *wire.Task) int64 {
	if record.EndedMs == 0 {
		return 0
	}
	return max(record.EndedMs, record.Cancellation.GetAtMs(), record.KeptFromMs)
}

func AdditionsTo(record *wire.Task) int {
	if record.Cancellation != nil {
		return len(record.Resends) + 1
	}
	return len(record.Resends) + record.NameEntry.SizeVT()
}

// IsNoName bounds what an incident keeps of a call's id, and what a list of them prints.
func IsNoName(part string) bool {
	const maxNameBytes = 64 + MaxOverrides*len(OverrideSuffix)
	return part == "" || len(part) > maxNameBytes || strings.ContainsFunc(part, func(r rune) bool { return r <= ' ' || r > '~' })
}
