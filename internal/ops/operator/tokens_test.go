package operator

import (
	"fmt"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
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

func TestATokenThatOneCellHoldsOtherwiseIsListedAndDisputed(t *testing.T) {
	token := func(name string, expiresMS int64, roles ...string) *wire.Tokens {
		return &wire.Tokens{Tokens: []*wire.Token{{Name: name, Sha256: []byte("one secret"), ExpiresMs: expiresMS, Roles: roles}}}
	}
	live, cells := token("hidden", 0, "admin"), []config.Cell{{Name: "a"}, {Name: "b"}, {Name: "missed"}}
	revoked := live.With(access.Revocation("hidden"))
	for name, c := range map[string]struct {
		a, b, filed    *wire.Tokens
		rows, disputed string
	}{
		"all agree":                     {live, live, live, "[hidden live []]", "[]"},
		"a revoked twin":                {token("decoy", 0, "admin").With(access.Revocation("decoy")), live, nil, "[decoy revoked [a] hidden live [b]]", "[hidden]"},
		"an expired twin":               {token("hidden", 1, "admin"), live, nil, "[hidden live [a] hidden live [b]]", "[hidden]"},
		"a harmless twin":               {token("hidden", 0, "reading"), live, nil, "[hidden live [a] hidden live [b]]", "[hidden]"},
		"a cell missed the revocation":  {revoked, live, revoked, "[hidden revoked [a] hidden live [b]]", "[]"},
		"the file missed it":            {revoked, revoked, live, "[hidden revoked []]", "[]"},
		"only the file has heard of it": {live, live, revoked, "[hidden live [] hidden revoked [tokens.toml]]", "[]"},
	} {
		var rows []string
		for _, e := range distinct(cells, []*wire.Tokens{c.a, c.b, nil}, c.filed) {
			rows = append(rows, fmt.Sprint(e.Name, map[bool]string{true: " live ", false: " revoked "}[e.Revoked == nil], e.OnlyIn))
		}
		if names := disputed([]*wire.Tokens{c.a, c.b, c.filed}); fmt.Sprint(rows) != c.rows || fmt.Sprint(names) != c.disputed {
			t.Errorf("%s: the rows are %v, and %v are disputed", name, rows, names)
		}
	}
}
