// Package keys makes and loads a deployment's certificates. Whoever can talk to
// a shim can open a drawer, so every internal connection is mutual TLS and a
// node is known only by the name in its certificate.
//
// Under DIR/keys, ca.pem is the authority's certificate, which everyone needs;
// ca.key is its key, which only issuing and revoking need; nodes/NAME.pem holds one
// node's certificate and key; and revoked.json says which keys are no longer good.
// While the authority is being rotated, ca.pem and ca.key each hold two.
package keys

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// CAFile returns the path of the PEM certificate that clients must trust.
func CAFile(dir string) string { return filepath.Join(dir, "keys", "ca.pem") }

// CAKeyFile returns the path of the authority's key.
func CAKeyFile(dir string) string { return filepath.Join(dir, "keys", "ca.key") }

// NodeFile returns the path of the named node's certificate and key.
func NodeFile(dir, name string) string { return filepath.Join(dir, "keys", "nodes", name+".pem") }

// RenewedFile returns the path of a second NodeFile, which need not exist. The node uses the later of those that are good.
// So two parties can each renew its key, and neither takes back what the other has done.
func RenewedFile(dir, name string) string { return NodeFile(dir, name+".renewed") }

// RevokedFile returns the path of the deployment's revocations. It need not exist.
func RevokedFile(dir string) string { return filepath.Join(dir, "keys", "revoked.json") }

// Identity is one node's certificate, and its knowledge of whom to trust. It follows
// its files, so new connections use a new certificate with no restart. Each method
// that returns a configuration returns a fresh one, which the caller may change
// before its first use.
type Identity struct {
	dir, name string

	// changing is held to replace the view, and never while the disk is read.
	changing sync.Mutex
	view     atomic.Pointer[View]

	reading sync.Mutex
	readAt  time.Time
	// problem is why the last reading failed, if it did.
	problem string
}

// Load reads the identity of the named node of the deployment in dir.
func Load(dir, name string) (*Identity, error) {
	view, err := readView(dir, name, nil)
	if err != nil {
		return nil, err
	}
	id := &Identity{dir: dir, name: name, readAt: time.Now()}
	id.view.Store(view)
	return id, nil
}

// Accepting configures an internal port: it accepts only nodes of this
// deployment. PeerName tells which one connected.
func (id *Identity) Accepting() *tls.Config {
	return id.listening(&tls.Config{
		MinVersion: tls.VersionTLS13,
		ClientAuth: tls.RequireAndVerifyClientCert,
		// No dialer resumes a session, so tickets would only be unread bytes.
		SessionTicketsDisabled: true,
		VerifyConnection:       func(state tls.ConnectionState) error { return id.View().Check(state) },
	})
}

// listening gives each handshake the credentials of that moment.
func (id *Identity) listening(base *tls.Config) *tls.Config {
	base.Certificates = id.current().certificates
	base.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config, current := base.Clone(), id.current()
		config.Certificates, config.ClientCAs = current.certificates, current.roots.pool()
		return config, nil
	}
	return base
}

// Dialing configures one connection to the internal port of the named node, and
// to no other, at whatever address.
func (id *Identity) Dialing(peerName string) *tls.Config {
	current := id.current()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: current.certificates,
		RootCAs:      current.roots.pool(),
		ServerName:   peerName,
		// ServerName alone would also accept a replica whose host is called
		// peerName.
		VerifyConnection: func(state tls.ConnectionState) error {
			if got := PeerName(state); got != peerName {
				return fmt.Errorf("dialed %s but reached %s", peerName, got)
			}
			return id.View().Check(state)
		},
	}
}

// DialingDoor is Dialing for the named node's client API.
func (id *Identity) DialingDoor(peerName string) *tls.Config {
	config := id.Dialing(peerName)
	config.NextProtos = askingForTheNode()
	return config
}

// Serving configures the client API, for HTTP/2 and HTTP/1.1. Clients bring a
// token rather than a certificate.
func (id *Identity) Serving() *tls.Config {
	return id.listening(&tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}})
}

// PeerName returns the name of the node at the other end of a connection, or ""
// if it has not proved one.
func PeerName(state tls.ConnectionState) string {
	if len(state.VerifiedChains) == 0 {
		return ""
	}
	return state.VerifiedChains[0][0].Subject.CommonName
}

// Trusting configures a client of the API of the deployment in dir. It refuses a
// key that dir has as revoked, or that one of the further revocations ends.
func Trusting(dir string, further ...*wire.Revocation) (*tls.Config, error) {
	trust, err := readTrust(dir, nil)
	if err == nil {
		trust, _, err = trust.with(further)
	}
	if err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: trust.roots.pool(), NextProtos: askingForTheNode(), VerifyConnection: trust.Check}, nil
}
