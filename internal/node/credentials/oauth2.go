package credentials

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
)

const (
	fetchTimeout = 10 * time.Second
	// fetchGap spares a provider that fails, or whose tokens are all rejected.
	fetchGap = time.Second
)

// tokens keeps one token. It fetches the next in the background once half of that one's life is
// over, so calls wait for the provider only if it has been away for the other half.
type tokens struct {
	*mapping.OAuth2
	secret secret

	mu sync.Mutex
	// header is the value of Authorization, or empty. Both times are zero for a token that does not expire.
	header             string
	renewAt, expiresAt time.Time
	// fetching is nil unless a fetch is under way, and is closed as that ends.
	fetching  chan struct{}
	fetchedAt time.Time
	failure   error
}

func (t *tokens) get(ctx context.Context) (string, error) {
	for {
		header, fetching, err := t.current()
		if err == nil || fetching == nil {
			return header, err
		}
		select {
		case <-fetching:
		case <-ctx.Done():
			return "", errors.New("the provider has yet to answer")
		}
	}
}

func (t *tokens) current() (header string, fetching <-chan struct{}, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if hasCome(t.expiresAt) {
		t.header = ""
	}
	wanted := t.header == "" || hasCome(t.renewAt)
	if wanted && t.fetching == nil && time.Since(t.fetchedAt) >= fetchGap {
		t.fetching = make(chan struct{})
		go t.renew()
	}
	switch {
	case t.header != "":
		return t.header, nil, nil
	case t.failure != nil:
		return "", t.fetching, t.failure
	}
	return "", t.fetching, errors.New("the latest was rejected or expired at once")
}

func hasCome(moment time.Time) bool { return !moment.IsZero() && time.Now().After(moment) }

func (t *tokens) rejected(header string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.header == header {
		t.header = ""
	}
}

func (t *tokens) renew() {
	token, err := t.fetch()
	t.mu.Lock()
	defer t.mu.Unlock()
	close(t.fetching)
	if t.fetching, t.fetchedAt, t.failure = nil, time.Now(), err; err != nil {
		return
	}
	t.header, t.renewAt, t.expiresAt = token.Type()+" "+token.AccessToken, time.Time{}, time.Time{}
	if !token.Expiry.IsZero() {
		life := time.Until(token.Expiry)
		// Its last tenth is left for calls that are on their way.
		t.renewAt, t.expiresAt = t.fetchedAt.Add(life/2), t.fetchedAt.Add(life-life/10)
	}
}

func (t *tokens) fetch() (*oauth2.Token, error) {
	secret, err := t.secret.read()
	if err != nil {
		return nil, err
	}
	trust, err := (&config.TLS{CA: t.CA}).Load()
	if err != nil {
		return nil, err
	}
	client := &http.Client{
		Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: fetchTimeout,
		// A redirect could take the secret elsewhere.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	grant := clientcredentials.Config{ClientID: t.ClientID, ClientSecret: secret, TokenURL: t.TokenURL, Scopes: t.Scopes, EndpointParams: t.Params}
	token, err := grant.Token(context.WithValue(context.Background(), oauth2.HTTPClient, client))
	if refusal, refused := errors.AsType[*oauth2.RetrieveError](err); refused { // Its text has the body, which may repeat the secret.
		return nil, fmt.Errorf("the provider refused, with the status %d", refusal.Response.StatusCode)
	}
	if err == nil && !httpguts.ValidHeaderFieldValue(token.Type()+token.AccessToken) {
		return nil, errors.New("the provider gave one that a header can't hold")
	}
	return token, err
}
