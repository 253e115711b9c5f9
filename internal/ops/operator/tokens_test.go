package operator

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

func TestANameThatStandsForTwoSecretsIsDisputedUntilItIsRevoked(t *testing.T) {
	issue := func(name string) *wire.Token {
		token, _ := access.NewToken(pharmacy.Definition, name, []string{"h1"}, []access.Role{access.Submitting})
		return token
	}
	shared := new(wire.Tokens).With(issue("operator"))
	a, b := shared.With(issue("ehr")), shared.With(issue("ehr"))
	if got := disputed([]*wire.Tokens{a, nil, shared, b}); !slices.Equal(got, []string{"ehr"}) {
		t.Errorf("got %v", got)
	}
	if got := disputed([]*wire.Tokens{a, b.With(access.Revocation("ehr"))}); got != nil {
		t.Errorf("after the revocation, got %v", got)
	}
}
