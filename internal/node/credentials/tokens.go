package credentials

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
)

const (
	// fetchGap spares a provider that fails, or whose tokens are all rejected.
	fetchGap = time.Second
	// maxFetchGap ends the doubling of the gap while no call waits. It is also how often a token of unknown life is renewed.
	maxFetchGap = time.Minute
	// barTime is long enough for a fetch to fail, and for a standby that can get a token to take over.
	barTime = 3 * fetchGap
	// A lull begins drainTime before its fetch, so that the calls which are on their way arrive. It ends with that, or after maxLull.
	drainTime, maxLull = 50 * time.Millisecond, 500 * time.Millisecond
)

// ErrNotYet says that nothing is known to be wrong, and that a token is on its way.
var ErrNotYet = errors.New("the provider has yet to answer")

// A token is what one fetch gave. Another may give the same header.
type token struct {
	// header is the value of Authorization.
	header  string
	givenAt time.Time
	// expiresAt is zero if it is not known.
	expiresAt time.Time
	// lifeIsUnstated says that the provider gave no expires_in.
	lifeIsUnstated bool
}

func (t *token) hasExpired() bool { return !t.expiresAt.IsZero() && !time.Now().Before(t.expiresAt) }

// A rejection is a token's first 401 at one instance.
type rejection struct {
	token *token
	at    time.Time
}

func (r *rejection) isOf(t *token) bool { return r != nil && r.token == t }

// tokens keeps one token. From its first use on, it fetches the next once half of that one's
// life is over, so calls wait for the provider only if it has been away for the other half.
type tokens struct {
	fetch func() (*oauth2.Token, error)

	mu     sync.Mutex
	latest *token
	// needed, unless nil, says whether to renew a token that nobody has asked for. hurried says that somebody has.
	needed  func() bool
	hurried bool
	// next begins the next fetch, and fetched is closed as that ends.
	next    *time.Timer
	fetched chan struct{}
	// lullEndsAt is zero unless calls are to wait for that fetch, though they have a token.
	lullEndsAt time.Time
	// These are of the last fetch.
	fetchedAt time.Time
	failure   error
	// hadLife says that the provider gave the latest token some time to live.
	hadLife bool
	// backoff grows with each fetch in a row that gave no token with any life.
	backoff time.Duration
}

// get returns a token that is not barred by the rejection, which may be nil.
func (t *tokens) get(ctx context.Context, rejected *rejection) (string, error) {
	t.awaitLull(ctx)
	header, fetched, err := t.current(rejected)
	for tries := 0; err != nil && tries < 2; tries++ { // The first may give a token in its last second.
		t.hurry()
		select {
		case <-fetched:
		case <-ctx.Done():
			return "", err
		}
		if header, fetched, err = t.current(rejected); !errors.Is(err, ErrNotYet) {
			break
		}
	}
	return header, err
}

func (t *tokens) current(rejected *rejection) (header string, fetched <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.latest == nil, t.isBarredBy(rejected), t.latest.hasExpired():
		return "", t.fetched, cmp.Or(t.failure, ErrNotYet)
	}
	return t.latest.header, nil, nil
}

// isBarredBy reports whether to wait for the latest token's successor. The 401 may have been about
// one facility alone, so the token is better than none if the provider is away.
func (t *tokens) isBarredBy(rejected *rejection) bool {
	return rejected.isOf(t.latest) && (t.failure == nil || time.Since(rejected.at) < barTime)
}

// hurry brings the next fetch forward, unless it is under way.
func (t *tokens) hurry() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hurried = true
	if t.next == nil || t.next.Stop() {
		t.next = time.AfterFunc(fetchGap-time.Since(t.fetchedAt), t.renew)
	}
}

// withHeader returns nil unless the latest token has that header.
func (t *tokens) withHeader(header string) *token {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil || t.latest.header != header {
		return nil
	}
	return t.latest
}

// renewIfNeeded holds a standby back, since a provider may end a client's token when it gives another.
func (t *tokens) renewIfNeeded() {
	t.mu.Lock()
	needed := t.needed
	t.mu.Unlock()
	if needed == nil || needed() || !t.putOff() {
		if t.beginLull() {
			time.Sleep(drainTime)
		}
		t.renew()
	}
}

// beginLull holds calls back while a token of unstated life is replaced. That is done each minute, and the
// provider may end the token as it gives the next. One that is away is not waited for.
func (t *tokens) beginLull() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.latest == nil || !t.latest.lifeIsUnstated || t.failure != nil {
		return false
	}
	t.lullEndsAt = time.Now().Add(maxLull)
	return true
}

// awaitLull leaves a call half of its time, since the old token may well be good.
func (t *tokens) awaitLull(ctx context.Context) {
	t.mu.Lock()
	wait, fetched := time.Until(t.lullEndsAt), t.fetched
	t.mu.Unlock()
	if deadline, has := ctx.Deadline(); has {
		wait = min(wait, time.Until(deadline)/2)
	}
	if wait <= 0 {
		return
	}
	select {
	case <-fetched:
	case <-time.After(wait):
	case <-ctx.Done():
	}
}

// putOff reports false if somebody has asked for the fetch meanwhile.
func (t *tokens) putOff() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.hurried {
		return false
	}
	if t.latest != nil && t.latest.expiresAt.IsZero() { // It may be long dead by the time it is needed.
		t.latest = nil
	}
	t.next = time.AfterFunc(fetchGap, t.renewIfNeeded)
	return true
}

func (t *tokens) renew() {
	given, err := t.fetch()
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.fetched)
	t.fetched, t.fetchedAt, t.failure, t.hurried = make(chan struct{}), time.Now(), err, false
	t.lullEndsAt = time.Time{}
	t.backoff = min(max(2*t.backoff, fetchGap), maxFetchGap)
	wait := t.backoff
	if err == nil {
		wait = t.keep(given)
	}
	t.next = time.AfterFunc(max(wait, fetchGap), t.renewIfNeeded)
}

// keep returns how soon the token should be renewed.
func (t *tokens) keep(given *oauth2.Token) time.Duration {
	t.latest = &token{header: schemeOf(given) + " " + given.AccessToken, givenAt: t.fetchedAt}
	lastHadLife := t.hadLife
	t.hadLife = !given.Expiry.IsZero()
	switch {
	case t.hadLife:
		life := time.Until(given.Expiry)
		t.latest.expiresAt, t.backoff = t.fetchedAt.Add(life-life/10), 0 // Its last tenth is left for calls that are on their way.
		return life / 2
	// A provider that repeats a token says so in its last second. One that says so every time means that it never ends.
	case fmt.Sprint(given.Extra("expires_in")) == "0":
		if lastHadLife {
			t.latest.expiresAt = t.fetchedAt
		}
		return t.backoff
	}
	t.latest.lifeIsUnstated = true
	return maxFetchGap
}

// schemeOf takes a type such as "BearerToken" for the scheme that it means.
func schemeOf(given *oauth2.Token) string {
	if strings.HasPrefix(strings.ToLower(given.Type()), "bearer") {
		return "Bearer"
	}
	return given.Type()
}
