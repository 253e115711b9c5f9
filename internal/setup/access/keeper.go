package access

import (
	"context"
	"crypto/sha256"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
)

// These are the ways that a check can fail.
var (
	ErrUnauthorized = errors.New("the token is not valid")
	// ErrUnsure is not final. The token may be newer than what this replica has applied, or than its copy of an issuer's keys.
	ErrUnsure = errors.New("this replica cannot tell just now whether the token is valid; send it again, to any replica")
)

// Log is a replica's copy of its cell's log.
type Log interface {
	// Tokens returns the tokens so far. It must not wait, and must return the same
	// list until there is a change.
	Tokens() *wire.Tokens
	// Time must not wait.
	Time() CellTime
	// CatchUp reports whether Tokens now has every change made before the call.
	CatchUp() bool
	// Offer tries once to add tokens and revocations to the log.
	Offer(ctx context.Context, news *wire.Tokens) error
}

type digest = [sha256.Size]byte

func digestOf(token string) digest {
	// A conversion would copy the token, once for every request.
	return sha256.Sum256(unsafe.Slice(unsafe.StringData(token), len(token)))
}

// Keeper checks tokens. It is safe for concurrent use.
//
// It goes by the log's tokens merged with those of tokens.toml. The file is how a
// cell gets its first token, and how a replica with no log still knows its operator.
type Keeper struct {
	app  *app.Definition
	dir  string
	log  Log
	jwts *jwtChecker

	file     atomic.Pointer[tokensFile]
	index    atomic.Pointer[index]
	indexing sync.Mutex
	catchUps catchUps
}

// An index finds a token by its digest, among those of one log and one file.
type index struct {
	log     *wire.Tokens
	file    *tokensFile
	holders map[credential]holder
	byName  map[string]*wire.Token
}

// A credential keeps certificates apart from secrets. A certificate is public, so its
// bytes must not pass as a bearer token.
type credential struct {
	digest      digest
	certificate bool
}

type holder struct {
	token *wire.Token
	grant Grant
}

// Load reads the tokens of the deployment in dir, and those of the issuers' keys
// that are in files. Keys at a URL are left to Watch, so that a provider that is
// down cannot keep a replica from starting.
func Load(a *app.Definition, dir string, issuers ...config.Issuer) (*Keeper, error) {
	jwts, err := newJWTChecker(a, dir, issuers)
	if err != nil {
		return nil, err
	}
	k := &Keeper{app: a, dir: dir, jwts: jwts, log: noLog{}}
	if err := k.reload(); err != nil {
		return nil, err
	}
	return k, nil
}

// Follow gives the keeper its replica's log. It must come before any other method.
func (k *Keeper) Follow(log Log) { k.log = log }

// noLog is what a keeper follows until it has a replica.
type noLog struct{}

func (noLog) Tokens() *wire.Tokens                      { return nil }
func (noLog) Time() CellTime                            { return CellTime{NowMS: time.Now().UnixMilli()} }
func (noLog) CatchUp() bool                             { return true }
func (noLog) Offer(context.Context, *wire.Tokens) error { return nil }

// Check returns the grant of a token, given without the "Bearer " before it. For a
// token that it has accepted before it allocates nothing, and never waits. A token that
// is revoked or has expired gets a grant with its name, which allows nothing.
func (k *Keeper) Check(bearer string) (Grant, error) {
	// The look-up's timing can leak only a digest, which leads to no token.
	sum := digestOf(bearer)
	if holder, known := k.current().holders[credential{digest: sum}]; known {
		return k.judge(holder)
	}
	if strings.HasPrefix(bearer, secretPrefix) {
		return k.checkNew(credential{digest: sum})
	}
	return k.jwts.check(bearer, sum, time.Now(), k.log)
}

func (k *Keeper) check(shown credential) (Grant, error) {
	if holder, known := k.current().holders[shown]; known {
		return k.judge(holder)
	}
	return k.checkNew(shown)
}

// checkNew is for what may have been issued a moment ago. A refusal is final, so the
// replica first makes sure that it has missed nothing.
func (k *Keeper) checkNew(shown credential) (Grant, error) {
	caughtUp := k.catchUps.await(k.log)
	if holder, known := k.current().holders[shown]; known {
		return k.judge(holder)
	}
	if !caughtUp {
		return Grant{}, ErrUnsure
	}
	return Grant{}, ErrUnauthorized
}

func (k *Keeper) judge(h holder) (Grant, error) {
	if h.token.Revoked != nil {
		return Grant{Name: h.grant.Name}, ErrUnauthorized
	}
	return k.unlessBarred(h.grant, h.token.Ended)
}

// unlessBarred goes by the cell's time, so that every replica gives the same answer.
func (k *Keeper) unlessBarred(grant Grant, barredAt func(nowMS int64) bool) (Grant, error) {
	switch cell := k.log.Time(); {
	case cell.surely(barredAt):
		return Grant{Name: grant.Name}, ErrUnauthorized
	case cell.perhaps(barredAt):
		return Grant{}, ErrUnsure
	case !cell.known() && barredAt(time.Now().UnixMilli()):
		return Grant{}, ErrUnsure // One machine's clock may be wrong.
	}
	return grant, nil
}

// Ended reports whether the named token is revoked or has expired.
func (k *Keeper) Ended(name string) bool {
	return k.current().byName[name].Ended(k.log.Time().earliestMS())
}

func (k *Keeper) current() *index {
	if x := k.index.Load(); k.isCurrent(x) {
		return x
	}
	k.indexing.Lock()
	defer k.indexing.Unlock()
	if x := k.index.Load(); k.isCurrent(x) {
		return x
	}
	x := &index{k.log.Tokens(), k.file.Load(), map[credential]holder{}, map[string]*wire.Token{}}
	for _, token := range x.log.With(x.file.tokens...).Tokens {
		if x.byName[token.Name] = token; Validate(k.app, token) == nil {
			x.holders[credential{digest(token.Sha256), token.Certificate}] = holder{token, grantOf(k.app, token)}
		}
	}
	k.index.Store(x)
	return x
}

func (k *Keeper) isCurrent(x *index) bool {
	return x != nil && x.log == k.log.Tokens() && x.file == k.file.Load()
}
