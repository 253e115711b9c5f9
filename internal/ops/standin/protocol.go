package standin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/core/outside"
)

var (
	errNoCall    = errors.New(`a message needs exactly one of "call" and "settle"`)
	errTwoValues = errors.New("something follows the message on its line")
)

// Message is a line sent to an outside system: a call, or a settle.
type Message struct {
	Call    string          `json:"call,omitempty"`
	Request json.RawMessage `json:"request,omitempty"`
	Settle  string          `json:"settle,omitempty"`
}

// Answer is a line sent by an outside system.
type Answer struct {
	Call  string          `json:"call"`
	Reply json.RawMessage `json:"reply,omitempty"`
	Void  bool            `json:"void,omitempty"`
}

// Call is a call whose request has been understood.
type Call struct {
	ID      string
	request outside.Request
	text    json.RawMessage
}

// ParseMessage reads one line. The message points into it, so it must not change afterwards.
func ParseMessage(line []byte) (Message, error) {
	var m Message
	if rest, err := json.Parse(line, &m, json.ZeroCopy); err != nil || len(rest) > 0 {
		return Message{}, cmp.Or(err, errTwoValues)
	}
	if (m.Call == "") == (m.Settle == "") {
		return Message{}, errNoCall
	}
	return m, nil
}

// ParseCall reads the request of the call with the given id. It keeps text. It
// changes nothing, so it may run beside the other methods.
func (m *Model) ParseCall(id string, text []byte) (Call, error) {
	request, err := m.behaviour(text)
	if err != nil {
		return Call{}, fmt.Errorf("request of call %q: %w", id, err)
	}
	// JSON has a line feed only as spacing, and the request must fit on one line of the log.
	if bytes.IndexByte(text, '\n') >= 0 {
		text = bytes.ReplaceAll(text, []byte("\n"), nil)
	}
	return Call{ID: id, request: request, text: text}, nil
}

// appendTo writes the answer as JSON. Raw parts, here and in the log, were parsed on the way in or
// made by a model, so they are not checked again.
func (a Answer) appendTo(text []byte) []byte {
	text = json.AppendEscape(append(text, `{"call":`...), a.Call, 0)
	if a.Void {
		return append(text, `,"void":true}`...)
	}
	return append(append(append(text, `,"reply":`...), a.Reply...), '}')
}

// appendAction writes a line of the action log, without its end.
func appendAction(text []byte, a outside.Action) []byte {
	text = json.AppendEscape(append(text, `{"call":`...), a.Call, 0)
	switch {
	case a.Void:
		return append(text, `,"void":true}`...)
	case a.Ignored:
		return append(text, `,"ignored":true}`...)
	}
	text = append(append(text, `,"request":`...), a.Request...)
	text = append(append(text, `,"reply":`...), a.Reply...)
	text = strconv.AppendInt(append(text, `,"at_us":`...), a.AtUS, 10)
	text = strconv.AppendFloat(append(text, `,"latency_ms":`...), a.LatencyMS, 'f', -1, 64)
	return append(text, '}')
}
