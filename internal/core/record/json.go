package record

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
)

// Fields are the library's own in a record, in an export and on the console. Neither a
// request nor a note may have one of these names.
var Fields = []string{"cell", "admission", "position", "moves", "admitted_at", "placed_by", "state", "reason", "fault", "deferred", "replies", "resolutions", "cancellation", "slot"}

// UsualBytes is room for most records.
const UsualBytes = 640

// AppendJSON appends the record as clients see it. Every answer to a task passes through
// here, so it appends bytes and uses no reflection.
func (r *Record) AppendJSON(to []byte) ([]byte, error) {
	start := len(to)
	to, err := appendRequest(append(to, '{'), r.app, r.Tenant, r.Id, r.Request)
	if err != nil {
		return nil, err
	}
	cell, position := engine.SeatOf(&r.Task)
	to = appendText(to, "cell", cell)
	to = appendNumber(to, "admission", r.Admission)
	if position > 0 {
		to = appendNumber(to, "position", position)
	}
	if r.Moves > 0 {
		to = appendNumber(to, "moves", r.Moves)
	}
	to = append(r.AdmittedAt().AppendFormat(append(to, `"admitted_at":"`...), time.RFC3339Nano), '"', ',')
	to = appendText(to, "placed_by", r.PlacedBy)
	to = appendText(to, "state", r.State())
	to = appendText(to, "reason", r.FinalReason())
	to = appendText(to, "fault", r.Fault)
	switch {
	case r.Parked && callid.IsFact(r.Id): // It may wait for any system, so the application's words may be untrue of it.
		to = appendText(to, "deferred", app.CallsDeferred)
	case r.Parked:
		to = appendText(to, "deferred", r.app.Deferred)
	}
	if len(r.Notes) > 0 {
		to = append(append(to, r.Notes...), ',')
	}
	if to, err = r.appendReplies(to); err == nil && len(r.Resolutions) > 0 {
		to, err = json.Append(append(to, `,"resolutions":`...), r.Resolved(), json.EscapeHTML)
	}
	if err == nil && r.EndedMs != 0 && engine.EndedByCancellation(&r.Task) {
		to, err = json.Append(append(to, `,"cancellation":`...), SignatureOf(r.Cancellation), json.EscapeHTML)
	}
	if err == nil && r.Overriding != nil {
		to, err = r.appendOverride(to)
	}
	// This cell's engine has checked its own replies and notes, but not those of a move.
	if to = append(to, '}'); err == nil && (r.Copied || r.Inherited) && !json.Valid(to[start:]) {
		err = errors.New("a record that came with a move is not JSON")
	}
	return to, err
}

// MarshalJSON implements json.Marshaler.
func (r *Record) MarshalJSON() ([]byte, error) { return r.AppendJSON(make([]byte, 0, UsualBytes)) }

func (r *Record) appendReplies(to []byte) (_ []byte, err error) {
	to = append(to, `"replies":{`...)
	for name, call := range ondisk.CallsOf(&r.Task) {
		switch {
		case len(call.Reply) == 0:
		case bytes.IndexByte(call.Reply, '\n') < 0:
			to = append(append(appendName(to, name), call.Reply...), ',')
		default: // A person's reply may have several lines, and a record has one.
			compact := bytes.NewBuffer(appendName(to, name))
			err = errors.Join(err, json.Compact(compact, call.Reply))
			to = append(compact.Bytes(), ',')
		}
	}
	return append(bytes.TrimSuffix(to, []byte(",")), '}'), err
}

// appendRequest appends the members that name a task and show its request.
func appendRequest(to []byte, definition *app.Definition, tenant, id string, request []byte) ([]byte, error) {
	to = append(appendText(to, definition.Words.Tenant, tenant), '"')
	to = append(append(to, definition.Words.Task...), `_id":`...)
	if to = append(json.AppendEscape(to, id, json.EscapeHTML), ','); len(request) == 0 {
		return to, nil // An incident may be all that is known of a task.
	}
	return definition.Show(to, request)
}

func appendName(to []byte, name string) []byte {
	return append(append(append(to, '"'), name...), '"', ':')
}

// appendText leaves out a member that is empty.
func appendText(to []byte, name, value string) []byte {
	if value == "" {
		return to
	}
	return append(json.AppendEscape(appendName(to, name), value, json.EscapeHTML), ',')
}

func appendNumber(to []byte, name string, value uint64) []byte {
	return append(strconv.AppendUint(appendName(to, name), value, 10), ',')
}

// WithRequest returns a struct as JSON, along with the members that name a task and show
// its request. A member of the request that is named like one of the struct's is left out,
// so that a request may have a field such as "kind" or "at". The record still shows it.
// Case makes no difference, since a Go client would read "Call" in place of "call".
func WithRequest[T any](definition *app.Definition, own T, tenant, id string, request []byte) (json.RawMessage, error) {
	shown, err := appendRequest([]byte{'{'}, definition, tenant, id, request)
	if err != nil {
		return nil, err
	}
	object, err := json.Marshal(own)
	if err != nil {
		return nil, err
	}
	object = object[:len(object)-1]
	taken := namesOf(reflect.TypeFor[T]())
	shown[len(shown)-1] = '}'
	// A member ends at a comma of the outermost object, or at its end.
	start, name := 1, ""
	for t := json.NewTokenizer(shown); t.Next(); {
		if t.Depth == 1 && t.IsKey && t.Delim == 0 {
			name = string(t.String())
		}
		if t.Depth == 1 && t.Delim == ',' || t.Remaining() == 0 {
			end := len(shown) - t.Remaining()
			if !slices.ContainsFunc(taken, func(own string) bool { return strings.EqualFold(own, name) }) {
				object = append(append(object, ','), shown[start:end-1]...)
			}
			start = end
		}
	}
	return append(object, '}'), nil
}

func namesOf(object reflect.Type) (names []string) {
	for _, field := range reflect.VisibleFields(object) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	return names
}
