package api

import (
	"encoding/json"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/config"
)

// ForSpare returns a spare's only door. Tokens are in the log, so it can judge none: it tells anybody
// what its certificate and a replica's metrics would, and sends all other clients away.
func ForSpare(node config.Node, describe func() *health.Spares, holdings func() *wire.Holdings) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A write fails only if the client has gone.
		switch r.Method + " " + r.URL.Path {
		case "GET /v1/status":
			_ = writeJSON(w, http.StatusOK, struct {
				Name     string      `json:"name"`
				Cell     string      `json:"cell"`
				Zone     string      `json:"zone"`
				Role     config.Role `json:"role"`
				Serving  bool        `json:"serving"`
				InFlight int         `json:"in_flight"`
				InDoubt  int         `json:"in_doubt"`
				health.Spares
			}{health.SpareName(node), node.Cell, node.Zone, config.RoleSpare, false, 0, 0, *describe()})
		case "GET /v1/keys":
			_ = writeJSON(w, http.StatusOK, json.RawMessage(protojson.Format(holdings())))
		default:
			if r.Method+" "+r.URL.Path == streamRoute {
				closeAfterStream(w, r)
			}
			const status = http.StatusServiceUnavailable
			body, _ := json.Marshal(problem{Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: "this machine is a spare: ask a replica of its cell"}) // It holds only text and a number.
			httpdoor.Write(w, status, "application/problem+json", body)
		}
	})
}
