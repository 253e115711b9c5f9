package client

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"larchfield.example/unidose/once/onceclient"
)

// These are the same in every application.
type (
	Status       = onceclient.Status
	Fence        = onceclient.Fence
	Resolution   = onceclient.Resolution
	Resolved     = onceclient.Resolved
	Signature    = onceclient.Signature
	Evidence     = onceclient.Evidence
	CallAttempt  = onceclient.CallAttempt
	CallAttempts = onceclient.CallAttempts
)

var (
	// ErrNotInDoubt means that a resolution changed nothing, perhaps because an
	// earlier copy of it had already taken effect.
	ErrNotInDoubt = onceclient.ErrNotInDoubt
	// ErrNoIncident means that no cell has an incident of that call.
	ErrNoIncident = onceclient.ErrNoIncident
	// ErrAlreadyClosed means that a closure was not kept, because a different one came first.
	ErrAlreadyClosed = onceclient.ErrAlreadyClosed
)

// Doubt is a call that may or may not have been performed.
type Doubt struct {
	Call   string `json:"call"`
	System string `json:"system"`
	Order
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	// Lane is the bin, for a call that keeps its order there.
	Lane string `json:"lane,omitempty"`
	// Behind has the first few orders that wait for it.
	Behind []string `json:"behind"`
	// Reply, if there is one, is what the system said, perhaps without its long members. It
	// proves that the call was performed, and a resolution must agree with it.
	Reply json.RawMessage `json:"reply,omitempty"`
	// NeedsNobody says that the call changes nothing, and that its order fails if no reply comes.
	NeedsNobody bool `json:"needs_nobody,omitempty"`
	// AddressChanged says that the call went to another address than its system has now, and that settle can't clear it.
	AddressChanged bool `json:"address_changed,omitempty"`
	// IfVoid says what follows if the call is now resolved as never performed. With "sent_again"
	// it is. With "fails" nothing is sent, and the order fails. With "earlier_stands" nothing
	// is sent, because an incident proves that an earlier attempt was performed.
	IfVoid string `json:"if_void"`
	// ResendUntil, unless zero, is when "sent_again" turns into "fails".
	ResendUntil time.Time `json:"resend_until,omitzero"`
	// ListedUS is when the list was made, by the leader's clock.
	ListedUS int64 `json:"listed_us"`
}

// Incident is proof that an outside system did other than an order's record says.
type Incident struct {
	ID     string `json:"id"`
	Kind   string `json:"kind"`
	Call   string `json:"call"`
	System string `json:"system"`
	Order
	Cell string    `json:"cell"`
	At   time.Time `json:"at"`
	// Instance is the one of that system which the call went to, unless that has no name.
	Instance string `json:"instance,omitempty"`
	// Believed is the reply that the order went by, and Truth the one that the system
	// gave. Each is empty if it is that the call never happened.
	Believed json.RawMessage `json:"believed,omitempty"`
	Truth    json.RawMessage `json:"truth,omitempty"`
	// Sent and Logged are the call's request as the record shows it and as an action log does, if they differ.
	Sent   json.RawMessage `json:"sent,omitempty"`
	Logged json.RawMessage `json:"logged,omitempty"`
	// ExtraDose says that a dose was released which the record does not show.
	ExtraDose bool `json:"extra_dose"`
	// Taken says that the proof came in time, and the order went by the true reply.
	Taken bool `json:"taken"`
	// Resolved is the person whose resolution was contradicted.
	Resolved *Signature `json:"resolved,omitempty"`
	// Either a shim brought the proof, or a person with an action log.
	Shim     string     `json:"shim,omitempty"`
	Reporter string     `json:"reporter,omitempty"`
	Closed   *Signature `json:"closed,omitempty"`
}

// Export is one page of the orders that have ended in a cell.
type Export struct {
	// Orders are final records, each with its "slot", in order of slot.
	Orders []json.RawMessage `json:"orders"`
	// Through is the slot to go on after. The export has caught up once that is Last.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// Expired is the newest slot that is past retention, and might have been exported.
	Expired uint64 `json:"expired"`
}

// Doubts lists a system's calls in doubt, or with "" every system's, cell by
// cell and oldest first. It respects real time. If only some cells answer, it returns their
// doubts with the error.
func (c *Client) Doubts(ctx context.Context, system string) ([]Doubt, error) {
	return withOrders[Doubt](c.generic.Doubts(ctx, system))
}

// Incidents lists the open incidents of every cell, oldest first, and if asked the
// closed ones too. One that two cells hold, after a move, is listed once.
func (c *Client) Incidents(ctx context.Context, closedToo bool) ([]Incident, error) {
	return withOrders[Incident](c.generic.Incidents(ctx, closedToo))
}

// DoubtsOf lists one order's calls in doubt.
func (c *Client) DoubtsOf(ctx context.Context, hospital, orderID string) ([]Doubt, error) {
	return withOrders[Doubt](c.generic.DoubtsOf(ctx, hospital, orderID))
}

// IncidentsOf lists one order's incidents, open and closed, oldest first. A final record never
// changes, so only these show that a dose left after all, or never did.
func (c *Client) IncidentsOf(ctx context.Context, hospital, orderID string) ([]Incident, error) {
	return withOrders[Incident](c.generic.IncidentsOf(ctx, hospital, orderID))
}

// withOrders decodes a generic list again, this time with the order of each entry.
func withOrders[Ours any, Generic json.Marshaler](list []Generic, unlisted error) (ours []Ours, _ error) {
	if len(list) == 0 && unlisted != nil {
		return nil, translate(unlisted)
	}
	encoded, err := json.Marshal(list)
	if err == nil {
		err = json.Unmarshal(encoded, &ours)
	}
	return ours, cmp.Or(err, translate(unlisted))
}

// Resolve settles a call of that order in the name of the client's token. It is
// safe to repeat: an id names one attempt, which leaves doubt only once.
func (c *Client) Resolve(ctx context.Context, hospital, orderID string, resolution Resolution) error {
	return translate(c.generic.Resolve(ctx, hospital, orderID, resolution))
}

// CloseIncidents closes a call's incidents, in every cell that has any, in the name of
// the client's token. It is safe to repeat. If they were all closed already, by another token
// or in other words, it returns ErrAlreadyClosed and says by whom.
func (c *Client) CloseIncidents(ctx context.Context, call, why string) error {
	return translate(c.generic.CloseIncidents(ctx, call, why))
}

// Submit shows evidence to the cell of that order, which raises an incident if it
// believed otherwise. It is safe to repeat.
func (c *Client) Submit(ctx context.Context, hospital, orderID string, evidence Evidence) error {
	return translate(c.generic.SubmitEvidence(ctx, hospital, orderID, evidence))
}

// Export returns the page after that slot, from the cell of the replica at that URL.
func (c *Client) Export(ctx context.Context, replicaURL string, after uint64) (Export, error) {
	page, err := c.generic.Export(ctx, replicaURL, after)
	return Export{Orders: page.Records, Through: page.Through, Last: page.Last, Expired: page.Expired}, translate(err)
}

// CallAttempts returns the page after that slot, from the cell of the replica at that
// URL. The page after slot 0 also covers the orders in flight.
func (c *Client) CallAttempts(ctx context.Context, replicaURL, system string, after uint64) (CallAttempts, error) {
	page, err := c.generic.CallAttempts(ctx, replicaURL, system, after)
	return page, translate(err)
}

// Status asks the replica at the given URL, once, for its own view.
func (c *Client) Status(ctx context.Context, replicaURL string) (Status, error) {
	status, err := c.generic.Status(ctx, replicaURL)
	return status, translate(err)
}

// Vouch tells the running replica at that URL, once, that its disk is current.
func (c *Client) Vouch(ctx context.Context, replicaURL string) error {
	return translate(c.generic.Vouch(ctx, replicaURL))
}

// VouchMoved is Vouch for a disk that was last used on another machine. It attests that the machine has been off since then.
func (c *Client) VouchMoved(ctx context.Context, replicaURL string) error {
	return translate(c.generic.VouchMoved(ctx, replicaURL))
}
