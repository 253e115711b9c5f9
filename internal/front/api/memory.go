package api

import (
	"net/http"
	"time"

	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) getMemory(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, _ := a.service.PathOf(r)
	since, err := a.service.RemembersSince(r.Context(), grant, tenant)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, map[string]time.Time{"since": since})
}
