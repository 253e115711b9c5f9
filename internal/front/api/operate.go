package api

import (
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) getStatus(w http.ResponseWriter, _ *http.Request, _ access.Grant) error {
	status, inFlight, inDoubt := a.node.Status()
	if status.Role == "" {
		return service.ErrUnavailable
	}
	return writeJSON(w, http.StatusOK, struct {
		Name     string        `json:"name"`
		Cell     string        `json:"cell"`
		Zone     string        `json:"zone"`
		Role     string        `json:"role"`
		Serving  bool          `json:"serving"`
		Halt     string        `json:"halt,omitempty"`
		Fence    *health.Fence `json:"fence,omitempty"`
		Trusted  bool          `json:"trusted"`
		DiskLoss string        `json:"disk_loss,omitempty"`
		Term     uint64        `json:"term"`
		Applied  uint64        `json:"applied"`
		InFlight int           `json:"in_flight"`
		InDoubt  int           `json:"in_doubt"`
	}{a.member.Name, a.cell, a.member.Zone, status.Role, status.Serving, status.Halt, health.DescribeFence(status.Fence), status.Trusted, status.DiskLoss, status.Term, status.Applied, inFlight, inDoubt})
}

func (a *api) listDoubts(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	doubts, err := a.service.Doubts(r.Context(), grant, r.URL.Query().Get("system"))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, doubts)
}

func (a *api) resolve(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	body, err := a.readJSON(w, r)
	if err != nil {
		return err
	}
	var resolution service.Resolution
	if json.Unmarshal(body, &resolution) != nil {
		return &problem{Status: http.StatusBadRequest, Detail: `the body must have "call", "why", and "reply" or "void"`}
	}
	tenant, id := a.service.PathOf(r)
	if err := a.service.Resolve(r.Context(), grant, tenant, id, resolution); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) vouch(w http.ResponseWriter, _ *http.Request, grant access.Grant) error {
	if !grant.Operates() {
		return service.ErrForbidden
	}
	err := a.node.Vouch(grant.Name)
	if lost, ok := errors.AsType[*replica.LostDiskError](err); ok {
		return &problem{Status: http.StatusConflict, Detail: lost.Error()}
	} else if errors.Is(err, access.ErrUnauthorized) {
		return err
	} else if err != nil {
		return service.ErrUnavailable
	}
	slog.Warn("an operator vouched for this replica's disk", "by", grant.Name)
	w.WriteHeader(http.StatusNoContent)
	return nil
}
