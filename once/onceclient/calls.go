package onceclient

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// The stages of a CallAttempt.
const (
	Sent     = "sent"
	Answered = "answered"
	// Void is that of an attempt which is believed never to have happened.
	Void = "void"
)

// CallAttempt is what a cell knows of one attempt at an outside call.
type CallAttempt struct {
	Call string `json:"call"`
	// Stage is Sent, Answered or Void.
	Stage string `json:"stage"`
	// Why is a person's reason, if it was a person who gave the answer.
	Why string `json:"why"`
	// These are zero for a void. The times are by the leader's clock.
	Epoch      uint64 `json:"epoch"`
	SentUS     int64  `json:"sent_us"`
	AnsweredUS int64  `json:"answered_us"`
}

// CallAttempts is one page of the attempts that a cell has made at one system's calls.
type CallAttempts struct {
	Cell     string        `json:"cell"`
	Attempts []CallAttempt `json:"attempts"`
	// These are slots, as in an Export.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// EndedEpoch is the latest of the system's epochs that is over.
	EndedEpoch uint64 `json:"ended_epoch"`
	// NowUS is the leader's clock.
	NowUS int64 `json:"now_us"`
}

// CallAttempts returns the page after that slot, from the cell of the replica at that
// URL. The page after slot 0 also covers the tasks in flight.
func (c *Client) CallAttempts(ctx context.Context, replicaURL, system string, after uint64) (CallAttempts, error) {
	var page CallAttempts
	path := fmt.Sprintf("/v1/attempts?system=%s&after=%d", url.QueryEscape(system), after)
	err := c.DoInCell(ctx, replicaURL, http.MethodGet, path, nil, &page)
	return page, err
}
