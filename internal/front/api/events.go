package api

import (
	"net/http"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) eventsEndpoint() endpoint {
	return on(a.listEvents, orEmpty(text("after")), count("limit", service.MaxListed))
}

func (a *api) listEvents(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	waiting, stop := a.untilLeaving(r.Context(), httpdoor.PreferredWaitOr(r, 0))
	defer stop()
	query := r.URL.Query()
	page, err := a.service.Events(r.Context(), waiting, grant, r.PathValue(a.words.Tenant), query.Get("after"), int(numberIn(query, "limit")))
	if err != nil {
		return err
	}
	body, err := json.Marshal(page)
	if err == nil {
		httpdoor.Write(w, http.StatusOK, "application/json", body)
	}
	return err
}
