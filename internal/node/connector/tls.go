package connector

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// reloadAfter is for how long a system's certificates are used without another look at their files.
const reloadAfter = 100 * time.Millisecond

// loadTLS resumes no session: a server on OpenSSL that
// asks for a certificate may give tickets, and then end each handshake that offers one.
func loadTLS(system *config.System) (*tls.Config, error) {
	settings, err := system.TLS.Load()
	if err != nil {
		return nil, err
	}
	if settings.ServerName == "" {
		settings.ServerName, _, _ = net.SplitHostPort(system.Address) // A bad address fails the dial.
	}
	return settings, nil
}

// tlsFiles gives each socket of a connection the certificates as they are now, since a set of sockets outlives them.
type tlsFiles struct {
	system *config.System
	// accepted are the last settings whose certificate the server has been seen to take.
	accepted atomic.Pointer[tls.Config]

	mu       sync.Mutex
	settings *tls.Config
	loadedAt time.Time
}

// latest keeps the last good copy while a file is missing or half written.
func (f *tlsFiles) latest() (*tls.Config, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.loadedAt) < reloadAfter {
		return f.settings, nil
	}
	if loaded, err := loadTLS(f.system); err == nil {
		f.settings = loaded
	} else if f.settings == nil {
		return nil, err
	}
	f.loadedAt = time.Now()
	return f.settings, nil
}

// lastingTLS returns settings for code that opens its own sockets, or nil for a system without TLS.
func lastingTLS(system *config.System) (*tls.Config, error) {
	if system.TLS == nil {
		return nil, nil
	}
	files := &tlsFiles{system: system}
	first, err := files.latest()
	if err != nil {
		return nil, err
	}
	lasting := first.Clone()
	lasting.GetClientCertificate = func(asked *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		latest, _ := files.latest() // It has had a good copy.
		return certificateFor(asked, latest)
	}
	return lasting, nil
}

// certificateFor shows none that has expired. A proxy may take it, and then answer each call with an error that leaves it in doubt.
func certificateFor(asked *tls.CertificateRequestInfo, settings *tls.Config) (*tls.Certificate, error) {
	if len(settings.Certificates) == 0 || asked.SupportsCertificate(&settings.Certificates[0]) != nil {
		return &tls.Certificate{}, nil
	}
	own := &settings.Certificates[0]
	if time.Now().After(own.Leaf.NotAfter) {
		return nil, errors.New("the certificate of tls.identity has expired")
	}
	return own, nil
}

var errGateShut = errors.New("the socket is no longer wanted")

type gateKey struct{}

type gate func() (context.Context, bool)

// withGate has a dial over TLS call isOpen between connecting and its handshake, and fail unless that returns true.
// That may take long, so the handshake has until this context ends.
func withGate(ctx context.Context, isOpen func() bool) context.Context {
	return context.WithValue(ctx, gateKey{}, gate(func() (context.Context, bool) { return ctx, isOpen() }))
}

// passGate returns the context for the handshake.
func passGate(ctx context.Context) (_ context.Context, passed bool) {
	if pass, has := ctx.Value(gateKey{}).(gate); has {
		return pass()
	}
	return ctx, true
}

func (f *tlsFiles) dial(ctx context.Context) (net.Conn, error) {
	settings, err := f.latest()
	if err != nil {
		return nil, err
	}
	began, wasAsked, own := time.Now(), false, settings.Clone()
	own.GetClientCertificate = func(asked *tls.CertificateRequestInfo) (*tls.Certificate, error) {
		wasAsked = true
		return certificateFor(asked, settings)
	}
	bare, err := dialTCP(ctx, f.system.Address)
	if err != nil {
		return nil, err
	}
	connecting := time.Since(began)
	ctx, passed := passGate(ctx)
	if !passed {
		reset(bare)
		return nil, errGateShut
	}
	began = time.Now()
	secured := newSecuredSocket(bare, own)
	if err = secured.HandshakeContext(ctx); err == nil && wasAsked {
		err = f.awaitVerdict(secured, settings, connecting+time.Since(began)+verdictSlack)
	}
	if err != nil {
		reset(bare)
		return nil, err
	}
	return secured, nil
}

// verdictSlack is for a server to check a certificate, beyond the time that connecting took.
const verdictSlack = 100 * time.Millisecond

// awaitVerdict waits for the server to refuse a certificate, which under TLS 1.3 comes only after the
// handshake. A call that was written meanwhile would be in doubt. One connection waits once for each certificate.
func (f *tlsFiles) awaitVerdict(secured *securedSocket, settings *tls.Config, patience time.Duration) error {
	if secured.ConnectionState().Version < tls.VersionTLS13 || f.wasAccepted(settings) {
		return nil
	}
	_ = secured.SetReadDeadline(time.Now().Add(patience)) // It fails only for a socket that has ended.
	if _, err := secured.ahead.Peek(1); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("the server did not take the client certificate: %w", err)
	}
	f.accepted.Store(settings)
	return secured.SetReadDeadline(time.Time{})
}

func (f *tlsFiles) wasAccepted(settings *tls.Config) bool {
	accepted := f.accepted.Load()
	return accepted != nil && slices.EqualFunc(accepted.Certificates, settings.Certificates, func(a, b tls.Certificate) bool { return a.Leaf.Equal(b.Leaf) })
}

// A securedSocket can be read ahead with no byte lost.
type securedSocket struct {
	*tls.Conn
	ahead *bufio.Reader
}

func newSecuredSocket(bare net.Conn, settings *tls.Config) *securedSocket {
	secured := tls.Client(bare, settings)
	return &securedSocket{secured, bufio.NewReaderSize(secured, 1)}
}

func (s *securedSocket) Read(p []byte) (int, error) { return s.ahead.Read(p) }
