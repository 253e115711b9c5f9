// Package console serves /console/: a page, embedded in the binary, that shows a
// cell and lets a person resolve its calls in doubt and close its incidents.
//
// The page uses the client API like anyone else, and two routes of its own under
// /console/data/, which may change from one version to the next. What it knows of the
// application is in two scripts: names.js, which is made from the definition, and parts.js,
// which the application may replace.
package console

import (
	"cmp"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/access"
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
func New(guard httpdoor.Guard, watch *health.Watch[health.Report]) http.Handler {
	c, definition := console{guard.Service, watch, guard}, guard.Service.App
	static, _ := fs.Sub(embedded, "static")       // The name is a valid one.
	index, _ := fs.ReadFile(static, "index.html") // It is embedded.
	files := http.StripPrefix(Path, http.FileServerFS(static))
	// These are served in place of an embedded file.
	own := map[string]http.Handler{
		"":         serveText("text/html", definition.Say(string(index))),
		"names.js": serveText("text/javascript", namesScript(definition)),
	}
	if definition.Console != nil {
		for _, name := range []string{"parts.js", "icon.svg"} {
			if _, err := fs.Stat(definition.Console, name); err == nil {
				own[name] = http.StripPrefix(Path, http.FileServerFS(definition.Console))
			}
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		cmp.Or(own[strings.TrimPrefix(r.URL.Path, Path)], files).ServeHTTP(w, r)
	})
	mux.Handle("GET "+Path+"data/cell", c.data(c.cell))
	mux.Handle(definition.Say("GET "+Path+"data/{task}s/{{tenant}}/{{task}_id}"), c.data(c.task))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func serveText(mediaType, text string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", mediaType+"; charset=utf-8")
		_, _ = io.WriteString(w, text) // A page that has gone will ask again.
	})
}

func namesScript(definition *app.Definition) string {
	words := definition.Words
	names, _ := json.Marshal(map[string]any{ // It holds only text.
		"app": definition.Name, "tenant": words.Tenant, "task": words.Task, "aTask": definition.Say(" a {task}")[1:],
		"id": words.Task + "_id", "resolver": words.Resolver, "amended": words.Amended, "done": definition.Done,
	})
	return fmt.Sprintf("export const names = %s;\n", names)
}

// cell is for any token, as /v1/status is.
func (c console) cell(_ *http.Request, grant access.Grant) (any, error) {
	v, err := c.watch.Read()
	return struct {
		*health.Report
		User       string `json:"user"`
		MayResolve bool   `json:"may_resolve"`
	}{v, grant.Name, grant.Has(access.Resolving)}, err
}

func (c console) task(r *http.Request, grant access.Grant) (any, error) {
	tenant, id := c.service.PathOf(r)
	task, err := c.service.Get(r.Context(), grant, tenant, id)
	if err != nil {
		return nil, err
	}
	return struct {
		Record *record.Record `json:"record"`
		record.Timeline
	}{task, task.Timeline()}, nil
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
	_, malformed := errors.AsType[*app.FieldError](err)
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
