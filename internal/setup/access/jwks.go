package access

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/reach"
	"larchfield.example/unidose/internal/sys/textfile"
)

const (
	maxJWKSBytes   = 1 << 20
	maxSkipsLogged = 20
	fetchTimeout   = 5 * time.Second
	// Keys at a URL are fetched every maxFetchGap, and as often as minFetchGap while
	// fetches fail or tokens arrive that no known key has signed.
	minFetchGap = 2 * time.Second
	maxFetchGap = time.Minute
	// maxFreshWait covers a fetch that is under way, and the next.
	maxFreshWait = 2*fetchTimeout + watchInterval
)

// A keySet is one reading of an issuer's JWKS.
type keySet struct {
	text []byte
	keys []jose.JSONWebKey
}

func parseKeySet(issuer string, text []byte) (*keySet, error) {
	var listed struct{ Keys []json.RawMessage }
	if json.Unmarshal(text, &listed) != nil || listed.Keys == nil {
		return nil, errors.New(`a JWKS must be a JSON object with a list of "keys"`)
	}
	set := &keySet{text: text}
	for i, raw := range listed.Keys {
		// RFC 7517 has us pass over the kinds of key that we don't know.
		if key, err := parseKey(raw); err == nil {
			set.keys = append(set.keys, key)
		} else if skipped := i - len(set.keys); skipped < maxSkipsLogged {
			slog.Warn("an issuer's key is skipped, so the tokens that it signs are refused", "issuer", issuer, "place", i+1, "kid", key.KeyID, "error", err)
		}
	}
	return set, nil
}

// parseKey leaves out the members that verify nothing, such as certificates, so that a flaw in one costs no key.
// With an error it still gives the key's id.
func parseKey(raw []byte) (key jose.JSONWebKey, err error) {
	needed := map[string]string{}
	for _, name := range []string{"kty", "crv", "n", "e", "x", "y", "kid", "alg", "use"} {
		if value := gjson.GetBytes(raw, name); value.Type == gjson.String || name == "kid" {
			needed[name] = value.String()
		}
	}
	text, _ := json.Marshal(needed) // It holds only text.
	err = key.UnmarshalJSON(text)
	switch key.KeyID = needed["kid"]; {
	case gjson.GetBytes(raw, "d").Exists(), needed["kty"] == "oct":
		return key, errors.New("it is a secret, which anyone who reads the list could sign with")
	case key.Use == "enc":
		return key, errors.New("it is for encryption")
	}
	return key, err
}

// claims returns the token's claims if one of the keys signed it.
func (s *keySet) claims(token *jwt.JSONWebToken) (claims map[string]any, signed bool) {
	header := token.Headers[0]
	for _, key := range s.keys {
		fits := (header.KeyID == "" || header.KeyID == key.KeyID) && (key.Algorithm == "" || key.Algorithm == header.Algorithm)
		if fits && token.Claims(key.Key, &claims) == nil {
			return claims, true
		}
	}
	return nil, false
}

// names reports whether the token says that one of these keys signed it.
func (s *keySet) names(token *jwt.JSONWebToken) bool {
	id := token.Headers[0].KeyID
	return id != "" && slices.ContainsFunc(s.keys, func(key jose.JSONWebKey) bool { return key.KeyID == id })
}

// A reading is one attempt to read an issuer's keys. err is set before ended is closed.
type reading struct {
	ended chan struct{}
	err   error
}

// A keySource keeps an issuer's keys current. Only a token with an unknown key ever waits for it.
type keySource struct {
	current atomic.Pointer[keySet]
	// missed is set by a token that none of the keys signed.
	missed atomic.Bool
	// next is the first reading that has not begun, and waiting counts the requests in awaitFresh.
	next    atomic.Pointer[reading]
	waiting atomic.Int32

	// The rest belongs to the one goroutine that refreshes.
	issuer   string
	read     func(context.Context) ([]byte, error)
	remote   bool
	lastRead time.Time
	lastErr  error
}

func newKeySource(dir string, issuer config.Issuer) (*keySource, error) {
	s := &keySource{issuer: issuer.Name, remote: issuer.JWKSURL != ""}
	s.current.Store(&keySet{})
	s.next.Store(&reading{ended: make(chan struct{})})
	if !s.remote {
		s.read = func(context.Context) ([]byte, error) { return textfile.Read(within(dir, issuer.JWKSFile)) }
		return s, s.refresh(context.Background())
	}
	trust := &tls.Config{}
	if issuer.CAFile != "" {
		text, err := textfile.Read(within(dir, issuer.CAFile))
		if err != nil {
			return nil, err
		}
		if trust.RootCAs = x509.NewCertPool(); !trust.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("%s holds no certificate", issuer.CAFile)
		}
	}
	client := &http.Client{
		Timeout:   fetchTimeout,
		Transport: &http.Transport{DialContext: reach.Dial, TLSClientConfig: trust, Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true},
		// A redirect could lead away from HTTPS.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	s.read = func(ctx context.Context) ([]byte, error) { return fetch(ctx, client, issuer.JWKSURL) }
	return s, nil
}

// awaitFresh reports whether the keys have been read since it was called, and waits a while for that. Any stranger
// can show a token with an unknown key, so only a few may wait.
func (s *keySource) awaitFresh() bool {
	defer s.waiting.Add(-1)
	next := s.next.Load()
	if s.missed.Store(true); s.waiting.Add(1) > maxCatchingUp {
		return false
	}
	select {
	case <-next.ended:
		return next.err == nil
	case <-time.After(maxFreshWait):
		return false
	}
}

func (s *keySource) refreshIfDue(ctx context.Context) error {
	age := time.Since(s.lastRead)
	if !s.remote || age >= maxFetchGap || age >= minFetchGap && (s.missed.Swap(false) || s.lastErr != nil) {
		this := s.next.Swap(&reading{ended: make(chan struct{})})
		s.lastRead, this.err = time.Now(), s.refresh(ctx)
		s.lastErr = this.err
		close(this.ended)
	}
	return s.lastErr
}

func (s *keySource) refresh(ctx context.Context) error {
	text, err := s.read(ctx)
	if err != nil || len(text) > 0 && bytes.Equal(text, s.current.Load().text) {
		return err
	}
	set, err := parseKeySet(s.issuer, text)
	if err == nil {
		s.current.Store(set)
	}
	return err
}

func fetch(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxJWKSBytes))
}

func within(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}
