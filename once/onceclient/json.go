package onceclient

import (
	"bytes"
	"encoding/json"
	"strings"

	"github.com/tidwall/gjson"
)

// A record, a doubt and an incident each show their task's request, whose members only
// the application knows. So each keeps the object that it was decoded from, and is
// encoded as that object again.

// UnmarshalJSON also keeps the whole object.
func (r *Record) UnmarshalJSON(object []byte) error {
	type plain Record
	*r = Record{JSON: bytes.Clone(object)}
	if isOverride(object) {
		return json.Unmarshal(object, (*plain)(r))
	}
	// An application with no overrides may have members of its own with these two names.
	return json.Unmarshal(object, &struct {
		*plain
		Overrides json.RawMessage `json:"overrides"`
		Override  json.RawMessage `json:"override"`
	}{plain: (*plain)(r)})
}

// isOverride looks for an override's id, whose name begins with the application's word for a task.
func isOverride(record []byte) (found bool) {
	first := gjson.GetBytes(record, "overrides").Str
	if first == "" {
		return false
	}
	gjson.ParseBytes(record).ForEach(func(name, value gjson.Result) bool {
		found = strings.HasSuffix(name.Str, "_id") && value.Str == first+"~o"
		return !found
	})
	return found
}

// UnmarshalJSON also keeps the whole object.
func (d *Doubt) UnmarshalJSON(object []byte) error {
	type plain Doubt
	*d = Doubt{JSON: bytes.Clone(object)}
	return json.Unmarshal(object, (*plain)(d))
}

// UnmarshalJSON also keeps the whole object.
func (i *Incident) UnmarshalJSON(object []byte) error {
	type plain Incident
	*i = Incident{JSON: bytes.Clone(object)}
	return json.Unmarshal(object, (*plain)(i))
}

// MarshalJSON returns the object that the cell gave, if there is one.
func (r Record) MarshalJSON() ([]byte, error) {
	type plain Record
	return keptOr(r.JSON, plain(r))
}

// MarshalJSON returns the object that the cell gave, if there is one.
func (d Doubt) MarshalJSON() ([]byte, error) {
	type plain Doubt
	return keptOr(d.JSON, plain(d))
}

// MarshalJSON returns the object that the cell gave, if there is one.
func (i Incident) MarshalJSON() ([]byte, error) {
	type plain Incident
	return keptOr(i.JSON, plain(i))
}

func keptOr(kept []byte, value any) ([]byte, error) {
	if kept != nil {
		return kept, nil
	}
	return json.Marshal(value)
}

// decodeMember decodes a member whose name is one of the application's words, if the
// object has it.
func decodeMember(object []byte, name string, into any) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(object, &members); err != nil || members[name] == nil {
		return err
	}
	return json.Unmarshal(members[name], into)
}
