package onceclient

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Doubt is a call that may or may not have been performed.
type Doubt struct {
	Call     string `json:"call"`
	System   string `json:"system"`
	Cell     string `json:"cell"`
	Position uint64 `json:"position"`
	// Instance names the system's instance that the call went to. It is empty for the unnamed one.
	Instance string `json:"instance,omitempty"`
	// Lane is the call's, from its task's plan. It is empty if the call may pass any other.
	Lane string `json:"lane,omitempty"`
	// Behind has the first few tasks that wait for it.
	Behind []string `json:"behind"`
	// Reply, if there is one, is what the system said, perhaps without its long members. It
	// proves that the call was performed, and a resolution must agree with it.
	Reply json.RawMessage `json:"reply,omitempty"`
	// NeedsNobody says that the call changes nothing, and that its task fails if no reply comes.
	NeedsNobody bool `json:"needs_nobody,omitempty"`
	// AddressChanged says that the call went to another address than its system has now, and that settle can't clear it.
	AddressChanged bool `json:"address_changed,omitempty"`
	// IfVoid says what follows if the call is now resolved as never performed. With "sent_again"
	// it is. With "fails" nothing is sent, and the task fails. With "earlier_stands" nothing
	// is sent, because an incident proves that an earlier attempt was performed.
	IfVoid string `json:"if_void"`
	// ResendUntil, unless zero, is when "sent_again" turns into "fails".
	ResendUntil time.Time `json:"resend_until,omitzero"`
	// Redeliveries counts the times that the call has been sent again under its idempotency key.
	Redeliveries uint32 `json:"redeliveries,omitempty"`
	// ListedUS is when the list was made, by the leader's clock.
	ListedUS int64 `json:"listed_us"`
	// JSON is the whole doubt as the cell listed it, with the members of its request.
	JSON json.RawMessage `json:"-"`
}

// Task returns the tenant and the id of the task that made the call.
func (d Doubt) Task() (tenant, id string) {
	// A call's id is CELL:POSITION:TENANT:ID:NAME:ATTEMPT. An early lookup has the admission number for POSITION.
	if parts := strings.Split(d.Call, ":"); len(parts) > 3 {
		return parts[2], parts[3]
	}
	return "", ""
}

// Resolution settles one call in doubt. It has either the reply that the call
// got, or Void: the call never happened and never will.
type Resolution struct {
	Call  string          `json:"call"`
	Reply json.RawMessage `json:"reply,omitempty"`
	Void  bool            `json:"void,omitempty"`
	Why   string          `json:"why"`
	// Instance names the instance that was checked. The resolution is refused unless that is the Doubt's.
	Instance string `json:"instance,omitempty"`
	// Logged says that the reply is copied from the system's log. A further reply that
	// is unlike it then proves that the call was performed twice.
	Logged bool `json:"logged,omitempty"`
	// Redeliveries is the Doubt's, as it was listed before the system was checked. A void
	// is refused if there have been more, since any of them may have performed the call.
	Redeliveries uint32 `json:"redeliveries,omitempty"`
}

// Resolved is a resolution as a task's record keeps it.
type Resolved struct {
	Call      string    `json:"call"`
	Performed bool      `json:"performed"`
	By        string    `json:"by"`
	Why       string    `json:"why"`
	At        time.Time `json:"at"`
}

// ErrNotInDoubt means that a resolution changed nothing, perhaps because an
// earlier copy of it had already taken effect.
var ErrNotInDoubt = errors.New("that call is not in doubt")

// Doubts lists the calls in doubt of a system or a SYSTEM/INSTANCE, or with "" every system's, cell by cell and
// oldest first. It respects real time. If only some cells answer, it returns their
// doubts and an *UnreachedError.
func (c *Client) Doubts(ctx context.Context, system string) ([]Doubt, error) {
	return gather[Doubt](ctx, c, "/v1/doubts?system="+url.QueryEscape(system))
}

// DoubtsOf lists one task's calls in doubt. It needs only that task's cell.
func (c *Client) DoubtsOf(ctx context.Context, tenant, id string) (doubts []Doubt, err error) {
	err = c.Do(ctx, http.MethodGet, c.taskPath(tenant, id)+"/doubts", nil, &doubts)
	return doubts, err
}

// Resolve settles a call of that task in the name of the client's token. It is
// safe to repeat: an id names one attempt, which leaves doubt only once.
func (c *Client) Resolve(ctx context.Context, tenant, id string, resolution Resolution) error {
	r, err := c.newRequest(http.MethodPost, c.taskPath(tenant, id)+"/resolutions", &resolution)
	if err != nil {
		return err
	}
	err = c.resend(ctx, request{message: r, repeatable: true}, nil)
	if problem, ok := errors.AsType[*Problem](err); ok && problem.Status == http.StatusConflict {
		return ErrNotInDoubt
	}
	return err
}

// Vouch tells the running replica at that URL, once, that its disk is current.
func (c *Client) Vouch(ctx context.Context, replicaURL string) error {
	return c.DoAt(ctx, replicaURL, http.MethodPost, "/v1/vouch", nil, nil)
}

// VouchMoved is Vouch for a disk that was last used on another machine. It attests that the machine has been off since then.
func (c *Client) VouchMoved(ctx context.Context, replicaURL string) error {
	return c.DoAt(ctx, replicaURL, http.MethodPost, "/v1/vouch?old_machine_is_off=true", nil, nil)
}
