package app

import "encoding/json"

// Recovery is what the operator's commands need to settle an application's calls in
// doubt. Package once explains each part.
type Recovery struct {
	// ReplyFields has, by the call's name, the fields that its reply declares.
	ReplyFields map[string][]string
	// Rebuilds says that the rules can rebuild a forgotten task.
	Rebuilds bool
	Unlogged string
	// Owes, Ends and Outlasts may be nil.
	Outlasts func(call string, request json.RawMessage) bool
	Owes     func(call string, replies map[string]json.RawMessage) bool
	Ends     func(call string, reply json.RawMessage) bool
	// Counts is by the system's name.
	Counts map[string]Count
	// Details and ReplyByHand are both set, or neither.
	Details     []Detail
	ReplyByHand func(call string, performed bool, details map[string]int) (reply any, err error)

	DoubtColumns, IncidentColumns []string
}

// Count is once.Count.
type Count struct {
	Lane   func(request json.RawMessage) string
	Follow func() (skipped func(request, reply json.RawMessage) bool)
}

// Detail is once.Detail.
type Detail struct {
	Name, Usage string
	Switch      bool
}
