package api

import (
	"errors"
	"math/rand/v2"
	"net/http"

	"unidose/internal/access"
	"unidose/internal/desk"
)

// redirect turns another cell's hospital into a 307 to any replica of that cell,
// and leaves every other error as it is.
func (a *api) redirect(w http.ResponseWriter, r *http.Request, err error) error {
	elsewhere, ok := errors.AsType[*desk.ElsewhereError](err)
	if !ok {
		return err
	}
	cell, unknown := a.node.Deployment().Cell(elsewhere.Cell)
	if unknown != nil {
		return &problem{Status: http.StatusServiceUnavailable, Detail: elsewhere.Error() + ", which this replica's configuration lacks"}
	}
	w.Header().Set("Location", cell.Replicas[rand.IntN(len(cell.Replicas))].URL()+r.URL.RequestURI())
	return &problem{Status: http.StatusTemporaryRedirect, Detail: elsewhere.Error()}
}

func (a *api) getPlacement(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	where, err := a.desk.Placement(r.Context(), grant)
	if err != nil {
		return err
	}
	where.Cells = map[string][]string{}
	for _, cell := range a.node.Deployment().Cells {
		where.Cells[cell.Name] = cell.URLs()
	}
	return writeJSON(w, http.StatusOK, where)
}
