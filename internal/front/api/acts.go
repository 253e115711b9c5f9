package api

import (
	"encoding/json"
	"log/slog"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// maxActBytes has room for the homes of ten thousand tenants, which a lifted fence may bring, or for an
// instance of several systems for each.
const maxActBytes = 4 << 20

func (a *api) postAct(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	if !grant.Operates() {
		return service.ErrForbidden
	}
	act := &wire.Act{}
	if err := readMessage(w, r, maxActBytes, act, "one act"); err != nil {
		return err
	}
	if err := a.service.Act(r.Context(), grant, act); err != nil {
		return err
	}
	if act.GetBackedUpMs() == 0 {
		slog.Warn("an operator acted", "by", grant.Name, "act", wire.KindOfAct(act))
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) postReplay(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	if !grant.Operates() {
		return service.ErrForbidden
	}
	step := &wire.ReplayStep{}
	if err := readMessage(w, r, maxStepBytes, step, "one step of a replay"); err != nil {
		return err
	}
	if err := a.service.Replay(r.Context(), grant, step); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a *api) listActs(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	after := slotAfter(r)
	acts, err := a.service.Acts(r.Context(), grant, after)
	if err != nil {
		return err
	}
	listed := make([]json.RawMessage, len(acts))
	for i, act := range acts {
		if listed[i], err = protojson.Marshal(act); err != nil {
			return err
		}
	}
	return writeJSON(w, http.StatusOK, listed)
}

func (a *api) getSettings(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	settings, err := a.service.Settings(r.Context(), grant)
	if err != nil {
		return err
	}
	return writeMessage(w, settings)
}

func (a *api) listInstances(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	instances, err := a.service.Instances(r.Context(), grant)
	if err != nil {
		return err
	}
	return writeMessage(w, instances)
}

func (a *api) listTokens(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	tokens, err := a.service.Tokens(r.Context(), grant)
	if err != nil {
		return err
	}
	return writeMessage(w, tokens)
}
