package api

import (
	"net/http"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/setup/access"
)

// cancellation shows nothing of the task, since a token that may cancel need not be one that may read.
type cancellation struct {
	State string `json:"state"`
	record.Signature
	// Unknown says that the id has no task, and Detail what follows from that.
	Unknown bool   `json:"unknown,omitempty"`
	Detail  string `json:"detail,omitempty"`
}

func (a *api) cancel(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, id := a.service.PathOf(r)
	if err := a.service.AllowCancel(grant, tenant); err != nil {
		return err
	}
	var sent struct {
		Why string `json:"why"`
	}
	if err := readObject(w, r, &sent); err != nil {
		return err
	}
	stored, err := a.service.Cancel(r.Context(), grant, tenant, id, sent.Why, httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	status, shown := http.StatusAccepted, cancellation{State: record.Pending, Signature: stored.Signature, Unknown: stored.Unknown}
	if stored.Unknown {
		shown.Detail = a.service.App.Say("no {task} has that id now, and none will take effect under it; one whose record has expired may have")
	}
	if stored.Settled {
		status, shown.State = http.StatusOK, engine.ReasonCancelled
	}
	body, err := record.WithRequest(a.service.App, shown, tenant, id, nil)
	if err == nil {
		httpdoor.Write(w, status, "application/json", body)
	}
	return err
}
