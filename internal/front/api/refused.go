package api

import (
	"cmp"
	"errors"
	"net/http"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// refusalReasons has the statuses that refuse a task for good. A bad token is counted elsewhere.
var refusalReasons = map[int]string{
	http.StatusBadRequest: "malformed", http.StatusForbidden: "forbidden", http.StatusRequestEntityTooLarge: "too_long",
	http.StatusUnsupportedMediaType: "unsupported", http.StatusUnprocessableEntity: "unsupported",
}

// sending marks an endpoint whose refusals are those of tasks.
func sending(e endpoint) endpoint {
	e.sends = true
	return e
}

func (a *api) notingRefusals(m methods) httpdoor.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
		err := m.serve(w, r, grant)
		if err != nil && m[r.Method].sends {
			tenant, id := a.service.NamedBy(r.Pattern, r)
			a.noteIfRefused(err, grant, tenant, id)
		}
		return err
	}
}

func (a *api) noteIfRefused(err error, grant access.Grant, tenant, id string) {
	if _, redirected := errors.AsType[*service.ElsewhereError](err); redirected {
		return
	}
	if p := a.explain(err); refusalReasons[p.Status] != "" {
		a.service.NoteRefusedTask(grant, tenant, "", id, cmp.Or(a.service.ReasonOf(err), refusalReasons[p.Status]), p.Detail)
	}
}

func (a *api) listRefusals(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tasks, err := a.service.RefusedTasks(r.Context(), grant)
	if err != nil {
		return err
	}
	body, err := a.service.App.Marshal(tasks)
	if err == nil {
		httpdoor.Write(w, http.StatusOK, "application/json", body)
	}
	return err
}
