package access

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	lru "github.com/hashicorp/golang-lru/v2"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	maxJWTBytes  = 16 << 10
	maxKnownJWTs = 1 << 16
	// leeway allows for an issuer whose clock differs from ours.
	leeway = 30 * time.Second
)

// algorithms has no HMAC, with which a public key would serve as the secret.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// A jwtChecker verifies a JWT's signature once, and then remembers it.
type jwtChecker struct {
	issuers map[string]*issuer // by their iss
	known   *lru.Cache[digest, *knownJWT]
}

type issuer struct {
	config.Issuer
	roles []Role // one for each name in Roles
	keys  *keySource
}

// A knownJWT holds until it expires, or until its issuer's keys change.
type knownJWT struct {
	grant   Grant
	refusal error
	expires time.Time
	issuer  *issuer
	keys    *keySet
}

func newJWTChecker(a *app.Definition, dir string, issuers []config.Issuer) (*jwtChecker, error) {
	known, err := lru.New[digest, *knownJWT](maxKnownJWTs)
	if err != nil {
		return nil, err
	}
	c := &jwtChecker{issuers: map[string]*issuer{}, known: known}
	for _, settings := range issuers {
		if c.issuers[settings.Issuer], err = newIssuer(a, dir, settings); err != nil {
			return nil, fmt.Errorf("issuer %s: %w", settings.Name, err)
		}
	}
	return c, nil
}

func newIssuer(a *app.Definition, dir string, settings config.Issuer) (i *issuer, err error) {
	i = &issuer{Issuer: settings}
	if i.roles, err = ParseRoles(a, settings.Roles); err != nil {
		return nil, err
	}
	i.keys, err = newKeySource(dir, settings)
	return i, err
}

func (c *jwtChecker) check(token string, sum digest, now time.Time, log Log) (Grant, error) {
	if len(c.issuers) == 0 || len(token) > maxJWTBytes {
		return Grant{}, ErrUnauthorized
	}
	known, ok := c.known.Get(sum)
	if !ok || now.After(known.expires) || known.keys != known.issuer.keys.current.Load() {
		var err error
		if known, err = c.verify(token, now, log.NowMS()); err != nil {
			return Grant{}, err
		}
		c.known.Add(sum, known)
	}
	// This machine's clock may be behind. The cell's time alone could be ahead, and refuse every short-lived token.
	if log.EarliestMS() > known.expires.UnixMilli() {
		return Grant{}, ErrUnauthorized
	}
	return known.grant, known.refusal
}

// verify returns an error where there is nothing to remember. cellMS is zero if the replica is out of touch.
func (c *jwtChecker) verify(token string, now time.Time, cellMS int64) (*knownJWT, error) {
	parsed, err := jwt.ParseSigned(token, algorithms)
	var standard jwt.Claims
	// These claims are not yet believed: they only refuse the token, or choose the keys to try.
	if err != nil || parsed.UnsafeClaimsWithoutVerification(&standard) != nil {
		return nil, ErrUnauthorized
	}
	issuer := c.issuers[standard.Issuer]
	if issuer == nil || standard.Expiry == nil || !standard.Audience.Contains(issuer.Audience) {
		return nil, ErrUnauthorized
	}
	if standard.ValidateWithLeeway(jwt.Expected{Time: now}, leeway) != nil {
		// One machine's clock may be wrong. The cell's time is always a little behind, so it gets less leeway.
		if cellMS == 0 || standard.ValidateWithLeeway(jwt.Expected{Time: time.UnixMilli(cellMS)}, leeway/2) == nil {
			return nil, ErrUnsure
		}
		return nil, ErrUnauthorized
	}
	keys := issuer.keys.current.Load()
	claims, signed := keys.claims(parsed)
	if !signed {
		if issuer.keys.missed.Store(true); keys.names(parsed) {
			return nil, ErrUnauthorized
		}
		// The key may be newer than our copy. A refusal is final, so the copy is first made afresh.
		if !issuer.keys.awaitFresh() {
			return nil, ErrUnsure
		}
		keys = issuer.keys.current.Load()
		if claims, signed = keys.claims(parsed); !signed {
			// It is remembered for a moment, or each line of a stream would wait for a fetch of its own.
			return &knownJWT{refusal: ErrUnauthorized, expires: time.Now().Add(minFetchGap), issuer: issuer, keys: keys}, nil
		}
	}
	grant, named := issuer.grant(claims)
	if !named {
		return nil, ErrUnauthorized
	}
	return &knownJWT{grant: grant, expires: standard.Expiry.Time().Add(leeway), issuer: issuer, keys: keys}, nil
}

// grant gives what the claims ask for, as far as the issuer may give it. A token
// that names nobody in print gets nothing, since its acts could not be recorded.
func (i *issuer) grant(claims map[string]any) (grant Grant, named bool) {
	subject, _ := claims[cmp.Or(i.NameClaim, "sub")].(string)
	named = subject != "" && !unprintable(subject)
	grant = Grant{Name: i.Name + ":" + subject, tenants: i.Tenants}
	for _, name := range words(claims[cmp.Or(i.RolesClaim, "roles")]) {
		if at := slices.Index(i.Roles, name); at >= 0 {
			grant.roles = append(grant.roles, i.roles[at])
		}
	}
	if i.TenantsClaim == "" {
		return grant, named
	}
	if claimed := words(claims[i.TenantsClaim]); !slices.Contains(claimed, AllTenants) {
		grant.tenants = slices.DeleteFunc(claimed, func(tenant string) bool { return !grant.Covers(tenant) })
	}
	return grant, named
}

// words reads a claim that is a list of strings, or one string as scope is.
func words(claim any) []string {
	text, _ := claim.(string)
	words := strings.Fields(text)
	list, _ := claim.([]any)
	for _, item := range list {
		if word, ok := item.(string); ok {
			words = append(words, word)
		}
	}
	return words
}
