package httpdoor

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"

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
}

// Serve returns the handler's error, or that of the token. After
// access.ErrUnauthorized the door must answer 401, and after access.ErrUnsure 503.
func (g Guard) Serve(w http.ResponseWriter, r *http.Request, handle Handler) error {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	grant, err := g.Keeper.Check(token)
	grant.Door, grant.Address = g.Door, r.RemoteAddr
	if err == nil {
		gate.From(r.Context()).Admit(grant.Name)
		err = handle(w, r, grant)
	}
	if errors.Is(err, access.ErrUnauthorized) {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	g.noteRefusal(err, r, grant)
	return err
}

// noteRefusal names the hospital, patient and order that the URL does, at any door.
func (g Guard) noteRefusal(err error, r *http.Request, grant access.Grant) {
	if !errors.Is(err, access.ErrUnauthorized) && !errors.Is(err, service.ErrForbidden) {
		return
	}
	query, what := r.URL.Query(), r.Pattern
	if !strings.Contains(what, " ") && slices.Contains([]string{http.MethodGet, http.MethodPut, http.MethodPost}, r.Method) {
		what = r.Method + " " + what
	}
	patient := strings.TrimPrefix(cmp.Or(r.PathValue("patient"), query.Get("patient"), query.Get("subject")), "Patient/")
	orderID := cmp.Or(r.PathValue("order_id"), r.PathValue("id"), query.Get("identifier"))
	g.Service.NoteRefusal(err, grant, what, cmp.Or(r.PathValue("hospital"), query.Get("hospital")), patient, orderID)
}
