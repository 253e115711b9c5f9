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
	Role     string `json:"role"` // "leader", "follower", "recovering" or "spare"
	InFlight int    `json:"in_flight"`
	InDoubt  int    `json:"in_doubt"`
	// Incidents counts the cell's open ones.
	Incidents int `json:"incidents"`
	// Halt, unless empty, says why the cell serves nobody until its operator acts.
	Halt string `json:"halt,omitempty"`
	// Trusted says that its disk is known to be current.
	Trusted bool `json:"trusted"`
	// DiskLoss is "set_aside", "blank" or "rolled_back" until a replica that has lost its disk has caught up.
	DiskLoss string `json:"disk_loss,omitempty"`
	// DiskAgeMS is how long ago its data folder was begun, restored or converted.
	DiskAgeMS int64 `json:"disk_age_ms"`
	Room      Room  `json:"room"`
	// DisksFull says that the cell refuses new tasks, since fewer than three replicas have room to spare.
	DisksFull bool `json:"disks_full,omitempty"`
	// Fence is nil unless the cell has forgotten something.
	Fence *Fence `json:"fence,omitempty"`
	// Waiting is nil unless some tenants are not served until the cell is given the action logs of those instances.
	Waiting *struct {
		Without []string `json:"without"`
	} `json:"waiting,omitempty"`
	// Serving says whether it would take a task now.
	Serving bool `json:"serving"`
	// SyncMS is how long a write of its log now takes.
	SyncMS int64 `json:"sync_ms"`
	// BackupAgeMS is how far the cell's newest backup is behind it, or nil if it has none.
	BackupAgeMS *int64 `json:"backup_age_ms,omitempty"`
	// UnmeasuredMS is how much longer recent entries count, since no machine measured that much time.
	UnmeasuredMS int64 `json:"unmeasured_ms,omitempty"`
	// Slow is "disk" or "processor_or_network" while the replica asks clients to avoid it.
	Slow string `json:"slow,omitempty"`
	// Holdups has the worst causes for which tasks have been waiting for longer than a call may take.
	Holdups []Holdup `json:"holdups,omitempty"`
	// Failing is nil unless most of the tasks that ended in the last few seconds failed.
	Failing *Failing `json:"failing,omitempty"`
	// Demand is zero unless the token is an admin's for every tenant.
	Demand   Demand   `json:"demand,omitzero"`
	Versions Versions `json:"versions"`
}

// Room is what is left of a replica's disk.
type Room struct {
	// State is "ample", "low" or "full". A full disk has less free than SpareBytes.
	State      string `json:"state"`
	FreeBytes  uint64 `json:"free_bytes"`
	SpareBytes uint64 `json:"spare_bytes"`
}

// Demand estimates the tasks a second that a replica has been sent lately, with resends and those that it refused.
type Demand struct {
	Rate int `json:"rate"`
	// Busiest has the rates of the few tenants that sent most.
	Busiest map[string]int `json:"busiest,omitempty"`
	// Refused has the few that got most 429s.
	Refused []Refused `json:"refused,omitempty"`
	// Overloaded says that the replica has just had more than its cell could take.
	Overloaded bool `json:"overloaded,omitempty"`
}

// Refused counts one tenant's 429s of one cause, in the last five seconds.
type Refused struct {
	Tenant string `json:"name"`
	Cause  string `json:"cause"`
	Count  int    `json:"count"`
}

// IsForRoom reports whether an emptier cell might have taken those tasks.
func (r Refused) IsForRoom() bool {
	return r.Cause == "cell_full" || r.Cause == "overload" || r.Cause == "queue_full"
}

// Failing counts the tasks that have ended lately, with the reason of the latest that failed.
type Failing struct {
	Failed int    `json:"failed"`
	Ended  int    `json:"ended"`
	Reason string `json:"reason"`
}

// Holdup is a system that is away or slow, or one of its calls that has no answer.
type Holdup struct {
	// System is empty if the tasks wait for none, as behind a fault of the rules.
	System string `json:"system"`
	// Waiting counts the tasks that it holds up.
	Waiting int  `json:"waiting"`
	OneCall bool `json:"one_call"`
	// Call is empty unless the token may know of that call.
	Call string `json:"call,omitempty"`
	// Slow says that the system is in reach, and only busy or slow to answer.
	Slow bool `json:"slow,omitempty"`
	// Unsent names a field that the system's mapping must send before facts can call it.
	Unsent string `json:"unsent,omitempty"`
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
	// Unmarked names the shims that have yet to leave the fence's mark in their systems' action logs.
	Unmarked []string `json:"unmarked,omitempty"`
}

// Status asks the replica at the given URL, once, for its own view.
func (c *Client) Status(ctx context.Context, replicaURL string) (Status, error) {
	var status Status
	err := c.DoAt(ctx, replicaURL, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}
