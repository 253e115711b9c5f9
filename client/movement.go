package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// MovementKind says what happened at a cabinet.
type MovementKind string

// The kinds of movement. Only a LedgerLine is Released.
const (
	Taken    MovementKind = "taken"
	Returned MovementKind = "returned"
	Wasted   MovementKind = "wasted"
	Released MovementKind = "released"
)

// Movement is what a cabinet reports.
type Movement struct {
	Kind     MovementKind `json:"kind"`
	Patient  string       `json:"patient"`
	Cabinet  string       `json:"cabinet"`
	Drug     string       `json:"drug"`
	Quantity int          `json:"quantity"`
	At       time.Time    `json:"at"`
	By       string       `json:"by"`
	Witness  string       `json:"witness,omitempty"`
	// OrderID names its dose: an order's id, or a removal's and "~m".
	OrderID      string `json:"order_id,omitempty"`
	Prescription string `json:"prescription,omitempty"`
}

// MovementRecord is a movement and what has become of it.
type MovementRecord struct {
	Movement
	ID string `json:"movement"`
	// State is "recorded" once its calls have been answered.
	State string `json:"state"`
	// Effect is new_dose, same_dose, came_off or none. It is empty while the movement waits for an order's cabinet call.
	Effect string `json:"effect,omitempty"`
	// CountedUnder is the prescription of the dose that it is, or has come off. Dose is the id of that dose, if it named only the prescription.
	CountedUnder string `json:"counted_under,omitempty"`
	Dose         string `json:"dose,omitempty"`
	// Raised has the kind of each incident that it has raised.
	Raised []string `json:"raised,omitempty"`
}

// Report records a movement under the cabinet's own number. It is safe to repeat. It waits for billing and the register
// until ctx ends, and then returns [ErrUnsettled]: the movement is stored all the same, and will be recorded.
func (c *Client) Report(ctx context.Context, hospital, id string, m Movement) (MovementRecord, error) {
	record, err := onceclient.PutUntil(ctx, c.generic, movementPath(hospital, id), m, func(r *MovementRecord) bool { return r.State == "recorded" })
	return record, translate(err)
}

// Movement reads one. An unknown one is a *Problem with status 404.
func (c *Client) Movement(ctx context.Context, hospital, id string) (record MovementRecord, err error) {
	err = c.Do(ctx, http.MethodGet, movementPath(hospital, id), nil, &record)
	return record, err
}

func movementPath(hospital, id string) string {
	return "/v1/hospitals/" + url.PathEscape(hospital) + "/movements/" + url.PathEscape(id)
}

// LedgerQuery asks for one page. Every field is optional. From and To bound when a line was admitted.
type LedgerQuery struct {
	Cabinet, Drug  string
	From, To       time.Time
	OnlyControlled bool
	Limit          int
	// After is the Next of the page before.
	After string
}

// Ledger is one page. Its lines go bin by bin, and within a bin in the serial order. The last page has no Next.
type Ledger struct {
	Lines []LedgerLine `json:"lines"`
	Next  string       `json:"next"`
}

// LedgerLine is a release or a movement. A movement's OrderID is its own id and "~m", and Of is what it names.
type LedgerLine struct {
	Movement
	Of         string `json:"of"`
	Controlled bool   `json:"controlled"`
	Entry      int    `json:"entry"`
	// Remaining is the cabinet's word after a release. Skip, unless zero, is how much less that is than the lines before explain.
	Remaining int `json:"remaining"`
	Skip      int `json:"skip"`
}

// Ledger reads a page of a hospital's releases and movements.
func (c *Client) Ledger(ctx context.Context, hospital string, q LedgerQuery) (page Ledger, err error) {
	query := url.Values{}
	set := func(name, value string, isGiven bool) {
		if isGiven {
			query.Set(name, value)
		}
	}
	set("cabinet", q.Cabinet, q.Cabinet != "")
	set("drug", q.Drug, q.Drug != "")
	set("from", q.From.Format(time.RFC3339Nano), !q.From.IsZero())
	set("to", q.To.Format(time.RFC3339Nano), !q.To.IsZero())
	set("controlled", "true", q.OnlyControlled)
	set("limit", strconv.Itoa(q.Limit), q.Limit != 0)
	set("after", q.After, q.After != "")
	err = c.Do(ctx, http.MethodGet, "/v1/hospitals/"+url.PathEscape(hospital)+"/ledger?"+query.Encode(), nil, &page)
	return page, err
}
