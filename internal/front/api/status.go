package api

import (
	"net/http"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/stall"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/room"
)

type holdup struct {
	System string `json:"system"`
	Tasks  int    `json:"waiting"`
	// OneCall is for those who may not see which call it is.
	OneCall bool   `json:"one_call"`
	Call    string `json:"call,omitempty"`
	Slow    bool   `json:"slow,omitempty"`
	Unsent  string `json:"unsent,omitempty"`
}

type failing struct {
	Failed int    `json:"failed"`
	Ended  int    `json:"ended"`
	Reason string `json:"reason"`
}

func (a *api) getStatus(w http.ResponseWriter, _ *http.Request, grant access.Grant) error {
	status := a.node.Status()
	if status.Role == "" {
		return service.ErrUnavailable
	}
	var holdups []holdup
	for _, found := range status.Holdups {
		shown := holdup{System: found.System, Tasks: found.Tasks, OneCall: found.Call != "", Slow: found.Slow, Unsent: found.Unsent}
		// A call's id names a task, and any token may ask for the status. A call that holds up
		// only its own task is left to the list of doubts, whose readers are in the trail.
		tenant, _, _ := callid.Parse(found.Call)
		if found.Tasks > 1 && (grant.Operates() || grant.Has(access.Resolving) && grant.Covers(tenant)) {
			shown.Call = found.Call
		}
		holdups = append(holdups, shown)
	}
	var spares health.Spares // The encoder misjudges omitempty behind an embedded pointer.
	if status.Spares != nil {
		spares = *status.Spares
	}
	var failures *failing
	if status.Failing.Failed > 0 {
		failures = new(failing(status.Failing))
	}
	var demand *health.Demand
	if grant.Operates() { // It names tenants.
		demand = new(a.node.Demand())
	}
	return writeJSON(w, http.StatusOK, struct {
		Name string `json:"name"`
		Cell string `json:"cell"`
		Zone string `json:"zone"`
		Role string `json:"role"`
		health.Spares
		Serving   bool            `json:"serving"`
		Halt      string          `json:"halt,omitempty"`
		Fence     *health.Fence   `json:"fence,omitempty"`
		Waiting   *health.Waiting `json:"waiting,omitempty"`
		Trusted   bool            `json:"trusted"`
		DiskLoss  string          `json:"disk_loss,omitempty"`
		DiskAgeMS int64           `json:"disk_age_ms"`
		Room      room.Reading    `json:"room"`
		DisksFull bool            `json:"disks_full,omitempty"`
		Term      uint64          `json:"term"`
		Applied   uint64          `json:"applied"`
		InFlight  int             `json:"in_flight"`
		InDoubt   int             `json:"in_doubt"`
		Incidents int             `json:"incidents"`
		SyncMS    int64           `json:"sync_ms"`
		BackupMS  *int64          `json:"backup_age_ms,omitempty"`
		GapsMS    int64           `json:"unmeasured_ms,omitempty"`
		Slow      string          `json:"slow,omitempty"`
		Holdups   []holdup        `json:"holdups,omitempty"`
		Failing   *failing        `json:"failing,omitempty"`
		Demand    *health.Demand  `json:"demand,omitempty"`
		Versions  versions        `json:"versions"`
		Stalls    []stall.Stall   `json:"stalls,omitempty"`
	}{
		a.member.Name, a.cell, a.member.Zone, status.Role, spares, status.Serving, status.Halt, health.DescribeFence(status.Status), health.DescribeWaiting(status.Status),
		status.Trusted, status.DiskLoss, a.node.DiskAge().Milliseconds(), a.node.Room(), status.DisksFull, status.Term, status.Applied, status.InFlight, status.InDoubt, status.Incidents,
		status.Sync.Milliseconds(), status.BackupAgeMS, status.UnmeasuredMS, status.Slow, holdups, failures, demand, showVersions(status), a.node.Stalls().Recent(),
	})
}

func (a *api) getTraffic(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	if !grant.Operates() { // It names tenants.
		return service.ErrForbidden
	}
	const tenantBytes, usualTenants = 24, 256
	var traffic health.Traffic
	if err := a.service.Build(r.Context(), grant, usualTenants*tenantBytes, func() (int, error) {
		traffic = a.node.Traffic().Read(time.Now())
		return (len(traffic.Taken) + len(traffic.Refused)) * tenantBytes, nil
	}); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, traffic)
}
