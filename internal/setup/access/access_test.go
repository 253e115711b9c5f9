package access

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
)

func succeed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFirstTokenAllowsEverythingAndReplicasHoldOnlyItsDigest(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	token, err := Token(dir)
	succeed(t, err)
	succeed(t, os.Remove(TokenFile(dir)))
	keeper, err := Load(hospitals, dir)
	succeed(t, err)

	grant, err := keeper.Check(token)
	for _, role := range AllRoles() {
		if err != nil || !grant.Has(role) || !grant.Covers("anywhere") {
			t.Errorf("%+v does not allow %s anywhere", grant, role)
		}
	}
	for _, wrong := range []string{"", token + "x", hexDigest(token)} {
		if grant, err := keeper.Check(wrong); err != ErrUnauthorized || grant.Covers("h1") || grant.Has(Reading) {
			t.Errorf("%q was accepted", wrong)
		}
	}
	if text, _ := os.ReadFile(DigestsFile(dir)); strings.Contains(string(text), token) {
		t.Error("tokens.toml holds the token itself")
	}
}

func TestIssuedTokenAllowsOnlyWhatItNames(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	token, err := Issue(hospitals, dir, "ward", []string{"h1", "h2"}, []Role{Reading})
	succeed(t, err)
	if _, err := Issue(hospitals, dir, "ward", []string{"h3"}, []Role{Admin}); err == nil {
		t.Error("a name was used twice")
	}
	keeper, err := Load(hospitals, dir)
	succeed(t, err)

	grant, _ := keeper.Check(token)
	if grant.Name != "ward" || !grant.Covers("h2") || grant.Covers("h3") || !grant.Has(Reading) || grant.Has(Submitting) {
		t.Errorf("got %+v, want reading at h1 and h2", grant)
	}
	first, _ := Token(dir)
	if !accepts(keeper, first) {
		t.Error("issuing a token lost the first one")
	}
}

var goodEntry = fmt.Sprintf("[[token]]\nname = 'n'\nsha256 = %q\nhospitals = ['h1']\nroles = ['admin']\n", hexDigest("t"))

func TestBadEntriesAreRefusedByName(t *testing.T) {
	for want, text := range map[string]string{
		"unknown setting token.lapses": goodEntry + "lapses = 1",
		`"root" is not one of`:         strings.Replace(goodEntry, "admin", "root", 1),
		"hospitals is empty":           strings.Replace(goodEntry, "'h1'", "", 1),
		"hex digits":                   strings.Replace(goodEntry, hexDigest("t"), "t", 1),
		"empty token":                  strings.Replace(goodEntry, hexDigest("t"), hexDigest(""), 1),
		"already in use":               goodEntry + strings.Replace(goodEntry, "'n'", "'m'", 1),
	} {
		if _, err := parse(hospitals, []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got the error %v, want one that says %q", err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(goodEntry))
	f.Fuzz(func(t *testing.T, text []byte) {
		tokens, err := parse(hospitals, text)
		for _, e := range Entries(&wire.Tokens{Tokens: tokens}) {
			if err == nil && (len(e.SHA256) != 64 || e.SHA256 == hexDigest("")) {
				t.Errorf("accepted %+v", e)
			}
		}
	})
}

func TestRunningKeeperFollowsIssueAndRevoke(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	keeper := must(Load(hospitals, dir))
	go keeper.Watch(t.Context())

	t.Setenv("SUDO_USER", "asha")
	token := must(Issue(hospitals, dir, "ward", []string{"h1"}, []Role{Reading}))
	eventually(t, "the new token is accepted", func() bool { return accepts(keeper, token) })
	t.Setenv("SUDO_USER", "ben")
	succeed(t, revoke(dir, "ward"))
	eventually(t, "the revoked token is refused", func() bool {
		_, err := keeper.Check(token)
		return err == ErrUnauthorized
	})

	if ward := Entries(must(List(hospitals, dir)))[1]; !strings.HasPrefix(ward.Issued.By, "asha@") || !strings.HasPrefix(ward.Revoked.By, "ben@") {
		t.Errorf("got %+v and %+v, want who issued and who revoked", ward.Issued, ward.Revoked)
	}
	if _, err := Issue(hospitals, dir, "ward", []string{"h1"}, []Role{Reading}); err == nil {
		t.Error("a revoked token's name was used again")
	}
}

func TestChangesMadeSideBySideAreAllKept(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	var changes errgroup.Group
	changes.Go(func() error { return revoke(dir, "operator") })
	for i := range 8 {
		changes.Go(func() error {
			_, err := Issue(hospitals, dir, fmt.Sprint("ward", i), []string{"h1"}, []Role{Reading})
			return err
		})
	}
	succeed(t, changes.Wait())
	if entries := Entries(must(List(hospitals, dir))); len(entries) != 9 || entries[0].Revoked == nil {
		t.Errorf("got %+v, want eight more tokens, and the first revoked", entries)
	}
}

func TestBrokenFileLeavesTheLastGoodOneInForce(t *testing.T) {
	dir := t.TempDir()
	succeed(t, Init(hospitals, dir))
	keeper := must(Load(hospitals, dir))
	succeed(t, os.WriteFile(DigestsFile(dir), []byte("[[tok"), 0o600))
	if keeper.reload() == nil || !accepts(keeper, must(Token(dir))) {
		t.Error("want an error, and the first token still accepted")
	}
}

func accepts(keeper *Keeper, token string) bool {
	_, err := keeper.Check(token)
	return err == nil
}

func revoke(dir, name string) error {
	_, err := Record(hospitals, dir, nil, Revocation(name))
	return err
}

func hexDigest(token string) string { return fmt.Sprintf("%x", digestOf(token)) }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// hospitals is an application with words of its own for a tenant and for two roles.
var hospitals = &app.Definition{Name: "unidose", Words: app.Words{Tenant: "hospital", Submitter: "ordering", Resolver: "pharmacist"}}
