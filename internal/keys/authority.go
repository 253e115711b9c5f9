package keys

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"unidose/internal/durable"
)

const (
	lifetime = 10 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
)

// Authority issues the certificates of one deployment.
type Authority struct {
	dir    string
	signer tls.Certificate
}

// NewAuthority makes an authority in dir, replacing any that is there.
func NewAuthority(dir string) (*Authority, error) {
	certificate, key, err := generate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "unidose authority"},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	if err != nil {
		return nil, err
	}
	if err := write(caKeyFile(dir), key); err != nil {
		return nil, err
	}
	if err := write(CAFile(dir), certificate); err != nil {
		return nil, err
	}
	return LoadAuthority(dir)
}

// LoadAuthority reads the authority that NewAuthority made in dir.
func LoadAuthority(dir string) (*Authority, error) {
	signer, err := tls.LoadX509KeyPair(CAFile(dir), caKeyFile(dir))
	if err != nil {
		return nil, fmt.Errorf("loading the certificate authority: %w", err)
	}
	return &Authority{dir: dir, signer: signer}, nil
}

// Issue gives the named node a new key, and a certificate for its name and for
// the host names or IP addresses at which clients reach it.
func (a *Authority) Issue(name string, hosts ...string) error {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		DNSNames:              []string{name},
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := generate(template, &a.signer)
	if err != nil {
		return err
	}
	return write(NodeFile(a.dir, name), append(certificate, key...))
}

// Note adds to keys/issued.log that this person is issuing certificates.
func (a *Authority) Note(by string) error {
	log, err := os.OpenFile(filepath.Join(a.dir, "keys", "issued.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(log, time.Now().UTC().Format(time.RFC3339), by)
	return errors.Join(err, log.Sync(), log.Close())
}

// generate makes a key and its certificate, both as PEM. With no signer, the
// certificate signs itself.
func generate(template *x509.Certificate, signer *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(lifetime)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

func write(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// A running node must not read half a file.
	return durable.Replace(path, bytes.NewReader(text))
}
