package onceclient

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// Problem is an error that a replica answered with (RFC 9457). A request that JSON can't
// carry unchanged gets one with status 400 from the client itself, and is not sent.
type Problem struct {
	Status int    `json:"status"`
	Type   string `json:"type"`
	Title  string `json:"title"`
	Detail string `json:"detail"`
	// Cause says why a 429 was given, such as "overload" or "lane_full". A 422 that may end has "too_early",
	// "too_old" or "unserved", and a 409 for an incident that another closure came to first has "already_closed".
	Cause string `json:"cause,omitempty"`
	// JSON is the whole answer, which need not be JSON if a proxy gave it.
	JSON json.RawMessage `json:"-"`

	// incidents is that of its Attempt.
	incidents int
}

func (p *Problem) Error() string {
	text := fmt.Sprintf("%d %s", p.Status, http.StatusText(p.Status))
	if p.Detail != "" {
		text += ": " + p.Detail
	}
	return text
}

// bindsEveryAttempt reports whether any other attempt to submit the same task meets this refusal too, wherever and whenever
// it arrives. Other statuses may come from one replica or proxy alone, or speak of a task that has yet to arrive or end.
func (p *Problem) bindsEveryAttempt() bool {
	return p.Status == http.StatusUnprocessableEntity && p.Cause == ""
}
