// Package history defines the evidence that a run leaves behind: what clients
// sent and got back, and what the outside systems did. The formats are the
// contract's, so that evidence from another driver can be read too.
package history

import (
	"encoding/json"

	"larchfield.example/unidose/internal/core/outside"
)

// Attempt is one line of a history: one HTTP exchange.
type Attempt struct {
	Op      string  `json:"op"` // "order", "cancel", "override", "get" or "doses"
	Request Request `json:"request"`
	DueUS   int64   `json:"due_us"`
	StartUS int64   `json:"start_us"`
	EndUS   int64   `json:"end_us"`
	// HTTP is 0 where no answer came.
	HTTP int             `json:"http"`
	Body json.RawMessage `json:"body"`
}

// Request is what an attempt asked for. A read, a cancellation or an override fills in only what its path has.
type Request struct {
	Hospital  string `json:"hospital"`
	OrderID   string `json:"order_id,omitempty"`
	Patient   string `json:"patient,omitempty"`
	Cabinet   string `json:"cabinet,omitempty"`
	Drug      string `json:"drug,omitempty"`
	Quantity  int    `json:"quantity,omitempty"`
	OrderedAt string `json:"ordered_at,omitempty"`
}

// Action is one line of an outside system's action log.
type Action = outside.Action
