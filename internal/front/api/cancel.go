package api

import (
	"net/http"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/once/strictjson"
)

// cancellation shows nothing of the task, since a token that may cancel need not be one that may read.
type cancellation struct {
	State string `json:"state"`
	record.Signature
}

func (a *api) cancel(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, id := a.service.PathOf(r)
	if err := a.service.AllowCancel(grant, tenant); err != nil {
		return err
	}
	why, err := a.readWhy(w, r)
	if err != nil {
		return err
	}
	stored, err := a.service.Cancel(r.Context(), grant, tenant, id, why, httpdoor.PreferredWait(r))
	if err != nil {
		return err
	}
	status, shown := http.StatusAccepted, cancellation{record.Pending, stored.Signature}
	if stored.Settled {
		status, shown.State = http.StatusOK, engine.ReasonCancelled
	}
	body, err := record.WithRequest(a.service.App, shown, tenant, id, nil)
	if err == nil {
		httpdoor.Write(w, status, "application/json", body)
	}
	return err
}

// readWhy refuses any other member, such as a subject that its sender would take to have been checked.
func (a *api) readWhy(w http.ResponseWriter, r *http.Request) (why string, err error) {
	body, err := a.readJSON(w, r)
	if err != nil {
		return "", err
	}
	if err := strictjson.Check(body); err != nil {
		return "", &app.FieldError{Field: "body", Problem: `must be one JSON object, with "why", but ` + err.Error()}
	}
	object, seen := gjson.ParseBytes(body), false
	if !object.IsObject() {
		return "", &app.FieldError{Field: "body", Problem: `must be one JSON object, with "why"`}
	}
	for name, value := range object.ForEach {
		switch {
		case name.Str != "why":
			return "", &app.FieldError{Field: name.Str[:min(len(name.Str), app.MaxNameLength)], Problem: "is not a known field"}
		case seen:
			return "", &app.FieldError{Field: "why", Problem: "is given twice"}
		case value.Type != gjson.String:
			return "", &app.FieldError{Field: "why", Problem: "must be a string"}
		}
		why, seen = value.Str, true
	}
	return why, nil
}
