package api

import "net/http"

// serveOpenAPI asks for no token: the file says how to send one, and is the same
// in every deployment.
func (a *api) serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/yaml")
	_, _ = w.Write(a.service.App.OpenAPI) // A client that has gone will ask again.
}
