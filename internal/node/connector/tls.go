package connector

import (
	"bytes"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// reloadAfter is for how long a system's certificates are used without another look at their files.
const reloadAfter = 100 * time.Millisecond

// loadTLS returns nil for a system without TLS.
func loadTLS(system *config.System) (*tls.Config, error) {
	if system.TLS == nil {
		return nil, nil
	}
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
	loaded, err := loadTLS(f.system)
	switch {
	case err != nil && f.settings == nil:
		return nil, err
	case err != nil:
	case f.settings == nil || !sameCertificates(f.settings, loaded):
		// To resume a session makes a socket cheaper. It would also present the old certificate, so none is carried over.
		f.settings, loaded.ClientSessionCache = loaded, tls.NewLRUClientSessionCache(1)
	}
	f.loadedAt = time.Now()
	return f.settings, nil
}

func sameCertificates(a, b *tls.Config) bool {
	sameChain := func(a, b tls.Certificate) bool { return slices.EqualFunc(a.Certificate, b.Certificate, bytes.Equal) }
	return a.RootCAs.Equal(b.RootCAs) && slices.EqualFunc(a.Certificates, b.Certificates, sameChain)
}
