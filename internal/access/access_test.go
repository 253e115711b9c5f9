package access

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFirstTokenAllowsEverythingAndReplicasHoldOnlyItsDigest(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(dir))
	token, err := Token(dir)
	succeed(t, err)
	succeed(t, os.Remove(tokenFile(dir)))
	keeper, err := Load(dir)
	succeed(t, err)

	grant, ok := keeper.Check(token)
	for _, role := range AllRoles() {
		if !ok || !grant.Has(role) || !grant.Covers("anywhere") {
			t.Errorf("%+v does not allow %s anywhere", grant, role)
		}
	}
	for _, wrong := range []string{"", token + "x", digest(token)} {
		if grant, ok := keeper.Check(wrong); ok || grant.Covers("h1") || grant.Has(Reading) {
			t.Errorf("%q was accepted", wrong)
		}
	}
	if text, _ := os.ReadFile(entriesFile(dir)); strings.Contains(string(text), token) {
		t.Error("tokens.toml holds the token itself")
	}
}

func TestIssuedTokenAllowsOnlyWhatItNames(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(dir))
	token, err := Issue(dir, "ward", []string{"h1", "h2"}, []Role{Reading})
	succeed(t, err)
	if _, err := Issue(dir, "ward", []string{"h3"}, []Role{Admin}); err == nil {
		t.Error("a name was used twice")
	}
	keeper, err := Load(dir)
	succeed(t, err)

	grant, _ := keeper.Check(token)
	if grant.Name != "ward" || !grant.Covers("h2") || grant.Covers("h3") || !grant.Has(Reading) || grant.Has(Ordering) {
		t.Errorf("got %+v, want reading at h1 and h2", grant)
	}
	first, _ := Token(dir)
	if _, ok := keeper.Check(first); !ok {
		t.Error("issuing a token lost the first one")
	}
}

var goodEntry = fmt.Sprintf("[[token]]\nname = 'n'\nsha256 = %q\nhospitals = ['h1']\nroles = ['admin']\n", digest("t"))

func TestBadEntriesAreRefusedByName(t *testing.T) {
	for want, text := range map[string]string{
		"unknown setting token.expires": goodEntry + "expires = 1",
		`"root" is not one of`:          strings.Replace(goodEntry, "admin", "root", 1),
		"hospitals is empty":            strings.Replace(goodEntry, "'h1'", "", 1),
		"hex digits":                    strings.Replace(goodEntry, digest("t"), "t", 1),
		"empty token":                   strings.Replace(goodEntry, digest("t"), digest(""), 1),
		"already in use":                goodEntry + strings.Replace(goodEntry, "'n'", "'m'", 1),
	} {
		if _, err := parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want one that says %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(goodEntry))
	f.Fuzz(func(t *testing.T, text []byte) {
		entries, err := parse(text)
		for _, e := range entries {
			if err == nil && (len(e.SHA256) != 64 || e.SHA256 == digest("")) {
				t.Errorf("accepted %+v", e)
			}
		}
	})
}
