package httpdoor

import (
	"errors"
	"net/http"
	"strings"

	"unidose/internal/access"
	"unidose/internal/gate"
)

// Guard lets through to a door's handlers those who show a valid bearer token.
type Guard struct{ Keeper *access.Keeper }

// Serve returns the handler's error, or that of the token. After
// access.ErrUnauthorized the door must answer 401, and after access.ErrUnsure 503.
func (g Guard) Serve(w http.ResponseWriter, r *http.Request, handle Handler) error {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	grant, err := g.Keeper.Check(token)
	if err == nil {
		gate.From(r.Context()).Admit(grant.Name)
		err = handle(w, r, grant)
	}
	if errors.Is(err, access.ErrUnauthorized) {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	return err
}
