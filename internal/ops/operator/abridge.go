package operator

import (
	"encoding/json"
	"errors"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/once/strictjson"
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
func usableReply(a *app.Definition, call string, logged []byte) []byte {
	reply, plain := fit(a, call, logged, maxResolvedBytes)
	if !plain || checkReply(a, call, reply) != nil {
		return nil
	}
	return reply
}

func checkReply(a *app.Definition, call string, reply []byte) error {
	index, known := engine.FindCall(a.Rules, engine.CallName(call))
	if !known {
		return errors.New("the application makes no such call")
	}
	return a.Rules.CheckReply(index, reply)
}

// fit abridges a logged reply that is too long, or can't be read whole, to the fields that
// the call declares. It is plain only if all of those could be kept: the rules would take a
// field that was dropped for one that the system had left out.
//
// The reply's ref, which is the system's own name for what it did, becomes logged_ref,
// and a ref in its place shows that no system gave this reply.
func fit(a *app.Definition, call string, logged []byte, maxBytes int) (reply []byte, plain bool) {
	if isObject(logged) && strictjson.Check(logged) == nil {
		// Its length on the way is what counts, and some characters are escaped there.
		if sent, err := json.Marshal(json.RawMessage(logged)); err == nil && len(sent) <= maxBytes {
			return logged, true
		}
	}
	nothing, _ := json.Marshal(map[string]string{"ref": manualRef + call})
	declared := a.Recovery.ReplyFields[engine.CallName(call)]
	names := declared
	if !slices.Contains(declared, "ref") {
		names = append(slices.Clip(declared), "ref")
	}
	values := make([][]byte, len(names))
	if strictjson.Members(logged, names, values) != nil {
		return nothing, false
	}
	fields, plain := map[string]any{}, true
	for i, value := range values {
		name, isRef := names[i], i == len(declared)
		if value == nil {
			continue // Not even a ref is added, since rules may take one for proof that the call was done.
		}
		if isRef {
			if _, isText := strictjson.Text(value); !isText {
				continue // Nor is a ref such as null made into a good one.
			}
			name, fields["ref"] = "logged_ref", manualRef+call
		}
		if len(value) <= maxKeptBytes && strictjson.Check(value) == nil {
			fields[name] = json.RawMessage(value)
		} else if !isRef {
			plain = false
		}
	}
	if reply, _ = json.Marshal(fields); len(reply) > maxBytes { // Each value has been checked.
		return nothing, false
	}
	return reply, plain
}
