// Package api is the JSON front door, as openapi.yaml describes it.
package api

import (
	"net/http"

	"unidose/internal/access"
	"unidose/internal/config"
	"unidose/internal/desk"
	"unidose/internal/httpdoor"
	"unidose/internal/replica"
	"unidose/internal/wire"
)

// Node is the replica that serves the API.
type Node interface {
	httpdoor.Node
	Status() (status replica.Status, inFlight, inDoubt int)
	Vouch() error
	Holdings() *wire.Holdings
}

type api struct {
	member config.Replica
	cell   string
	node   Node
	desk   desk.Desk
	keeper *access.Keeper
}

// New returns the API of one replica of the named cell.
func New(cell string, member config.Replica, node Node, keeper *access.Keeper) http.Handler {
	a := &api{member: member, cell: cell, node: node, desk: desk.Desk{Replica: node}, keeper: keeper}
	const order = "/v1/hospitals/{hospital}/orders/{order_id}"
	mux := http.NewServeMux()
	mux.HandleFunc("GET /openapi.yaml", serveOpenAPI)
	for pattern, methods := range map[string]methods{
		order:                  {http.MethodPut: a.placeOrder, http.MethodGet: a.getOrder},
		order + "/resolutions": {http.MethodPost: a.resolve},
		"/v1/hospitals/{hospital}/patients/{patient}/doses": {http.MethodGet: a.getDoses},
		"/v1/acts":                     {http.MethodGet: a.listActs, http.MethodPost: a.postAct},
		"/v1/doubts":                   {http.MethodGet: a.listDoubts},
		"/v1/moves/{hospital}":         {http.MethodGet: a.getStanding, http.MethodPut: a.putStep},
		"/v1/moves/{hospital}/records": {http.MethodGet: a.getPage},
		"/v1/export":                   {http.MethodGet: a.export},
		"/v1/keys":                     {http.MethodGet: a.listKeys},
		"/v1/placement":                {http.MethodGet: a.getPlacement},
		"/v1/settings":                 {http.MethodGet: a.getSettings},
		"/v1/status":                   {http.MethodGet: a.getStatus},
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
		grant, known := httpdoor.Authenticate(w, r, a.keeper)
		var err error
		switch handle := methods[r.Method]; {
		case !known:
			err = errUnauthorized
		case methods == nil:
			err = errNoRoute
		case handle == nil:
			for method := range methods {
				w.Header().Add("Allow", method)
			}
			err = errMethod
		default:
			err = handle(w, r, grant)
		}
		if err != nil {
			writeError(w, a.redirect(w, r, err))
		}
	}
}
