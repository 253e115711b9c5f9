package api

import (
	"encoding/json"
	"math"
	"net/http"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) override(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tenant, id := a.service.PathOf(r)
	if err := a.service.Allow(grant, access.Resolving, tenant); err != nil {
		return err
	}
	var sent struct {
		Why  string          `json:"why"`
		UpTo json.RawMessage `json:"up_to"`
	}
	if err := readObject(w, r, &sent); err != nil {
		return err
	}
	consents, err := a.consentsIn(sent.UpTo)
	if err != nil {
		return err
	}
	task, err := a.service.Override(r.Context(), grant, tenant, id, sent.Why, httpdoor.PreferredWait(r), consents...)
	if err != nil {
		return err
	}
	return a.writeOutcome(w, task)
}

// consentsIn reads an object with a number for any of the reasons that can be overridden. It may be nil.
func (a *api) consentsIn(upTo json.RawMessage) (consents []*wire.Consent, _ error) {
	if upTo == nil {
		return nil, nil
	}
	fields := map[string]any{}
	for _, reason := range a.service.App.Overridable {
		consent := &wire.Consent{Reason: reason, UpTo: math.MaxInt64}
		consents, fields[reason] = append(consents, consent), &consent.UpTo
	}
	return consents, decodeMembers("up_to", upTo, fields)
}
