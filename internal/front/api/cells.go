package api

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// redirect turns another cell's tenant into a 307 to any replica of that cell. A
// tenant between two cells stays a 503, or they would send its clients to and
// fro, but that too says where else to ask.
func (a *api) redirect(err error) (replicaURL string, _ error) {
	if arriving, ok := errors.AsType[*service.ArrivingError](err); ok {
		return httpdoor.AnyReplica(a.node, arriving.From), err
	}
	elsewhere, ok := errors.AsType[*service.ElsewhereError](err)
	if !ok {
		return "", err
	}
	if replicaURL = httpdoor.AnyReplica(a.node, elsewhere.Cell); replicaURL == "" {
		return "", &problem{Status: http.StatusServiceUnavailable, Detail: elsewhere.Error() + ", which this replica's configuration lacks"}
	}
	return replicaURL, &problem{Status: http.StatusTemporaryRedirect, Detail: elsewhere.Error()}
}

// namingCells is for a route at which a client must ask every cell. None of those redirects, so
// it says which cells there are. The placement would too, but a halted cell does not give it.
// It also names this cell, which a client may know under two addresses.
func (a *api) namingCells(handle httpdoor.Handler) httpdoor.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
		var names []string
		for _, cell := range a.node.Deployment().Cells {
			names = append(names, cell.Name)
		}
		w.Header().Set("Unidose-Cell", a.cell)
		w.Header().Set("Unidose-Cells", strings.Join(names, ","))
		return handle(w, r, grant)
	}
}

func (a *api) getPlacement(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	where, err := a.service.Placement(r.Context(), grant)
	if err != nil {
		return err
	}
	cells := map[string][]string{}
	for _, cell := range a.node.Deployment().Cells {
		cells[cell.Name] = cell.URLs()
	}
	return writeJSON(w, http.StatusOK, map[string]any{
		"founding": where.Founding, a.words.Tenant + "s": where.Tenants, "cells": cells,
		"answered_by": a.cell, "deployment_id": a.node.Deployment().ID, "api_words": map[string]string{"tenant": a.words.Tenant, "task": a.words.Task},
		"token_roles": slices.DeleteFunc(access.AllRoles(), func(role access.Role) bool { return !grant.Has(role) }),
	})
}
