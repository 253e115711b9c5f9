// Package credentials adds a mapping's secrets to requests. Only a process that calls the
// system uses it. No error has a secret in it, so each may be logged.
package credentials

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"larchfield.example/unidose/internal/setup/mapping"
	"larchfield.example/unidose/internal/sys/textfile"
)

// rereadAfter is for how long a secret is used without another look at its file.
const rereadAfter = 100 * time.Millisecond

// Credentials are those of one instance. They are safe for concurrent use.
type Credentials struct {
	headers map[string]*secret
	// tokens is nil without OAuth 2.
	tokens *tokens
	// rejected is of the last token that got 401 from this instance. The others go on with that until its successor comes.
	rejected atomic.Pointer[rejection]
	// minAge is the Duration for which a 401 is not blamed on a new token. It grows while the instance rejects one after another.
	minAge atomic.Int64
}

// New reads nothing yet.
func New(m *mapping.Mapping) *Credentials {
	c := &Credentials{headers: map[string]*secret{}}
	for name, file := range m.SecretHeaders {
		c.headers[name] = &secret{file: file}
	}
	if m.OAuth2 != nil {
		from := &provider{OAuth2: m.OAuth2, secret: secret{file: m.OAuth2.SecretFile}}
		c.tokens = &tokens{fetch: from.fetch, fetched: make(chan struct{})}
	}
	return c
}

// Share returns those of another instance, which has the same secrets and token.
func (c *Credentials) Share() *Credentials { return &Credentials{headers: c.headers, tokens: c.tokens} }

// RenewWhile has the shared token renewed ahead of need only while needed says so.
func (c *Credentials) RenewWhile(needed func() bool) {
	if c.tokens == nil {
		return
	}
	c.tokens.mu.Lock()
	defer c.tokens.mu.Unlock()
	c.tokens.needed = needed
}

// Add may wait for a token until ctx ends.
func (c *Credentials) Add(ctx context.Context, to http.Header) error {
	for name, secret := range c.headers {
		value, err := secret.read()
		if err != nil {
			return fmt.Errorf("the header %s: %w", name, err)
		}
		to.Set(name, value)
	}
	if c.tokens == nil {
		return nil
	}
	value, err := c.tokens.get(ctx, c.rejected.Load())
	if err != nil {
		return fmt.Errorf("no OAuth 2 token: %w", err)
	}
	to.Set("Authorization", value)
	return nil
}

// Rejected takes the headers of a request that got 401. Its token may have been revoked before its time.
func (c *Credentials) Rejected(sent http.Header) {
	if c.tokens == nil {
		return
	}
	rejected, minAge := c.tokens.withHeader(sent.Get("Authorization")), time.Duration(c.minAge.Load())
	if rejected == nil || time.Since(rejected.givenAt) < minAge {
		return
	}
	if last := c.rejected.Load(); !last.isOf(rejected) && c.rejected.CompareAndSwap(last, &rejection{rejected, time.Now()}) {
		c.minAge.Store(int64(min(2*max(minAge, fetchGap), maxFetchGap)))
		c.tokens.hurry()
	}
}

// Accepted says that a request has succeeded, so the next 401 may well be its token's fault.
func (c *Credentials) Accepted() { c.minAge.Store(0) }

type secret struct {
	file string

	mu     sync.Mutex
	value  string
	readAt time.Time
}

func (s *secret) read() (string, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readAt) < rereadAfter {
		return s.value, nil
	}
	text, err := textfile.Read(s.file)
	if err != nil {
		return "", err
	}
	value := strings.TrimSpace(string(text))
	if value == "" || !httpguts.ValidHeaderFieldValue(value) {
		return "", fmt.Errorf("%s must have one line of text", s.file)
	}
	s.value, s.readAt = value, time.Now()
	return value, nil
}
