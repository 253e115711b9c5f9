package httpdoor

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/setup/access"
)

// Guard lets through to a door's handlers those who show a valid bearer token, and puts
// those who are refused in the trail.
type Guard struct {
	Door    string
	Keeper  *access.Keeper
	Service service.Service
	Node    Node
	// About says what a refused request concerned. By default the URL does, in the application's words.
	About func(*http.Request) (tenant, subject, id string)
}

// Serve returns the handler's error, or that of the token. After
// access.ErrUnauthorized the door must answer 401, and after access.ErrUnsure 503.
func (g Guard) Serve(w http.ResponseWriter, r *http.Request, handle Handler) error {
	grant, err := g.Check(r)
	if err == nil {
		gate.From(r.Context()).Admit(grant.Name)
		err = g.withinBudget(w, r, grant, handle)
	} else {
		// A false JWT is parsed anew each time, and HTTP/2 can send the same one again in a byte.
		gate.From(r.Context()).Charge(time.Duration(len(r.Header.Get("Authorization"))) * gate.ByteCost)
	}
	if err == nil {
		return nil
	}
	g.locate(w, r, err)
	if err = g.noteRefusal(err, r, grant); errors.Is(err, access.ErrUnauthorized) {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	return err
}

// withinBudget gives a request its tab. A read first waits for its token to have room, and
// its answer counts until the client has taken it, so no route can forget either.
func (g Guard) withinBudget(w http.ResponseWriter, r *http.Request, grant access.Grant, handle Handler) error {
	ctx, answered := g.Service.WithTab(r.Context(), grant)
	defer answered()
	if gate.IsRead(r) {
		if err := g.Service.AwaitRoom(ctx, grant); err != nil {
			return err
		}
		w = countedWriter{w, func(bytes int) { g.Service.CountAnswer(ctx, grant, bytes) }}
	}
	return handle(w, r.WithContext(ctx), grant)
}

type countedWriter struct {
	http.ResponseWriter
	count func(bytes int)
}

func (w countedWriter) Write(p []byte) (int, error) {
	w.count(len(p))
	return w.ResponseWriter.Write(p)
}

// Unwrap is for http.ResponseController.
func (w countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Check returns what the request's token allows now.
func (g Guard) Check(r *http.Request) (access.Grant, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	grant, err := g.Keeper.Check(strings.TrimLeft(token, " "))
	grant.Door, grant.Address = g.Door, r.RemoteAddr
	return grant, err
}

// locate points the client of another cell's tenant to any replica of that cell.
func (g Guard) locate(w http.ResponseWriter, r *http.Request, err error) {
	if elsewhere, ok := errors.AsType[*service.ElsewhereError](err); ok {
		if replica := AnyReplica(g.Node, elsewhere.Cell); replica != "" {
			w.Header().Set("Location", replica+r.URL.RequestURI())
			elsewhere.Located = true
		}
	}
}

func (g Guard) noteRefusal(err error, r *http.Request, grant access.Grant) error {
	if !errors.Is(err, access.ErrUnauthorized) && !errors.Is(err, service.ErrForbidden) {
		return err
	}
	what, about := r.Pattern, g.About
	if !strings.Contains(what, " ") && slices.Contains([]string{http.MethodGet, http.MethodPut, http.MethodPost}, r.Method) {
		what = r.Method + " " + what
	}
	if about == nil {
		about = g.namedInURL
	}
	tenant, subject, id := about(r)
	return g.Service.NoteRefusal(err, grant, what, tenant, subject, id)
}

func (g Guard) namedInURL(r *http.Request) (tenant, subject, id string) {
	query, words := r.URL.Query(), g.Service.App.Words
	tenant, id = g.Service.NamedBy(r.Pattern, r)
	return cmp.Or(tenant, query.Get(words.Tenant)), cmp.Or(r.PathValue(words.Subject), r.PathValue("key"), query.Get(words.Subject)), id
}
