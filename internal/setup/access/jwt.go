package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	maxJWTBytes = 16 << 10
	// maxSubjectBytes is OpenID Connect's limit. Every task holds its sender's name, on every replica.
	maxSubjectBytes = 255
	// leeway allows for an issuer whose clock differs from ours.
	leeway = 30 * time.Second
	// defaultMaxLife is short because no JWT can be revoked.
	defaultMaxLife = 24 * time.Hour
)

// algorithms has no HMAC, with which a public key would serve as the secret.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// A jwtChecker verifies a JWT's signature once, and then remembers it.
type jwtChecker struct {
	issuers map[string]*issuer // by their iss
	known   *jwtCache
}

type issuer struct {
	config.Issuer
	roles []Role // one for each name in Roles
	keys  *keySource
	// tenantsClaim is TenantsClaim, or else the application's word for its tenants.
	tenantsClaim string
}

// A knownJWT holds until it expires, or until its issuer's keys change.
type knownJWT struct {
	grant   Grant
	refusal error
	expires time.Time
	issuer  *issuer
	keys    *keySet
}

func newJWTChecker(a *app.Definition, dir string, issuers []config.Issuer) (_ *jwtChecker, err error) {
	c := &jwtChecker{issuers: map[string]*issuer{}, known: newJWTCache()}
	for _, settings := range issuers {
		if c.issuers[settings.Issuer], err = newIssuer(a, dir, settings); err != nil {
			return nil, fmt.Errorf("issuer %s: %w", settings.Name, err)
		}
	}
	return c, nil
}

// CheckIssuers reports each that a replica would refuse.
func CheckIssuers(a *app.Definition, dir string, issuers []config.Issuer) (faults error) {
	for _, issuer := range issuers {
		_, err := newJWTChecker(a, dir, []config.Issuer{issuer})
		faults = errors.Join(faults, err)
	}
	return faults
}

func newIssuer(a *app.Definition, dir string, settings config.Issuer) (i *issuer, err error) {
	i = &issuer{Issuer: settings, tenantsClaim: settings.TenantsClaim}
	if i.tenantsClaim == "" || i.tenantsClaim == config.OptionalClaim {
		i.tenantsClaim = a.Say("{tenant}s")
	}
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
		if known, err = c.verify(token, now, log); err != nil {
			return Grant{}, err
		}
		c.known.remember(sum, known)
	}
	// This machine's clock may be behind. The cell's time alone could be ahead, and refuse every short-lived token.
	switch cell, expiresMS := log.Time(), known.expires.UnixMilli(); {
	case cell.earliestMS() > expiresMS:
		return Grant{}, ErrUnauthorized
	case cell.unsteppedMS() > expiresMS:
		return Grant{}, ErrUnsure
	}
	return known.grant, known.refusal
}

// verify returns an error where there is nothing to remember.
func (c *jwtChecker) verify(token string, now time.Time, log Log) (*knownJWT, error) {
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
		invalidAt := func(ms int64) bool {
			return standard.ValidateWithLeeway(jwt.Expected{Time: time.UnixMilli(ms)}, leeway/2) != nil
		}
		if !log.Time().surely(invalidAt) {
			return nil, ErrUnsure
		}
		return nil, ErrUnauthorized
	}
	if issuer.livesTooLong(standard, now) {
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
	grant.lease = &lease{standard.Expiry.Time().Add(leeway), log}
	return &knownJWT{grant: grant, expires: grant.lease.ends, issuer: issuer, keys: keys}, nil
}

// livesTooLong counts from the token's own date, so that no clock of ours decides. Only one with no date goes by now.
func (i *issuer) livesTooLong(claims jwt.Claims, now time.Time) bool {
	if issued := cmp.Or(claims.IssuedAt, claims.NotBefore); issued != nil {
		now = issued.Time()
	}
	return claims.Expiry.Time().Sub(now) > cmp.Or(i.MaxLife.Duration, defaultMaxLife)+leeway
}

// grant gives what the claims ask for, as far as the issuer may give it. A token
// that names nobody in print gets nothing, since its acts could not be recorded.
func (i *issuer) grant(claims map[string]any) (grant Grant, named bool) {
	subject, _ := claims[cmp.Or(i.NameClaim, "sub")].(string)
	named = subject != "" && len(subject) <= maxSubjectBytes && !unprintable(subject)
	grant = Grant{Name: i.Name + ":" + subject, tenants: i.Tenants}
	roles := namesIn(claims, cmp.Or(i.RolesClaim, "roles"))
	for at, name := range i.Roles {
		if slices.Contains(roles, name) {
			grant.roles = append(grant.roles, i.roles[at])
		}
	}
	if _, isClaimed := claims[i.tenantsClaim]; !isClaimed && !i.DemandsTenantsClaim() {
		return grant, named
	}
	if claimed := namesIn(claims, i.tenantsClaim); !slices.Contains(claimed, AllTenants) {
		var covered []string
		for _, tenant := range claimed {
			if grant.Covers(tenant) {
				covered = append(covered, strings.Clone(tenant)) // The grant must not keep the whole claim.
			}
		}
		grant.tenants = covered
	}
	return grant, named
}

// namesIn reads a claim that is a list of names, or one name. Only a scope is defined as names with
// spaces between them (RFC 8693), and some providers call it scp.
func namesIn(claims map[string]any, claim string) (names []string) {
	switch value := claims[claim].(type) {
	case string:
		if claim == "scope" || claim == "scp" {
			return strings.FieldsFunc(value, func(r rune) bool { return r == ' ' })
		}
		return []string{value}
	case []any:
		for _, item := range value {
			if name, isText := item.(string); isText {
				names = append(names, name)
			}
		}
	}
	return names
}

// A lease is the time for which a JWT is good, its leeway included.
type lease struct {
	ends time.Time
	log  Log
}

// ended is true from when check gives the JWT ErrUnauthorized.
func (l *lease) ended() bool {
	earliestMS := l.log.Time().earliestMS()
	if earliestMS > l.ends.UnixMilli() {
		return true
	}
	return time.Now().After(l.ends) && earliestMS > l.ends.Add(-leeway/2).UnixMilli()
}
