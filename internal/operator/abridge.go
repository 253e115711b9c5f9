package operator

import (
	"encoding/json"

	"unidose/internal/pharmacy"
	"unidose/internal/strictjson"
)

const (
	// maxResolvedBytes leaves room for the rest of a resolution in a request's body.
	maxResolvedBytes = 60 << 10
	// maxKeptBytes is the longest value that an abridged reply keeps.
	maxKeptBytes = 256
)

// usableReply returns a call's logged reply in a form that the cell can take, or nil if
// it doesn't say plainly what happened. One that is too long or can't be read whole is
// abridged to the fields that an order needs, and its ref shows that no system gave it.
func usableReply(system, call string, logged []byte) []byte {
	if pharmacy.CheckReply(system, logged) == nil {
		if sent, err := json.Marshal(json.RawMessage(logged)); err == nil && len(sent) <= maxResolvedBytes {
			return logged
		}
	}
	names, values := []string{"ref", "released", "remaining", "entry"}, make([][]byte, 4)
	if strictjson.Members(logged, names, values) != nil || values[0] == nil {
		return nil
	}
	fields := map[string]any{"ref": manualRef + call}
	if ref := values[0]; len(ref) <= maxKeptBytes && strictjson.Check(ref) == nil {
		fields["logged_ref"] = json.RawMessage(ref)
	}
	for i := 1; i < len(names); i++ {
		if len(values[i]) > maxKeptBytes {
			return nil
		}
		if values[i] != nil {
			fields[names[i]] = json.RawMessage(values[i])
		}
	}
	abridged, err := json.Marshal(fields)
	if err != nil || pharmacy.CheckReply(system, abridged) != nil {
		return nil
	}
	return abridged
}
