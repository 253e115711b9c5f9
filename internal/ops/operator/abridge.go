package operator

import (
	"encoding/json"

	"larchfield.example/unidose/once/strictjson"
	"larchfield.example/unidose/pharmacy"
)

const (
	// These are the longest replies that fit in a resolution, and in a piece of evidence.
	maxResolvedBytes = 60 << 10
	maxEvidenceBytes = 3 << 10
	// maxKeptBytes is the longest value that an abridged reply keeps.
	maxKeptBytes = 256
)

// usableReply returns a call's logged reply in a form that can resolve the call, or nil
// if it doesn't say plainly what happened.
func usableReply(system, call string, logged []byte) []byte {
	reply, plain := fit(call, logged, maxResolvedBytes)
	if !plain || pharmacy.CheckReply(system, reply) != nil {
		return nil
	}
	return reply
}

// fit abridges a logged reply that is too long, or can't be read whole, to the fields that
// say what was done. Its ref then shows that no system gave it. If even those fields are
// not plain, the ref is all that is left.
func fit(call string, logged []byte, maxBytes int) (reply []byte, plain bool) {
	if strictjson.Check(logged) == nil {
		// Its length on the way is what counts, and some characters are escaped there.
		if sent, err := json.Marshal(json.RawMessage(logged)); err == nil && len(sent) <= maxBytes {
			return logged, true
		}
	}
	fields := map[string]any{"ref": manualRef + call}
	names, values := []string{"ref", "released", "remaining", "entry"}, make([][]byte, 4)
	plain = strictjson.Members(logged, names, values) == nil && values[0] != nil
	names[0] = "logged_ref"
	for i, value := range values {
		if plain && value != nil && len(value) <= maxKeptBytes && strictjson.Check(value) == nil {
			fields[names[i]] = json.RawMessage(value)
		}
	}
	reply, _ = json.Marshal(fields) // Each value has been checked.
	return reply, plain
}
