package api

import (
	"encoding/json"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

func (a *api) listKeys(w http.ResponseWriter, _ *http.Request, grant access.Grant) error {
	if !grant.Operates() {
		return service.ErrForbidden
	}
	listed, err := protojson.Marshal(a.node.Holdings())
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, json.RawMessage(listed))
}
