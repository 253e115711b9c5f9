// Package callid makes and reads the id of an attempt at a call, which is cell:number:tenant:task:call[:vN]:attempt.
package callid

import (
	"strconv"
	"strings"
)

// Parse returns the task and the system that a call's id names.
func Parse(call string) (tenant, id, system string) {
	parts := split(call)
	return parts[2], parts[3], System(parts[4])
}

// Tenant is the first result of Parse.
func Tenant(call string) string { return split(call)[2] }

// Name returns the name of the declared call in a call's id.
func Name(call string) string { return split(call)[4] }

// System returns the outside system in a call's name.
func System(callName string) string {
	system, _, _ := strings.Cut(callName, ".")
	return system
}

// Origin returns the cell that admitted a call's task, and the task's position there.
// A call that was made before the task had a position has its admission number in that place.
func Origin(call string) (cell string, position uint64) {
	parts := split(call)
	position, _ = strconv.ParseUint(parts[1], 10, 64)
	return parts[0], position
}

// VersionMark begins the part of a call's id that has its task's version. The first version has no such part.
const VersionMark = ":v"

// Version returns the version of the rules that made the call with that id.
func Version(call string) uint32 {
	for range len(split("")) {
		_, call, _ = strings.Cut(call, ":")
	}
	marked, _, _ := strings.Cut(call, ":")
	digits, isMarked := strings.CutPrefix(marked, VersionMark[1:])
	version, err := strconv.ParseUint(digits, 10, 32)
	if !isMarked || err != nil {
		return 0
	}
	return uint32(version)
}

func split(call string) (parts [5]string) {
	for i := range parts {
		parts[i], call, _ = strings.Cut(call, ":")
	}
	return parts
}

// Attempt returns the attempt's number, or 0 for an id that has none.
func Attempt(id string) uint32 {
	number, _ := strconv.ParseUint(id[strings.LastIndexByte(id, ':')+1:], 10, 32)
	return uint32(number)
}

// AttemptsPrefix begins the id of each attempt at that one's call.
func AttemptsPrefix(id string) string { return id[:strings.LastIndexByte(id, ':')+1] }

// FactSuffix ends the id of a fact's task, and of no other. See engine/facts.go.
const FactSuffix = "~m"

// IsFact is given a task's id.
func IsFact(id string) bool { return strings.HasSuffix(id, FactSuffix) }

// IsOfFact is given a call's.
func IsOfFact(call string) bool { return IsFact(split(call)[3]) }
