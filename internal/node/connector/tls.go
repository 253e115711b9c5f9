package connector

import (
	"crypto/tls"
	"net"
	"sync"
	"time"

	"larchfield.example/unidose/internal/setup/config"
)

// reloadAfter is for how long a system's certificates are used without another look at their files.
const reloadAfter = 100 * time.Millisecond

// loadTLS returns nil for a system without TLS. No session is resumed: a server on OpenSSL that
// asks for a certificate may give tickets, and then end each handshake that offers one.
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
	if loaded, err := loadTLS(f.system); err == nil {
		f.settings = loaded
	} else if f.settings == nil {
		return nil, err
	}
	f.loadedAt = time.Now()
	return f.settings, nil
}
