package api

import (
	"net/http"

	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) getTrail(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	after, err := slotAfter(r)
	if err != nil {
		return err
	}
	query := trail.Query{Hospital: r.URL.Query().Get("hospital"), Patient: r.URL.Query().Get("patient"), After: after}
	page, err := a.service.Trail(r.Context(), grant, query)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, page)
}
