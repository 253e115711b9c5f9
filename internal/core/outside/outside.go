// Package outside describes an outside system: what it does with a request, and what it
// writes in its action log. It imports nothing of ours, so that a model or an audit that
// is built on it shares no code with the rules that it checks.
package outside

import (
	"bytes"
	"encoding/json"
)

// Model is what an outside system does with a request. It holds the system's state, and
// is deterministic, so that a stand-in can rebuild that state from its action log.
//
// It reads a request without acting on it, since a call is performed some time after it
// arrives. An error means that the system can't understand the request. The request's bytes
// must not change before it is performed.
type Model func(request []byte) (Request, error)

// Request is a request that a Model has understood.
type Request struct {
	// Name is what the call's latency is drawn from. It is the same in every run that
	// makes this call.
	Name string
	// Perform changes the system's state, and returns the reply, which is a JSON object.
	Perform func() (reply []byte)
	// Restore, if set, takes the place of Perform when the state is rebuilt from the log.
	// A model needs it if its replies depend on settings that may have changed since.
	Restore func(reply []byte) error
}

// Settings are the application's own settings of one stand-in, by their keys.
type Settings map[string]int

// Action is one line of an outside system's action log.
type Action struct {
	Call      string          `json:"call"`
	Request   json.RawMessage `json:"request,omitempty"`
	Reply     json.RawMessage `json:"reply,omitempty"`
	AtUS      int64           `json:"at_us,omitempty"`
	LatencyMS float64         `json:"latency_ms,omitempty"`
	Void      bool            `json:"void,omitempty"`
	Ignored   bool            `json:"ignored,omitempty"`
	// Instance names the one whose log has the line. It is for the reader to fill in.
	Instance string `json:"-"`
}

// WithRef begins a reply with a reference of its own, as a real system's receipt has. It
// tells two performances of one call apart.
func WithRef(reply []byte, ref string) []byte {
	if hasRef(reply) {
		return reply
	}
	members := reply[len("{"):]
	out := append(append(append(make([]byte, 0, len(reply)+len(ref)+9), `{"ref":"`...), ref...), '"')
	if string(members) != "}" {
		out = append(out, ',')
	}
	return append(out, members...)
}

func hasRef(reply []byte) bool {
	const key = `"ref":`
	for end := len(key); end <= len(reply); end++ {
		if reply[end-1] == ':' && bytes.EqualFold(reply[end-len(key):end], []byte(key)) {
			return true
		}
	}
	return false
}
