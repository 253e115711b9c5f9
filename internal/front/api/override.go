package api

import (
	"net/http"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) override(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, id := a.service.PathOf(r)
	if err := a.service.Allow(grant, access.Resolving, tenant); err != nil {
		return err
	}
	var sent struct {
		Why string `json:"why"`
	}
	if err := readObject(w, r, &sent); err != nil {
		return err
	}
	task, err := a.service.Override(r.Context(), grant, tenant, id, sent.Why, httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	return a.writeOutcome(w, task)
}
