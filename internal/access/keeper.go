package access

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"unidose/internal/config"
	"unidose/internal/sleep"
)

// TakesEffect is how long a running replica may take to follow a change to a file.
const TakesEffect = time.Second

const watchInterval = TakesEffect / 2

type digest = [sha256.Size]byte

func digestOf(token string) digest {
	// A conversion would copy the token, once for every request.
	return sha256.Sum256(unsafe.Slice(unsafe.StringData(token), len(token)))
}

func hexDigest(token string) string {
	sum := digestOf(token)
	return hex.EncodeToString(sum[:])
}

// Keeper checks tokens. It is safe for concurrent use.
type Keeper struct {
	dir    string
	tokens atomic.Pointer[tokenSet]
	jwts   *jwtChecker
}

// A tokenSet is one reading of tokens.toml.
type tokenSet struct {
	text   []byte
	grants map[digest]Grant
}

// Load reads the tokens of the deployment in dir, and those of the issuers' keys
// that are in files. Keys at a URL are left to Watch, so that a provider that is
// down cannot keep a replica from starting.
func Load(dir string, issuers ...config.Issuer) (*Keeper, error) {
	jwts, err := newJWTChecker(dir, issuers)
	if err != nil {
		return nil, err
	}
	k := &Keeper{dir: dir, jwts: jwts}
	if err := k.reload(); err != nil {
		return nil, err
	}
	return k, nil
}

// Check returns the grant of a token, given without the "Bearer " before it. It
// allocates nothing for a token that it has accepted before.
func (k *Keeper) Check(bearer string) (Grant, bool) {
	// The look-up's timing can leak only a digest, which leads to no token.
	sum := digestOf(bearer)
	if grant, ok := k.tokens.Load().grants[sum]; ok {
		return grant, true
	}
	return k.jwts.check(bearer, sum, time.Now())
}

// Watch follows changes to the tokens and to the issuers' keys until ctx ends.
// Whatever cannot be read is logged, and the last good reading stays in force.
func (k *Keeper) Watch(ctx context.Context) {
	var watchers sync.WaitGroup
	for _, issuer := range k.jwts.issuers {
		watchers.Go(func() {
			poll(ctx, "the keys of issuer "+issuer.Name, func() error { return issuer.keys.refreshIfDue(ctx) })
		})
	}
	poll(ctx, "the tokens", k.reload)
	watchers.Wait()
}

// poll logs an error once, however long it lasts.
func poll(ctx context.Context, what string, read func() error) {
	var logged string
	for ctx.Err() == nil {
		if err := read(); err == nil {
			logged = ""
		} else if err.Error() != logged && ctx.Err() == nil {
			logged = err.Error()
			slog.Error("cannot read "+what+", so nothing has changed", "error", err)
		}
		sleep.For(ctx, watchInterval)
	}
}

func (k *Keeper) reload() error {
	text, err := os.ReadFile(DigestsFile(k.dir))
	old := k.tokens.Load()
	if err != nil || old != nil && bytes.Equal(text, old.text) {
		return err
	}
	entries, err := parse(text)
	if err != nil {
		return fmt.Errorf("%s: %w", DigestsFile(k.dir), err)
	}
	set := &tokenSet{text: text, grants: map[digest]Grant{}}
	for _, e := range entries {
		sum := e.digest()
		if e.Revoked == nil {
			set.grants[sum] = Grant{Name: e.Name, hospitals: e.Hospitals, roles: e.Roles}
		}
		if old != nil {
			_, known := old.grants[sum]
			logChange(e, known)
		}
	}
	k.tokens.Store(set)
	return nil
}

func logChange(e Entry, known bool) {
	switch {
	case known && e.Revoked != nil:
		slog.Warn("a token was revoked", "token", e.Name, "by", e.Revoked.By)
	case !known && e.Revoked == nil:
		slog.Warn("a token was issued", "token", e.Name, "hospitals", e.Hospitals, "roles", e.Roles, "by", e.Issued.By)
	}
}
