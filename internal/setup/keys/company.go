package keys

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

// nodeProtocol is offered in a handshake, and never chosen. It asks a door for the node's own
// certificate, as all do that check who a node is and whether its key has been revoked.
const nodeProtocol = "once-node"

// askingForTheNode is what such a client offers. A door refuses one that offers nothing it speaks.
func askingForTheNode() []string { return []string{nodeProtocol, "http/1.1"} }

// lookInterval is how often a company's files are read. A change is taken at the second look.
const lookInterval = 250 * time.Millisecond

// Company is the certificate from the company's own authority, which clients are served in place of the node's.
type Company struct {
	// files returns the paths of the chain and the key, which are empty while there is none.
	files   func() (cert, key string)
	inUse   atomic.Pointer[pair]
	refused atomic.Bool

	// seen is what the last look found, and logged whether a refusal of that is in the log. Only Watch uses them.
	seen   pairText
	logged bool
}

// LoadCompany reads a chain and its key, both in PEM.
func LoadCompany(files func() (cert, key string)) (*Company, error) {
	c := &Company{files: files}
	text, err := readPair(files())
	if c.seen = text; err == nil {
		err = c.take(text)
	}
	if err != nil {
		return nil, fmt.Errorf("doors.tls: %w", err)
	}
	return c, nil
}

func (c *Company) take(text pairText) (err error) {
	var fresh *pair
	if text.certFile != "" {
		if fresh, err = text.parse(); err != nil {
			return err
		}
		if err := fresh.mayReplace(c.inUse.Load()); err != nil {
			return err
		}
	}
	c.inUse.Store(fresh)
	return nil
}

// Watch follows the files until ctx ends. Handshakes never wait for them.
func (c *Company) Watch(ctx context.Context) {
	var announced *pair
	for ; ctx.Err() == nil; sleep.For(ctx, lookInterval) {
		c.look()
		switch p := c.inUse.Load(); {
		case p == announced:
		case p == nil:
			slog.Info("serving clients the node's own certificate")
		default:
			slog.Info("serving clients the certificate of doors.tls", "names", p.Leaf.DNSNames, "addresses", p.Leaf.IPAddresses, "expires", p.expires)
		}
		announced = c.inUse.Load()
	}
}

// look goes by the files' contents, so it does not matter how they are replaced. It waits until they
// are the same twice, since a chain that is still being written can look whole. A pair that was
// refused is judged again each time, because it may only have come before its first day.
func (c *Company) look() {
	text, err := readPair(c.files())
	if text != c.seen {
		c.seen, c.logged = text, false
		return
	}
	if p := c.inUse.Load(); err == nil && (p == nil || p.text != text) {
		err = c.take(text)
	}
	if c.refused.Store(err != nil); err != nil && !c.logged {
		c.logged = true
		slog.Error("cannot use the certificate of doors.tls, and will keep the earlier one", "error", err)
	}
}

// Expiry returns when the certificate expires, if one is in use.
func (c *Company) Expiry() (expires time.Time, inUse bool) {
	if p := c.inUse.Load(); p != nil {
		return p.expires, true
	}
	return time.Time{}, false
}

// Refused reports whether the files now hold a pair that can't be used.
func (c *Company) Refused() bool { return c.refused.Load() }

// Serving is Identity.Serving with the company's certificate, for every client but the deployment's own.
func (c *Company) Serving(id *Identity) *tls.Config {
	config := id.Serving()
	asTheNode := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := asTheNode(hello)
		if p := c.inUse.Load(); err == nil && p != nil && !slices.Contains(hello.SupportedProtos, nodeProtocol) {
			config.Certificates = []tls.Certificate{p.Certificate}
		}
		return config, err
	}
	return config
}
