// Package api is the JSON front door, as openapi.yaml describes it.
package api

import (
	"net/http"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
)

// Node is the replica that serves the API.
type Node interface {
	httpdoor.Node
	Status() (status replica.Status, inFlight, inDoubt int)
	Vouch(by string) error
	Holdings() *wire.Holdings
}

type api struct {
	member  config.Replica
	cell    string
	node    Node
	service service.Service
	guard   httpdoor.Guard
}

// New returns the API of one replica of the named cell.
func New(cell string, member config.Replica, node Node, keeper *access.Keeper) http.Handler {
	a := &api{member: member, cell: cell, node: node, service: service.Service{Replica: node}}
	a.guard = httpdoor.Guard{Door: trail.JSON, Keeper: keeper, Service: a.service}
	const order = "/v1/hospitals/{hospital}/orders/{order_id}"
	mux := http.NewServeMux()
	mux.HandleFunc("GET /openapi.yaml", serveOpenAPI)
	for pattern, methods := range map[string]methods{
		order:                  {http.MethodPut: a.placeOrder, http.MethodGet: a.getOrder},
		order + "/resolutions": {http.MethodPost: a.resolve},
		"/v1/hospitals/{hospital}/patients/{patient}/doses": {http.MethodGet: a.getDoses},
		"/v1/acts":                     {http.MethodGet: a.listActs, http.MethodPost: a.postAct},
		order + "/evidence":            {http.MethodPost: a.submitEvidence},
		"/v1/attempts":                 {http.MethodGet: a.listAttempts},
		"/v1/incidents":                {http.MethodGet: a.listIncidents},
		"/v1/incidents/closures":       {http.MethodPost: a.closeIncidents},
		"/v1/doubts":                   {http.MethodGet: a.listDoubts},
		"/v1/moves/{hospital}":         {http.MethodGet: a.getStanding, http.MethodPut: a.putStep},
		"/v1/moves/{hospital}/records": {http.MethodGet: a.getPage},
		"/v1/export":                   {http.MethodGet: a.export},
		"/v1/keys":                     {http.MethodGet: a.listKeys},
		"/v1/placement":                {http.MethodGet: a.getPlacement},
		"/v1/settings":                 {http.MethodGet: a.getSettings},
		"/v1/status":                   {http.MethodGet: a.getStatus},
		"/v1/tokens":                   {http.MethodGet: a.listTokens},
		"/v1/trail":                    {http.MethodGet: a.getTrail},
		"/v1/vouch":                    {http.MethodPost: a.vouch},
		"/":                            nil,
	} {
		mux.Handle(pattern, a.route(methods))
	}
	return httpdoor.CleanPaths(mux, func(w http.ResponseWriter, _ *http.Request) { writeError(w, errUncleanPath) })
}

type methods map[string]httpdoor.Handler

func (a *api) route(methods methods) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if err := a.guard.Serve(w, r, methods.serve); err != nil {
			writeError(w, a.redirect(w, r, err))
		}
	}
}

func (m methods) serve(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
	if handle := m[r.Method]; handle != nil {
		return handle(w, r, grant)
	}
	if m == nil {
		return errNoRoute
	}
	for method := range m {
		w.Header().Add("Allow", method)
	}
	return errMethod
}
