package app

import (
	"slices"

	"larchfield.example/unidose/internal/core/engine"
)

// Model is what an outside system does with a request. It holds the system's state, and
// is deterministic, so that a stand-in can rebuild that state from its action log.
//
// It reads a request without acting on it, since a call is performed some time after it
// arrives. An error means that the system can't understand the request.
type Model func(request []byte) (Action, error)

// Action is a request that a Model has understood.
type Action struct {
	// Name is what the call's latency is drawn from. It is the same in every run that
	// makes this call.
	Name string
	// Perform changes the system's state, and returns the reply, which is a JSON object.
	Perform func() (reply []byte)
}

// StandinSettings are the application's own settings of one stand-in, by their keys.
type StandinSettings map[string]int

// Systems returns the names of the outside systems, in the order of their first calls.
func (d *Definition) Systems() (names []string) {
	for _, call := range d.Rules.Calls() {
		if name := engine.SystemOf(call.Name); !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
