package app

import (
	"encoding/json"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once/strictjson"
)

// maxKeptBytes is the longest value that an abridged reply keeps.
const maxKeptBytes = 256

// ReadsRef reports whether the named call's reply declares a ref. Case makes no difference, since
// a reply that has both "Ref" and "ref" is refused.
func (a *Definition) ReadsRef(callName string) bool {
	return slices.ContainsFunc(a.Recovery.ReplyFields[callName], func(field string) bool { return strings.EqualFold(field, "ref") })
}

// Abridge cuts a reply that is too long, or can't be read as it is, down to the fields that
// the call declares. It is plain only if all of those could be kept: the rules would take a
// field that was dropped for one that the system had left out. It is nil if they can't
// be told, as when one is given twice.
//
// The reply's ref, which is the system's own name for what it did, becomes logged_ref,
// and a ref in its place shows that no system gave this reply.
func (a *Definition) Abridge(call string, whole []byte, maxBytes int) (reply []byte, plain bool) {
	if strictjson.Members(whole, nil, nil) == nil && strictjson.Check(whole) == nil {
		// Its length on the way is what counts, and some characters are escaped there.
		if sent, err := json.Marshal(json.RawMessage(whole)); err == nil && len(sent) <= maxBytes {
			return whole, true
		}
	}
	declared := a.Recovery.ReplyFields[callid.Name(call)]
	names := declared
	if !a.ReadsRef(callid.Name(call)) {
		names = append(slices.Clip(declared), "ref")
	}
	values := make([][]byte, len(names))
	if strictjson.Members(whole, names, values) != nil {
		return nil, false
	}
	fields, plain := map[string]any{}, true
	if wire.IsNotFinal(whole) {
		fields[wire.NotFinal] = true
	}
	for i, value := range values {
		name, isRef := names[i], i == len(declared)
		if value == nil {
			continue // Not even a ref is added, since rules may take one for proof that the call was done.
		}
		if isRef {
			if _, isText := strictjson.Text(value); !isText {
				continue // Nor is a ref such as null made into a good one.
			}
			name, fields["ref"] = "logged_ref", wire.ManualRef+call
		}
		if len(value) <= maxKeptBytes && strictjson.Check(value) == nil {
			fields[name] = json.RawMessage(value)
		} else if !isRef {
			plain = false
		}
	}
	if reply, _ = json.Marshal(fields); len(reply) > maxBytes { // Each value has been checked.
		return nil, false
	}
	return reply, plain
}
