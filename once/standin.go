package once

import (
	"encoding/json"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/outside"
)

// Standin plays one outside system, in the simulator and in a local deployment.
type Standin struct {
	system   string
	newModel func(outside.Settings) outside.Model
}

// NewStandin declares a stand-in for the named system. start is called each time that the
// stand-in starts, and returns the function that performs a request. The system's state
// lives in variables of start:
//
//	once.NewStandin("ledger", func() func(Entry) Posted {
//		balances := map[string]int{}
//		return func(e Entry) Posted {
//			balances[e.Account] += e.Cents
//			return Posted{Balance: balances[e.Account]}
//		}
//	})
//
// The function must be deterministic, because a stand-in that restarts performs its action
// log again. It is never called from two goroutines at once. The reply is sent as a JSON
// object, to which the stand-in adds a random "ref" unless A has one of its own.
//
// Like a real system, a stand-in sees only the request, and not which [Call] sent it. Where
// there are several calls to one system, Q needs the fields of them all, and A likewise.
func NewStandin[Q, A any](system string, start func() func(request Q) A) Standin {
	return NewStandinWithSettings(system, func(map[string]int) func(Q) A { return start() })
}

// NewStandinWithSettings is [NewStandin] for a stand-in that reads the settings which
// Config.Standin declares.
func NewStandinWithSettings[Q, A any](system string, start func(settings map[string]int) func(request Q) A) Standin {
	return Standin{system, func(settings outside.Settings) outside.Model {
		perform := start(settings)
		return func(text []byte) (outside.Request, error) {
			var request Q
			if err := json.Unmarshal(text, &request); err != nil {
				return outside.Request{}, err
			}
			return outside.Request{Name: string(text), Perform: func() []byte {
				reply, err := json.Marshal(new(perform(request)))
				if err != nil || reply[0] != '{' {
					panic("once: the reply of the stand-in for " + system + " is not a JSON object")
				}
				return reply
			}}, nil
		}
	}}
}

func (a *App[R]) standins() map[string]func(outside.Settings) outside.Model {
	models := map[string]func(outside.Settings) outside.Model{}
	for _, s := range a.Standins {
		called := slices.ContainsFunc(a.Calls, func(c AnyCall) bool { return callid.System(c.Name()) == s.system })
		if !called || models[s.system] != nil {
			panic("once: the stand-in for " + s.system + " is not the only one of a system in App.Calls")
		}
		models[s.system] = s.newModel
	}
	return models
}
