package api

import (
	"encoding/json"
	"net/http"
	"strings"

	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) getTrail(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	after := slotAfter(r)
	query := trail.Query{Tenant: r.URL.Query().Get(a.words.Tenant), Subject: r.URL.Query().Get(a.words.Subject), After: after, Copies: wantsCopies(r)}
	if ids := r.URL.Query().Get("ids"); ids != "" {
		query.IDs = strings.Split(ids, ",")
	}
	page, err := a.service.Trail(r.Context(), grant, query)
	if err != nil {
		return err
	}
	body, err := a.service.App.Marshal(page)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, json.RawMessage(body))
}
