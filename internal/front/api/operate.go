package api

import (
	"errors"
	"log/slog"
	"net/http"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) listDoubts(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	doubts, err := a.service.Doubts(r.Context(), grant, r.URL.Query().Get("system"))
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, doubts)
}

func (a *api) resolve(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	var resolution service.Resolution
	if err := readObject(w, r, &resolution); err != nil {
		return err
	}
	tenant, id := a.service.PathOf(r)
	if err := a.service.Resolve(r.Context(), grant, tenant, id, resolution); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) vouch(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	if !grant.Operates() {
		return service.ErrForbidden
	}
	if err := readNothing(w, r); err != nil {
		return err
	}
	word := replica.Word{OldMachineIsOff: r.URL.Query().Get("old_machine_is_off") == "true"}
	err := a.node.Vouch(grant.Name, word)
	if _, lost := errors.AsType[*replica.LostDiskError](err); lost || errors.Is(err, replica.ErrOtherMachine) {
		return &problem{Status: http.StatusConflict, Detail: err.Error()}
	} else if errors.Is(err, access.ErrUnauthorized) {
		return err
	} else if err != nil {
		return service.ErrUnavailable
	}
	slog.Warn("an operator vouched for this replica's disk", "by", grant.Name, "old_machine_is_off", word.OldMachineIsOff)
	w.WriteHeader(http.StatusNoContent)
	return nil
}
