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
	why, err := a.readWhy(w, r)
	if err != nil {
		return err
	}
	task, err := a.service.Override(r.Context(), grant, tenant, id, why, httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	return a.writeOutcome(w, task)
}
