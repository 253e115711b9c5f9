package api

import (
	"net/http"
	"strings"

	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) listIncidents(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	incidents, err := a.service.Incidents(r.Context(), grant, r.URL.Query().Get("closed") == "true")
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, incidents)
}

func (a *api) closeIncidents(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	var closure service.Closure
	if err := readObject(w, r, &closure); err != nil {
		return err
	}
	if err := a.service.CloseIncidents(r.Context(), grant, closure); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) submitEvidence(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	var evidence service.Evidence
	if err := readObject(w, r, &evidence); err != nil {
		return err
	}
	tenant, id := a.service.PathOf(r)
	if err := a.service.SubmitEvidence(r.Context(), grant, tenant, id, evidence); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) listAttempts(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	after := slotAfter(r)
	var others []string
	if query := r.URL.Query(); query.Has("narrow") {
		others = append([]string{}, strings.Fields(query.Get("narrow"))...)
	}
	page, err := a.service.Attempts(r.Context(), grant, r.URL.Query().Get("system"), after, r.URL.Query().Get("parked"), others)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, page)
}
