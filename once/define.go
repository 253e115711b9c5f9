package once

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"

	"larchfield.example/unidose/internal/core/app"
)

// Words are an application's own names for things, as they appear in paths, JSON fields,
// flags, settings, metrics and the console. Each is a singular noun in lower case, whose
// plural adds an s.
type Words struct {
	// Tenant is whom a task belongs to, Task what a request becomes, and Subject whom or
	// what a task is about. The defaults are "tenant", "task" and "subject".
	Tenant, Task, Subject string
	// Submitter names the role that may submit tasks, and Resolver the one that may settle
	// calls in doubt. The defaults are "submitting" and "resolving".
	Submitter, Resolver string
}

// FieldError refuses a request for one of its fields. Its Problem must not quote the value.
type FieldError = app.FieldError

// Definition returns the application in the form that the library's own packages run. It
// panics if the application is not well formed.
func (a *App[R]) Definition() *app.Definition {
	w := a.Words
	return &app.Definition{
		Name: a.Name, Rules: a.rules(), Parse: a.parse, Show: a.show, Standins: a.standins(),
		Recovery: a.recovery(), Config: a.Config.definition(), Done: cmp.Or(a.Done, "done"),
		Words: app.Words{
			Tenant: cmp.Or(w.Tenant, "tenant"), Task: cmp.Or(w.Task, "task"), Subject: cmp.Or(w.Subject, "subject"),
			Submitter: cmp.Or(w.Submitter, "submitting"), Resolver: cmp.Or(w.Resolver, "resolving"),
		},
	}
}

func (a *App[R]) parse(_, _ string, body []byte) ([]byte, error) {
	var request R
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if decoder.Decode(&request) != nil {
		return nil, &FieldError{Field: "body", Problem: "is not a request of this application"}
	}
	return encode(&request)
}

func (a *App[R]) show(object, stored []byte) ([]byte, error) {
	var request R
	if err := decode(stored, &request); err != nil {
		return nil, err
	}
	shown, err := json.Marshal(&request)
	switch {
	case err != nil || shown[0] != '{':
		return nil, errors.Join(err, errors.New("a request is not a JSON object"))
	case len(shown) == len("{}"):
		return object, nil
	}
	return append(append(object, shown[1:len(shown)-1]...), ','), nil
}
