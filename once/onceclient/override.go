package onceclient

import (
	"context"
	"net/http"
	"time"
)

// Override says who overrode a rejection, when and why. A restore may have lost those three.
type Override struct {
	// By is the name of their token.
	By  string    `json:"by,omitempty"`
	Why string    `json:"why,omitempty"`
	At  time.Time `json:"at,omitzero"`
	// Waives has the reasons for which the task is not rejected.
	Waives []string `json:"waives"`
}

// Override repeats a rejected task without the check that rejected it, and returns the new task's record once
// that is final. A task has only one override, so this is safe to repeat. Its errors are as those of [Submit].
func (c *Client) Override(ctx context.Context, tenant, id, why string) (Record, error) {
	return OverrideAs(ctx, c, tenant, id, why, func(r *Record) State { return r.State })
}

// OverrideAs is Override for an application that has a type of its own for its records.
func OverrideAs[T any](ctx context.Context, c *Client, tenant, id, why string, stateOf func(*T) State) (none T, _ error) {
	put, err := c.newRequest(http.MethodPut, c.taskPath(tenant, id)+"/override", map[string]string{"why": why})
	if err != nil {
		return none, err
	}
	return submitUntilFinal(ctx, c, put, new(progress), stateOf)
}
