// Package history defines the evidence that a run leaves behind: what clients
// sent and got back, and what the outside systems did. The formats are the
// contract's, so that evidence from another driver can be read too.
package history

import (
	"encoding/json"
	"net/url"

	"larchfield.example/unidose/internal/core/outside"
)

// Attempt is one line of a history: one HTTP exchange.
type Attempt struct {
	Op      string  `json:"op"` // "order", "cancel", "override", "get", "doses", "prescription", "events", "movement", "link", "unlink" or "discharge"
	Request Request `json:"request"`
	// Change is the body of a PUT of a prescription or of its status. A read of one has none.
	Change  *Change `json:"change,omitempty"`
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

	Prescription string `json:"prescription,omitempty"`
	By           string `json:"by,omitempty"`
	// Kind, Witness and Of are a movement's. Of is its order_id, OrderID its own id, and OrderedAt its at.
	Kind    string `json:"kind,omitempty"`
	Witness string `json:"witness,omitempty"`
	Of      string `json:"of,omitempty"`
	// SameAs is a link's, and Visit a discharge's. OrderedAt is then its as_of or its at.
	SameAs string `json:"same_as,omitempty"`
	Visit  string `json:"visit,omitempty"`
	// These two are a discharge's.
	Died       bool `json:"died,omitempty"`
	Outpatient bool `json:"outpatient,omitempty"`
	// After is the cursor of a read of events.
	After string `json:"after,omitempty"`
}

// Change has a prescription's terms, or else its status.
type Change struct {
	Patient  string `json:"patient,omitempty"`
	Drug     string `json:"drug,omitempty"`
	Quantity int    `json:"quantity,omitempty"`
	Start    string `json:"start,omitempty"`
	End      string `json:"end,omitempty"`
	EveryS   int    `json:"every_s,omitempty"`
	EarlyS   int    `json:"early_s,omitempty"`
	MaxDoses int    `json:"max_doses,omitempty"`
	Visit    string `json:"visit,omitempty"`
	AsOf     string `json:"as_of"`
	Status   string `json:"status,omitempty"`
	Why      string `json:"why,omitempty"`
}

// Path returns where the change is sent. A nil one is a read.
func (c *Change) Path(of Request) string {
	path := "/v1/hospitals/" + url.PathEscape(of.Hospital) + "/prescriptions/" + url.PathEscape(of.Prescription)
	if c != nil && c.Status != "" {
		path += "/status"
	}
	return path
}

// Action is one line of an outside system's action log.
type Action = outside.Action
