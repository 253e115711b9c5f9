package api

import (
	"errors"
	"math/rand/v2"
	"net/http"

	"unidose/internal/access"
	"unidose/internal/desk"
)

// redirect turns another cell's hospital into a 307 to any replica of that cell. A
// hospital between two cells stays a 503, or they would send its clients to and
// fro, but that too says where else to ask.
func (a *api) redirect(w http.ResponseWriter, r *http.Request, err error) error {
	if arriving, ok := errors.AsType[*desk.ArrivingError](err); ok {
		a.pointTo(w, r, arriving.From)
	}
	elsewhere, ok := errors.AsType[*desk.ElsewhereError](err)
	if !ok {
		return err
	}
	if !a.pointTo(w, r, elsewhere.Cell) {
		return &problem{Status: http.StatusServiceUnavailable, Detail: elsewhere.Error() + ", which this replica's configuration lacks"}
	}
	return &problem{Status: http.StatusTemporaryRedirect, Detail: elsewhere.Error()}
}

func (a *api) pointTo(w http.ResponseWriter, r *http.Request, name string) (known bool) {
	cell, err := a.node.Deployment().Cell(name)
	if err == nil {
		w.Header().Set("Location", cell.Replicas[rand.IntN(len(cell.Replicas))].URL()+r.URL.RequestURI())
	}
	return err == nil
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
