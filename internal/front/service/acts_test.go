package service_test

import (
	"context"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// A shareTaker notes the shares that its requests count against.
type shareTaker struct {
	service.Replica
	shares map[string]bool
}

func (s shareTaker) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	s.shares[request.Share()] = true
	return replica.Answer{Request: request}
}

func TestAnAdminsFloodCannotUseUpTheShareOfTheOneWhoRevokesIt(t *testing.T) {
	dir, taker := t.TempDir(), shareTaker{shares: map[string]bool{}}
	for _, name := range []string{"thief", "operator"} {
		grant := adminGrant(t, dir, name)
		front := service.New(pharmacy.Definition, taker)
		_, _ = front.Tokens(t.Context(), grant)
		_ = front.Act(t.Context(), grant, &wire.Act{Id: 1, Why: "a test"})
	}
	if len(taker.shares) != 2 {
		t.Errorf("two admins took the shares %v", taker.shares)
	}
}

func adminGrant(t *testing.T, dir, name string) access.Grant {
	secret, err := access.Issue(pharmacy.Definition, dir, name, []string{access.AllTenants}, access.AllRoles())
	if err != nil {
		t.Fatal(err)
	}
	keeper, err := access.Load(pharmacy.Definition, dir)
	if err != nil {
		t.Fatal(err)
	}
	grant, _ := keeper.Check(secret) // A refused one takes no share, which fails the test.
	return grant
}
