package standin

import (
	"errors"
	"fmt"

	"github.com/segmentio/encoding/json"
)

var errNoCall = errors.New(`a message needs exactly one of "call" and "settle"`)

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
	request request
	text    json.RawMessage
}

// request holds the fields that some system acts on. The rest is only logged.
type request struct {
	Hospital string `json:"hospital"`
	OrderID  string `json:"order_id"`
	Cabinet  string `json:"cabinet"`
	Drug     string `json:"drug"`
	Quantity int    `json:"quantity"`
}

// ParseMessage reads one line.
func ParseMessage(line []byte) (Message, error) {
	var m Message
	if err := json.Unmarshal(line, &m); err != nil {
		return Message{}, err
	}
	if (m.Call == "") == (m.Settle == "") {
		return Message{}, errNoCall
	}
	return m, nil
}

// ParseCall reads the request of the call with the given id. It keeps text.
func ParseCall(id string, text []byte) (Call, error) {
	call := Call{ID: id, text: text}
	if err := json.Unmarshal(text, &call.request); err != nil {
		return Call{}, fmt.Errorf("request of call %q: %w", id, err)
	}
	if call.request.Hospital == "" || call.request.OrderID == "" {
		return Call{}, fmt.Errorf(`request of call %q lacks "hospital" or "order_id"`, id)
	}
	return call, nil
}

// encode marshals one of this package's own values. Their raw parts were all
// parsed on the way in, so a failure is a bug.
func encode(value any) []byte {
	text, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return text
}
