package credentials

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
	"larchfield.example/unidose/internal/sys/reach"
)

const fetchTimeout = 10 * time.Second

// A provider is asked for one token at a time.
type provider struct {
	*mapping.OAuth2
	secret secret
	// grant remembers whether the secret goes in a header or in the body, which takes a refused login to find out.
	grant *clientcredentials.Config
}

func (p *provider) fetch() (*oauth2.Token, error) {
	secret, err := p.secret.read()
	if err != nil {
		return nil, err
	}
	trust, err := (&config.TLS{CA: p.CA}).Load()
	if err != nil {
		return nil, err
	}
	client := &http.Client{
		Transport: &http.Transport{DialContext: reach.Dial, TLSClientConfig: trust, DisableKeepAlives: true}, Timeout: fetchTimeout,
		// A redirect could take the secret elsewhere.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if p.grant == nil || p.grant.ClientSecret != secret {
		p.grant = &clientcredentials.Config{ClientID: p.ClientID, ClientSecret: secret, TokenURL: p.TokenURL, Scopes: p.Scopes, EndpointParams: p.Params}
	}
	token, err := p.grant.Token(context.WithValue(context.Background(), oauth2.HTTPClient, client))
	if refusal, refused := errors.AsType[*oauth2.RetrieveError](err); refused { // Its text has the body, which may repeat the secret.
		p.grant = nil
		return nil, fmt.Errorf("the provider refused, with the status %d", refusal.Response.StatusCode)
	}
	if err == nil && !httpguts.ValidHeaderFieldValue(token.Type()+token.AccessToken) {
		return nil, errors.New("the provider gave one that a header can't hold")
	}
	return token, err
}
