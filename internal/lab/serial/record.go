package serial

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
)

// Record is a task and what became of it.
type Record struct {
	Tenant, ID string    `json:"-"`
	Cell       string    `json:"cell"`
	Admission  uint64    `json:"admission"`
	Position   uint64    `json:"position"`
	Moves      uint64    `json:"moves"`
	AdmittedAt time.Time `json:"admitted_at"`
	State      string    `json:"state"`
	Reason     string    `json:"reason"`
	Fault      string    `json:"fault"`
	// Version is nil if the record does not show it. It is then taken to be the newest.
	Version  *uint32 `json:"-"`
	Override struct {
		Waives []string `json:"waives"`
	} `json:"-"`
	// Replies are by the name of the call.
	Replies members `json:"replies"`
	// Notes may also have the members that show the request, which are overlooked.
	Notes members `json:"-"`
	// Request is the one that was admitted. If it is nil, the attempts must show it.
	Request []byte `json:"-"`
	// Subject is the standing that it went by. The check holds it against the changes that clients sent.
	Subject *wire.Subject `json:"-"`
}

// members are those of a JSON object.
type members = map[string]json.RawMessage

// ParseRecord reads a record as the JSON door shows it.
func ParseRecord(application *app.Definition, body []byte) (*Record, error) {
	r := &Record{}
	if err := errors.Join(json.Unmarshal(body, r), json.Unmarshal(body, &r.Notes)); err != nil {
		return nil, err
	}
	tenant, id := application.Words.Tenant, application.Words.Task+"_id"
	if json.Unmarshal(r.Notes[tenant], &r.Tenant) != nil || json.Unmarshal(r.Notes[id], &r.ID) != nil {
		return nil, fmt.Errorf("a record lacks %s or %s", tenant, id)
	}
	if _, isOverride := engine.FirstOf(r.ID); isOverride {
		if err := json.Unmarshal(r.Notes["override"], &r.Override); err != nil {
			return nil, err
		}
		maps.DeleteFunc(r.Notes, func(name string, _ json.RawMessage) bool { return slices.Contains(record.OverrideFields, name) })
	}
	for _, own := range append([]string{tenant, id}, record.Fields...) {
		delete(r.Notes, own)
	}
	return r, nil
}

// DecodeRecord reads a record as the engine keeps it.
func DecodeRecord(application *app.Definition, encoded []byte) (*Record, error) {
	var task wire.Task
	if err := task.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	r := &Record{
		Tenant: task.Tenant, ID: task.Id, Cell: task.Cell, Admission: task.Admission, Position: task.Position, Moves: task.Moves, Version: &task.Version,
		AdmittedAt: time.UnixMilli(task.AdmittedMs).UTC(), State: record.Pending, Fault: task.Fault, Replies: members{}, Request: task.Request, Subject: task.Subject,
	}
	r.Override.Waives = task.Overriding.GetWaived()
	if task.EndedMs != 0 {
		r.State, r.Reason = task.Result, task.Reason
	}
	for i, call := range task.Calls {
		if len(call.Reply) > 0 {
			r.Replies[application.Rules.Calls()[i].Name] = call.Reply
		}
	}
	return r, json.Unmarshal(objectOf(task.Notes), &r.Notes)
}

func objectOf(members []byte) []byte {
	return slices.Concat([]byte("{"), bytes.TrimSuffix(members, []byte(",")), []byte("}"))
}

func (r *Record) ended() bool { return r.State != record.Pending && r.State != record.InDoubt }

// acknowledged reports whether the task has a place in the serial order. One that failed has none.
func (r *Record) acknowledged() bool { return r.ended() && r.State != engine.Failed }

func (r *Record) outcome() string {
	if r.Reason == "" {
		return r.State
	}
	return r.State + " (" + r.Reason + ")"
}

func (r *Record) place() string {
	if r.Position == 0 {
		return fmt.Sprintf("admission %d of cell %s", r.Admission, r.Cell)
	}
	return fmt.Sprintf("position %d of cell %s", r.Position, r.Cell)
}

// serialOrder compares two records of one tenant.
func serialOrder(a, b *Record) int {
	return cmp.Or(cmp.Compare(a.Moves, b.Moves), cmp.Compare(a.Position, b.Position))
}

func sameMembers(a, b members) bool {
	return maps.EqualFunc(a, b, func(x, y json.RawMessage) bool { return sameJSON(x, y) })
}

// sameJSON overlooks spacing, escapes and the order of members.
func sameJSON(a, b []byte) bool {
	decode := func(text []byte) (value any, ok bool) {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		ok = decoder.Decode(&value) == nil
		return value, ok
	}
	if bytes.Equal(a, b) {
		return true
	}
	x, okX := decode(a)
	y, okY := decode(b)
	return okX && okY && reflect.DeepEqual(x, y)
}

func show(object members) string {
	text, _ := json.Marshal(object) // Each value was parsed on the way in.
	return string(text)
}
