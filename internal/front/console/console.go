// Package console serves /console/: a page, embedded in the binary, that shows a
// cell and lets a pharmacist resolve its calls in doubt and close its incidents.
//
// The page uses the client API like anyone else, and two routes of its own under
// /console/data/, which may change from one version to the next.
package console

import (
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// Path is where the console is served.
const Path = "/console/"

// policy lets the page load its own files and talk to its own replica, and lets
// no string become markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

//go:embed static
var embedded embed.FS

type console struct {
	service service.Service
	watch   *health.Watch[health.Report]
	guard   httpdoor.Guard
}

// New returns the handler of everything under Path.
func New(service service.Service, watch *health.Watch[health.Report], keeper *access.Keeper) http.Handler {
	c := console{service, watch, httpdoor.Guard{Door: trail.Console, Keeper: keeper, Service: service}}
	static, _ := fs.Sub(embedded, "static") // The name is a valid one.
	mux := http.NewServeMux()
	mux.Handle("GET "+Path, http.StripPrefix(Path, http.FileServerFS(static)))
	mux.Handle("GET "+Path+"data/cell", c.data(c.cell))
	mux.Handle("GET "+Path+"data/orders/{hospital}/{order_id}", c.data(c.order))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

// cell is for any token, as /v1/status is.
func (c console) cell(_ *http.Request, grant access.Grant) (any, error) {
	v, err := c.watch.Read()
	return struct {
		*health.Report
		User       string `json:"user"`
		MayResolve bool   `json:"may_resolve"`
	}{v, grant.Name, grant.Has(access.Pharmacist)}, err
}

func (c console) order(r *http.Request, grant access.Grant) (any, error) {
	record, timeline, err := c.service.Timeline(r.Context(), grant, r.PathValue("hospital"), r.PathValue("order_id"))
	return struct {
		*pharmacy.Record
		pharmacy.Timeline
	}{record, timeline}, err
}

func (c console) data(read func(*http.Request, access.Grant) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var body any
		err := c.guard.Serve(w, r, func(_ http.ResponseWriter, r *http.Request, grant access.Grant) (err error) {
			body, err = read(r, grant)
			return err
		})
		w.Header().Set("Content-Type", "application/json")
		if err != nil {
			w.WriteHeader(status(err))
			body = map[string]string{"detail": err.Error()}
		}
		_ = json.NewEncoder(w).Encode(body) // A page that has gone will ask again.
	}
}

func status(err error) int {
	_, malformed := errors.AsType[*pharmacy.FieldError](err)
	_, elsewhere := errors.AsType[*service.ElsewhereError](err)
	switch {
	case errors.Is(err, access.ErrUnauthorized):
		return http.StatusUnauthorized
	case errors.Is(err, service.ErrForbidden):
		return http.StatusForbidden
	case errors.Is(err, service.ErrNotFound):
		return http.StatusNotFound
	case elsewhere:
		return http.StatusMisdirectedRequest
	case malformed:
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
