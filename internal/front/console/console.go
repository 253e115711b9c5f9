// Package console serves /console/: a page, embedded in the binary, that shows a cell and its
// tasks. There a person cancels or overrides a task, resolves a call in doubt, or closes an incident.
//
// The page uses the client API like anyone else, and a few routes of its own under
// /console/data/, which may change from one version to the next. What it knows of the
// application is in two scripts: names.js, which is made from the definition, and parts.js,
// which the application may replace, and which may import more of its own.
package console

import (
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// Path is where the console is served.
const Path = "/console/"

// policy lets the page load its own files and talk to its own replica, and lets
// no string become markup. It ends where the other replicas' health checks are added.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; connect-src 'self'"

//go:embed static
var embedded embed.FS

type console struct {
	service  service.Service
	watch    *health.Watch[health.Report]
	guard    httpdoor.Guard
	cellName string
	identity *keys.Identity
}

func (c console) replicas() []config.Replica {
	cell, err := c.guard.Node.Deployment().Cell(c.cellName)
	if err != nil {
		return nil
	}
	return cell.Replicas
}

// New returns the handler of everything under Path.
func New(cell string, guard httpdoor.Guard, watch *health.Watch[health.Report], identity *keys.Identity) http.Handler {
	c, definition := console{guard.Service, watch, guard, cell, identity}, guard.Service.App
	static, _ := fs.Sub(embedded, "static")       // The name is a valid one.
	index, _ := fs.ReadFile(static, "index.html") // It is embedded.
	files := http.StripPrefix(Path, http.FileServerFS(static))
	// These are served in place of an embedded file.
	own := map[string]http.Handler{
		"":         serveText("text/html", definition.Say(string(index))),
		"names.js": serveText("text/javascript", namesScript(definition)),
	}
	if definition.Console != nil {
		scripts, _ := fs.Glob(definition.Console, "*.js") // The pattern is a valid one.
		for _, name := range append(scripts, "icon.svg") {
			if _, err := fs.Stat(definition.Console, name); err == nil {
				own[name] = http.StripPrefix(Path, http.FileServerFS(definition.Console))
			}
		}
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		cmp.Or(own[strings.TrimPrefix(r.URL.Path, Path)], files).ServeHTTP(w, r)
	})
	mux.HandleFunc("GET "+Path+"serving", c.serving)
	mux.Handle("GET "+Path+"data/cell", c.data(c.cell))
	mux.Handle("GET "+Path+"data/refusals", c.data(c.refusals))
	mux.Handle(definition.Say("GET "+Path+"data/{task}s/{{tenant}}"), c.data(c.tasks))
	mux.Handle(definition.Say("GET "+Path+"data/{task}s/{{tenant}}/{{task}_id}"), c.data(c.task))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		allowed := policy
		for _, member := range c.replicas() {
			allowed += " " + member.URL() + Path + "serving"
		}
		w.Header().Set("Content-Security-Policy", allowed)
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
		"subject": words.Subject, "overridable": append([]string{}, definition.Overridable...),
	})
	return fmt.Sprintf("export const names = %s;\n", names)
}
