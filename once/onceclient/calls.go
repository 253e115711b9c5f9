package onceclient

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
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
	// Instance names the one that it went to.
	Instance string `json:"instance,omitempty"`
	// Stage is Sent, Answered or Void.
	Stage string `json:"stage"`
	// Why is a person's reason, if it was a person who gave the answer.
	Why string `json:"why"`
	// Performed says that one which is still out has had a reply that proves it, though it could not answer the call.
	Performed bool `json:"performed"`
	// These are zero for a void. The times are by the leader's clock.
	Epoch      uint64 `json:"epoch"`
	SentUS     int64  `json:"sent_us"`
	AnsweredUS int64  `json:"answered_us"`
	// Request and Reply are JSON objects with what its line of an action log must say. A fenced cell leaves them out.
	Request string `json:"request,omitempty"`
	Reply   string `json:"reply,omitempty"`
}

// CallAttempts is one page of the attempts that a cell has made at one system's calls.
type CallAttempts struct {
	Cell     string        `json:"cell"`
	Attempts []CallAttempt `json:"attempts"`
	// Unfinished has those of the page's tasks that have not ended.
	Unfinished []Unfinished `json:"unfinished"`
	// Parked asks for the next page of parked tasks, and is empty if there is none.
	Parked string `json:"parked"`
	// These are slots, as in an Export.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// Narrowed says that some tenants are left out: see NarrowAttempts.
	Narrowed bool `json:"narrowed"`
	// EndedEpoch is the latest epoch that is over, of the instance that was asked for as SYSTEM/INSTANCE, or else of the unnamed one.
	EndedEpoch uint64 `json:"ended_epoch"`
	// NowUS is the leader's clock.
	NowUS int64 `json:"now_us"`
	// A task's id stays taken for TakenUS, and no record is kept of one that ended by ExpiredUS.
	TakenUS   int64 `json:"taken_us"`
	ExpiredUS int64 `json:"expired_us"`
	// WindowUS is how long an entry of a history counts. No retention is shorter.
	WindowUS int64 `json:"window_us"`
	// FencedAt is the last position that a fenced cell had given out.
	FencedAt uint64 `json:"fenced_at,omitempty"`
	// RememberedUS, unless zero, is a time up to which it has forgotten nothing.
	RememberedUS int64 `json:"remembered_us,omitempty"`
	// FencedAdmission is the last admission number that it had.
	FencedAdmission uint64 `json:"fenced_admission,omitempty"`
	// Witnesses are those of the system, and are only on a fenced cell's first page.
	Witnesses []ShimWitness `json:"witnesses,omitempty"`
	// Brought has the attempts in the records that came with a move. Only a fenced cell lists them.
	Brought []BroughtAttempt `json:"brought,omitempty"`
}

// BroughtAttempt is one that another cell made.
type BroughtAttempt struct {
	Call string `json:"call"`
	// Complete says that its system answered it, and that the cell has all the changes of its task.
	Complete bool `json:"complete,omitempty"`
}

// ShimWitness is a shim that remembers what a fenced cell has forgotten.
type ShimWitness struct {
	Shim string `json:"shim"`
	// Throughout says that it has noted its calls since before the first task that the cell forgot.
	Throughout bool       `json:"throughout"`
	Sightings  []Sighting `json:"sightings,omitempty"`
}

// Sighting is a call that a shim saw performed.
type Sighting struct {
	// Call is the XXH64 of its id, or zero if the instance was called and has yet to reply.
	// Instance comes from the instance's name, and is zero for the unnamed one.
	Call     uint64 `json:"call,string"`
	Instance uint64 `json:"instance"`
	AtUS     int64  `json:"at_us"`
}

// Unfinished names a task that is in flight, or is or has been parked.
type Unfinished struct {
	Tenant   string `json:"tenant"`
	ID       string `json:"id"`
	Position uint64 `json:"position"`
	Parked   bool   `json:"parked"`
}

// CallAttempts returns the page after that slot, from the cell of the replica at that
// URL. The page after slot 0 also covers the tasks in flight.
func (c *Client) CallAttempts(ctx context.Context, replicaURL, system string, after uint64) (CallAttempts, error) {
	return c.listAttempts(ctx, replicaURL, url.Values{"system": {system}, "after": {fmt.Sprint(after)}})
}

// ParkedAttempts returns the page that an earlier one's Parked asks for. To miss no task, read
// these after the first page, and then the slots up to the Last of the last of them.
func (c *Client) ParkedAttempts(ctx context.Context, replicaURL, system, parked string) (CallAttempts, error) {
	return c.listAttempts(ctx, replicaURL, url.Values{"system": {system}, "parked": {parked}})
}

// NarrowAttempts is CallAttempts, or ParkedAttempts unless parked is empty, for one instance's log. The cell may
// leave out the tenants that have never had that instance, but for those others.
func (c *Client) NarrowAttempts(ctx context.Context, replicaURL, label string, after uint64, parked string, others []string) (CallAttempts, error) {
	return c.listAttempts(ctx, replicaURL, url.Values{"system": {label}, "after": {fmt.Sprint(after)}, "parked": {parked}, "narrow": {strings.Join(others, " ")}})
}

func (c *Client) listAttempts(ctx context.Context, replicaURL string, query url.Values) (page CallAttempts, err error) {
	err = c.DoInCell(ctx, replicaURL, http.MethodGet, "/v1/attempts?"+query.Encode(), nil, longPage{&page})
	return page, err
}
