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
)

// ErrNotYet says that nothing is known to be wrong, and that a token is on its way.
var ErrNotYet = errors.New("the provider has yet to answer")

// A token is what one fetch gave. Another may give the same header.
type token struct {
	// header is the value of Authorization.
	header string
	// expiresAt is zero if it is not known.
	expiresAt time.Time
}

func (t *token) hasExpired() bool { return !t.expiresAt.IsZero() && !time.Now().Before(t.expiresAt) }

// tokens keeps one token. From its first use on, it fetches the next once half of that one's
// life is over, so calls wait for the provider only if it has been away for the other half.
type tokens struct {
	fetch func() (*oauth2.Token, error)

	mu     sync.Mutex
	latest *token
	// next begins the next fetch, and fetched is closed as that ends.
	next    *time.Timer
	fetched chan struct{}
	// These are of the last fetch.
	fetchedAt time.Time
	failure   error
	// backoff grows with each fetch in a row that gave no token with any life.
	backoff time.Duration
}

// get returns a token other than the rejected one, which may be nil.
func (t *tokens) get(ctx context.Context, rejected *token) (string, error) {
	header, fetched, err := t.current(rejected)
	if err == nil {
		return header, nil
	}
	t.hurry()
	select {
	case <-fetched:
		header, _, err = t.current(rejected)
	case <-ctx.Done():
	}
	return header, err
}

func (t *tokens) current(rejected *token) (header string, fetched <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.latest == nil, t.latest == rejected, t.latest.hasExpired():
		return "", t.fetched, cmp.Or(t.failure, ErrNotYet)
	}
	return t.latest.header, nil, nil
}

// hurry brings the next fetch forward, unless it is under way.
func (t *tokens) hurry() {
	t.mu.Lock()
	defer t.mu.Unlock()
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

func (t *tokens) renew() {
	given, err := t.fetch()
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.fetched)
	t.fetched, t.fetchedAt, t.failure = make(chan struct{}), time.Now(), err
	t.backoff = min(max(2*t.backoff, fetchGap), maxFetchGap)
	wait := t.backoff
	if err == nil {
		wait = t.keep(given)
	}
	t.next = time.AfterFunc(max(wait, fetchGap), t.renew)
}

// keep returns how soon the token should be renewed.
func (t *tokens) keep(given *oauth2.Token) time.Duration {
	t.latest = &token{header: schemeOf(given) + " " + given.AccessToken}
	switch {
	case !given.Expiry.IsZero():
		life := time.Until(given.Expiry)
		t.latest.expiresAt, t.backoff = t.fetchedAt.Add(life-life/10), 0 // Its last tenth is left for calls that are on their way.
		return life / 2
	// A provider that repeats a token says so in its last second. Another means that it never ends.
	case fmt.Sprint(given.Extra("expires_in")) == "0":
		return t.backoff
	}
	return maxFetchGap
}

// schemeOf takes a type such as "BearerToken" for the scheme that it means.
func schemeOf(given *oauth2.Token) string {
	if strings.HasPrefix(strings.ToLower(given.Type()), "bearer") {
		return "Bearer"
	}
	return given.Type()
}
