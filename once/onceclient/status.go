package onceclient

import (
	"context"
	"net/http"
	"time"
)

// Status is one replica's own view.
type Status struct {
	Name     string `json:"name"`
	Cell     string `json:"cell"`
	Role     string `json:"role"` // "leader", "follower" or "recovering"
	InFlight int    `json:"in_flight"`
	InDoubt  int    `json:"in_doubt"`
	// Halt, unless empty, says why the cell serves nobody until its operator acts.
	Halt string `json:"halt,omitempty"`
	// DiskLoss is "set_aside", "blank" or "rolled_back" until a replica that has lost its disk has caught up.
	DiskLoss string `json:"disk_loss,omitempty"`
	// Fence is nil unless the cell has forgotten something.
	Fence *Fence `json:"fence,omitempty"`
}

// Fence is the evidence that a cell has forgotten something.
type Fence struct {
	// Position is that of the newest task that the cell had when it was fenced.
	Position uint64 `json:"position"`
	// Witnesses has the last that each saw of the history which the cell lacks.
	Witnesses []struct {
		Name     string    `json:"name"`
		Entry    uint64    `json:"entry"`
		Position uint64    `json:"position"`
		At       time.Time `json:"at"`
	} `json:"witnesses"`
}

// Status asks the replica at the given URL, once, for its own view.
func (c *Client) Status(ctx context.Context, replicaURL string) (Status, error) {
	var status Status
	err := c.DoAt(ctx, replicaURL, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}
