package keys

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"time"
)

// rereadInterval keeps a storm of handshakes off the disk.
const rereadInterval = time.Second

// credentials are one reading of a node's files.
type credentials struct {
	certificates []tls.Certificate // just one
	roots        *x509.CertPool
}

func readCredentials(dir, name string) (credentials, error) {
	roots, err := loadRoots(dir)
	if err != nil {
		return credentials{}, err
	}
	file := NodeFile(dir, name)
	certificate, err := tls.LoadX509KeyPair(file, file)
	if err != nil {
		return credentials{}, fmt.Errorf("loading the key of %s, which `unidose keys` makes: %w", name, err)
	}
	if owner := certificate.Leaf.Subject.CommonName; owner != name {
		return credentials{}, fmt.Errorf("%s belongs to %s, not to %s", file, owner, name)
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return credentials{}, fmt.Errorf("%s: %w", file, err)
	}
	return credentials{[]tls.Certificate{certificate}, roots}, nil
}

// current returns the last good reading, so that a file which is half copied, or
// is another node's, cannot take this node down.
func (id *Identity) current() credentials {
	id.mu.Lock()
	defer id.mu.Unlock()
	if time.Since(id.readAt) < rereadInterval {
		return id.latest
	}
	id.readAt = time.Now()
	fresh, err := readCredentials(id.dir, id.name)
	if err != nil {
		if err.Error() != id.problem {
			slog.Error("cannot use the certificate on disk, and will keep the earlier one", "error", err)
		}
		id.problem = err.Error()
		return id.latest
	}
	if leaf := fresh.certificates[0].Leaf; !leaf.Equal(id.latest.certificates[0].Leaf) {
		slog.Info("using a new certificate", "serial", leaf.SerialNumber.Text(16), "expires", leaf.NotAfter)
	}
	id.latest, id.problem = fresh, ""
	return fresh
}
