package api

import (
	"context"
	"net/http"
	"strings"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
)

// A retiree is a Node whose cell can be retired.
type retiree interface {
	IsRetired() bool
	AskForRevocations(ctx context.Context) bool
}

// recheckingIfRetired keeps a revoked token from the records that a retired cell still has. No command tells that
// cell of a revocation, so it asks another cell before each request, but for those that it only redirects, or that show no record.
func (a *api) recheckingIfRetired(serve httpdoor.Handler) httpdoor.Handler {
	node, canRetire := a.node.(retiree)
	if !canRetire {
		return serve
	}
	ofATenant := a.service.App.Say("/v1/{tenant}s/")
	return func(w http.ResponseWriter, r *http.Request, grant access.Grant) error {
		if !node.IsRetired() || strings.HasPrefix(r.Pattern, ofATenant) {
			return serve(w, r, grant)
		}
		switch r.Pattern {
		case "/v1/stream", "/v1/status", "/v1/moves", "/v1/placement":
			return serve(w, r, grant)
		}
		if !node.AskForRevocations(r.Context()) {
			return service.ErrUnavailable
		}
		if _, err := a.guard.Check(r); err != nil {
			return err
		}
		return serve(w, r, grant)
	}
}
