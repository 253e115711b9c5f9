package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchfield.example/unidose/internal/setup/config"
)

type claims = map[string]any

// A provider is an identity provider with one key.
type provider struct{ key jose.JSONWebKey }

func newProvider() provider {
	return provider{jose.JSONWebKey{Key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), KeyID: "k"}}
}

func (p provider) jwks() []byte {
	return must(json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{p.key.Public()}}))
}

// sign makes a good token from north, but for the changes.
func (p provider) sign(changes claims) string {
	return signWith(jose.SigningKey{Algorithm: jose.ES256, Key: p.key}, changes)
}

func signWith(key jose.SigningKey, changes claims) string {
	all := claims{
		"iss": "https://north.example", "aud": "unidose", "sub": "asha", "exp": time.Now().Add(time.Hour).Unix(),
		"roles": []string{"reading"}, "sites": []string{"h1"},
	}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	return must(jwt.Signed(must(jose.NewSigner(key, nil))).Claims(all).Serialize())
}

func issuerOf(name string, hospitals ...string) config.Issuer {
	return config.Issuer{
		Name: name, Issuer: "https://" + name + ".example", Audience: "unidose", JWKSFile: name + ".json",
		Tenants: hospitals, Roles: []string{"ordering", "reading"}, TenantsClaim: "sites",
	}
}

// twoIssuers returns a keeper that trusts north for h1 and h2, and south for h3.
func twoIssuers(t testing.TB) (keeper *Keeper, north, south provider) {
	dir := t.TempDir()
	north, south = newProvider(), newProvider()
	succeed(t, Init(hospitals, dir))
	succeed(t, os.WriteFile(filepath.Join(dir, "north.json"), north.jwks(), 0o600))
	succeed(t, os.WriteFile(filepath.Join(dir, "south.json"), south.jwks(), 0o600))
	return must(Load(hospitals, dir, issuerOf("north", "h1", "h2"), issuerOf("south", "h3"))), north, south
}

func TestJWTGetsNoMoreThanItsIssuerMayGive(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	for want, changes := range map[string]claims{
		"north:asha h1 reading":          nil,
		"north:asha h2 reading":          {"sites": []string{"h2", "h3"}},
		"north:asha h1 h2 reading":       {"sites": "*"},
		"north:asha reading":             {"sites": nil},
		"north:asha h1 ordering reading": {"roles": []string{"admin", "ordering", "reading", "pharmacist"}},
		"north:asha h1":                  {"roles": nil},
	} {
		grant, _ := keeper.Check(north.sign(changes))
		got := grant.Name
		for _, hospital := range []string{"h1", "h2", "h3", AllTenants} {
			if grant.Covers(hospital) {
				got += " " + hospital
			}
		}
		for _, role := range AllRoles() {
			if grant.Has(role) {
				got += " " + role.Name(hospitals)
			}
		}
		if got != want {
			t.Errorf("%v got %q, want %q", changes, got, want)
		}
	}
}

func TestATableAtItsDefaultsHeedsAJWTsOwnHospitals(t *testing.T) {
	dir, north, table := t.TempDir(), newProvider(), issuerOf("north", "h1", "h2")
	table.TenantsClaim, table.MaxLife.Duration = "", 48*time.Hour
	succeed(t, Init(hospitals, dir))
	succeed(t, os.WriteFile(filepath.Join(dir, "north.json"), north.jwks(), 0o600))
	keeper := must(Load(hospitals, dir, table))
	for _, c := range []struct {
		claimed any
		h1, h2  bool
	}{{nil, false, false}, {"*", true, true}, {[]string{"h2"}, false, true}, {"h1", true, false}, {[]string{}, false, false}, {7, false, false}} {
		grant, err := keeper.Check(north.sign(claims{"hospitals": c.claimed, "exp": time.Now().Add(48 * time.Hour).Unix()}))
		if err != nil || grant.Covers("h1") != c.h1 || grant.Covers("h2") != c.h2 {
			t.Errorf("a claim of %v gives %+v, %v", c.claimed, grant, err)
		}
	}
}

func TestAJWTThatClaimsNoHospitalOpensSeveralOnlyOnTheOperatorsWord(t *testing.T) {
	for _, c := range []struct {
		claim     string
		hospitals []string
		claimed   any
		opensH1   bool
	}{
		{"", []string{"h1"}, nil, true},
		{"", []string{"h1", "h2"}, nil, false},
		{"", []string{AllTenants}, nil, false},
		{"facilities", []string{"h1"}, nil, false},
		{config.OptionalClaim, []string{"h1", "h2"}, nil, true},
		{config.OptionalClaim, []string{AllTenants}, "h2", false},
	} {
		dir, north, table := t.TempDir(), newProvider(), issuerOf("north", c.hospitals...)
		table.TenantsClaim = c.claim
		succeed(t, Init(hospitals, dir))
		succeed(t, os.WriteFile(filepath.Join(dir, "north.json"), north.jwks(), 0o600))
		if grant, err := must(Load(hospitals, dir, table)).Check(north.sign(claims{"hospitals": c.claimed})); err != nil || grant.Covers("h1") != c.opensH1 {
			t.Errorf("%+v gives %+v, %v", c, grant, err)
		}
	}
}

func TestBadJWTsAreRefused(t *testing.T) {
	keeper, north, south := twoIssuers(t)
	good, other := strings.Split(north.sign(nil), "."), strings.Split(north.sign(claims{"sub": "eve"}), ".")
	for name, token := range map[string]string{
		"expired":                     north.sign(claims{"exp": time.Now().Add(-time.Hour).Unix()}),
		"never expires":               north.sign(claims{"exp": nil}),
		"good for two days":           north.sign(claims{"exp": time.Now().Add(48 * time.Hour).Unix()}),
		"in the last hour of a month": north.sign(claims{"iat": time.Now().AddDate(0, -1, 0).Unix()}),
		"not yet valid":               north.sign(claims{"nbf": time.Now().Add(time.Hour).Unix()}),
		"for another service":         north.sign(claims{"aud": "payroll"}),
		"for no service":              north.sign(claims{"aud": nil}),
		"from an unknown issuer":      north.sign(claims{"iss": "https://west.example"}),
		"for nobody":                  north.sign(claims{"sub": nil}),
		"for a name with a newline":   north.sign(claims{"sub": "asha\na\troot"}),
		"for a name of 256 bytes":     north.sign(claims{"sub": strings.Repeat("a", 256)}),
		"signed by another issuer":    south.sign(nil),
		"altered":                     good[0] + "." + other[1] + "." + good[2],
		"unsigned":                    base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`)) + "." + good[1] + ".",
		"signed with the public JWKS": signWith(jose.SigningKey{Algorithm: jose.HS256, Key: north.jwks()}, nil),
	} {
		if accepts(keeper, token) {
			t.Errorf("accepted a token that is %s", name)
		}
	}
}

func TestKnownJWTStillExpires(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	token := north.sign(nil)
	if !accepts(keeper, token) {
		t.Fatal("refused a good token")
	}
	later := time.Now().Add(2 * time.Hour)
	if _, err := keeper.jwts.check(token, digestOf(token), later, logAt{nowMS: later.UnixMilli()}); err != ErrUnauthorized {
		t.Error("accepted it after it had expired")
	}
}

func TestKeysAtAURLAreFollowedThroughAnOutageAndAChange(t *testing.T) {
	var jwks atomic.Pointer[[]byte]
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if text := jwks.Load(); text != nil {
			w.Write(*text)
		}
	}))
	defer server.Close()
	dir, issuer := t.TempDir(), issuerOf("north", "h1")
	issuer.JWKSFile, issuer.JWKSURL, issuer.CAFile = "", server.URL, "idp.pem"
	succeed(t, Init(hospitals, dir))
	succeed(t, os.WriteFile(filepath.Join(dir, "idp.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	keeper := must(Load(hospitals, dir, issuer))
	go keeper.Watch(t.Context())

	old, next := newProvider(), newProvider()
	oldToken, nextToken := old.sign(nil), next.sign(nil)
	if accepts(keeper, oldToken) {
		t.Fatal("accepted a token with no key to check it by")
	}
	jwks.Store(new(old.jwks()))
	eventually(t, "the first key is accepted", func() bool { return accepts(keeper, oldToken) })
	jwks.Store(new(next.jwks()))
	eventually(t, "the next key is accepted", func() bool { return accepts(keeper, nextToken) })
	if accepts(keeper, oldToken) {
		t.Error("a known token outlived its key")
	}
}

func TestCheckingAKnownTokenAllocatesNothing(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	for _, token := range []string{must(Token(keeper.dir)), north.sign(nil)} {
		if allocations := testing.AllocsPerRun(100, func() { keeper.Check(token) }); allocations > 0 || !accepts(keeper, token) {
			t.Errorf("%.8s…: %v allocations", token, allocations)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	keeper, north, _ := twoIssuers(b)
	for name, token := range map[string]string{"ours": must(Token(keeper.dir)), "jwt": north.sign(nil), "forged": newProvider().sign(nil)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				keeper.Check(token)
			}
		})
	}
}

func FuzzCheck(f *testing.F) {
	keeper, _, _ := twoIssuers(f)
	f.Add(newProvider().sign(nil))
	f.Fuzz(func(t *testing.T, token string) {
		if accepts(keeper, token) {
			t.Error("accepted a token that no issuer signed")
		}
	})
}

func FuzzKeySet(f *testing.F) {
	f.Add(newProvider().jwks())
	token := must(jwt.ParseSigned(newProvider().sign(nil), algorithms))
	f.Fuzz(func(t *testing.T, text []byte) {
		if set, err := parseKeySet("north", text); err == nil {
			if _, signed := set.claims(token); signed {
				t.Error("the wrong key verified a token")
			}
		}
	})
}

// A logAt is the log of a cell whose time is that, or zero if the replica is out of touch.
type logAt struct {
	noLog
	nowMS, steppedMS int64
}

func (l logAt) Time() CellTime { return CellTime{l.nowMS, l.steppedMS} }

func TestAStepOfTheClocksNeitherRevivesAJWTNorEndsOne(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		keeper.Follow(logAt{nowMS: time.Now().UnixMilli(), steppedMS: step.Milliseconds()})
		wantCheck(t, keeper, north.sign(claims{"exp": time.Now().Add(-step / 2).Unix()}), ErrUnsure)
		wantCheck(t, keeper, north.sign(claims{"exp": time.Now().Add(2 * time.Hour).Unix()}), nil)
	}
}

func TestAReplicaWhoseClockIsBehindTakesNoExpiredJWT(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	own, later := time.Now().UnixMilli(), time.Now().Add(2*time.Hour).UnixMilli()
	sign := func() string { return north.sign(claims{"exp": time.Now().Add(time.Hour).Unix(), "jti": rand.Text()}) }
	seen := sign()
	keeper.Follow(logAt{nowMS: later, steppedMS: later - own})
	if _, err := keeper.Check(seen); err != nil {
		t.Errorf("with only the cell's time ahead, it got %v", err)
	}
	keeper.Follow(logAt{nowMS: later})
	for _, token := range []string{seen, sign()} {
		if _, err := keeper.Check(token); err != ErrUnauthorized {
			t.Errorf("a JWT that expired an hour ago got %v", err)
		}
	}
}

func TestOneMachinesClockDoesNotRefuseAJWTForGood(t *testing.T) {
	keeper, north, _ := twoIssuers(t)
	for _, off := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		then := time.Now().Add(off)
		token := north.sign(claims{"nbf": then.Unix(), "exp": then.Add(time.Hour).Unix()})
		for cellMS, want := range map[int64]error{then.UnixMilli(): ErrUnsure, 0: ErrUnsure, time.Now().UnixMilli(): ErrUnauthorized} {
			keeper.Follow(logAt{nowMS: cellMS})
			if _, err := keeper.Check(token); err != want {
				t.Errorf("%v off, with the cell's time %d: got %v, want %v", off, cellMS, err, want)
			}
		}
	}
}

func TestOnlyAScopeIsSplitIntoWords(t *testing.T) {
	for claim, split := range map[string]bool{"roles": false, "groups": false, "scope": true, "scp": true} {
		settings := issuerOf("north", "h1")
		settings.RolesClaim, settings.TenantsClaim = claim, claim
		north := &issuer{Issuer: settings, tenantsClaim: claim, roles: []Role{Submitting, Reading}}
		for text, want := range map[string]bool{"reading": true, "trainee reading": split} {
			if grant, _ := north.grant(claims{"sub": "asha", claim: text}); grant.Has(Reading) != want {
				t.Errorf("%s %q gives the role: %t", claim, text, !want)
			}
		}
		for text, want := range map[string]bool{"h1": true, "h1 annex": split, "not *": split} {
			if grant, _ := north.grant(claims{"sub": "asha", claim: text}); grant.Covers("h1") != want {
				t.Errorf("%s %q gives the hospital: %t", claim, text, !want)
			}
		}
	}
}

func TestRememberedJWTsAreBoundedInBytes(t *testing.T) {
	sites := make([]string, 1500)
	for i := range sites {
		sites[i] = strconv.Itoa(i)
	}
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	dir, north := t.TempDir(), newProvider()
	succeed(t, Init(hospitals, dir))
	succeed(t, os.WriteFile(filepath.Join(dir, "north.json"), north.jwks(), 0o600))
	keeper, before := must(Load(hospitals, dir, issuerOf("north", AllTenants))), live()
	for i := range 1500 {
		if grant, err := keeper.Check(north.sign(claims{"jti": strconv.Itoa(i), "sites": sites})); err != nil || !grant.Covers("7") {
			t.Fatalf("token %d got %v", i, err)
		}
	}
	if held := live() - before; held > 36<<20 {
		t.Errorf("they hold %d MiB", held>>20)
	}
	runtime.KeepAlive(keeper)
}
