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

	"larchfield.example/unidose/internal/sys/durable"
)

const (
	day = 24 * time.Hour
	// nodeLifetime bounds the use of a theft that nobody noticed. With a renewal each
	// day, it leaves room for a clock that is 8 days fast in a cell that was off for five weeks.
	nodeLifetime = 45 * day
	// authorityLifetime is long because every client has to be given the next one.
	authorityLifetime = 10 * 365 * day
	// backdating lets a machine whose clock is behind accept a new certificate. It
	// gives a thief nothing, since a key cannot be used before it has been made.
	backdating = 365 * day
)

// Authority issues the certificates of one deployment.
type Authority struct {
	dir string
	// signers is one, or two during a rotation. The first issues.
	signers []tls.Certificate
}

// NewAuthority makes an authority in dir, replacing any that is there.
func NewAuthority(dir string) (*Authority, error) {
	signer, err := newSigner()
	if err != nil {
		return nil, err
	}
	a := &Authority{dir: dir, signers: []tls.Certificate{signer}}
	if err := a.writeKeys(); err != nil {
		return nil, err
	}
	return a, writeRoots(dir, signer.Leaf)
}

func newSigner() (tls.Certificate, error) {
	return generate(&x509.Certificate{
		// Some clients take two authorities of one name for the same.
		Subject:               pkix.Name{CommonName: "unidose authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, authorityLifetime, nil)
}

// LoadAuthority reads the authority in dir. It passes over a key whose certificate
// is not trusted, which an interrupted rotation may have left.
func LoadAuthority(dir string) (*Authority, error) {
	text, err := os.ReadFile(CAKeyFile(dir))
	if err != nil {
		return nil, fmt.Errorf("loading the authority's key, which no host's bundle has: %w", err)
	}
	roots, err := readRoots(dir)
	if err != nil {
		return nil, err
	}
	a := &Authority{dir: dir}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		for _, root := range roots {
			if signer, err := tls.X509KeyPair(encodeCertificate(root), pem.EncodeToMemory(block)); err == nil {
				a.signers = append(a.signers, signer)
			}
		}
	}
	if len(a.signers) == 0 {
		return nil, fmt.Errorf("%s has no key for a certificate in %s", CAKeyFile(dir), CAFile(dir))
	}
	return a, nil
}

func (a *Authority) writeKeys() error {
	var text []byte
	for _, signer := range a.signers {
		key, err := encodeKey(signer)
		if err != nil {
			return err
		}
		text = append(text, key...)
	}
	return write(CAKeyFile(a.dir), text)
}

// Issue gives the named node a new key, and a certificate for its name and for
// the host names or IP addresses at which clients reach it.
func (a *Authority) Issue(name string, hosts ...string) error {
	text, err := a.Mint(name, hosts...)
	if err != nil {
		return err
	}
	return write(NodeFile(a.dir, name), text)
}

// Mint returns what Issue would write.
func (a *Authority) Mint(name string, hosts ...string) ([]byte, error) {
	// The clock keeps generations rising if this folder is restored from a backup, and
	// the last one does if the clock is set back.
	last, _ := a.currentGeneration(name) // A new node has none.
	template := &x509.Certificate{
		SerialNumber:          serialFor(max(last+1, uint64(time.Now().UnixMilli()))),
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
	issued, err := generate(template, nodeLifetime, &a.signers[0])
	if err != nil {
		return nil, err
	}
	key, err := encodeKey(issued)
	return append(encodeCertificate(issued.Leaf), key...), err
}

// currentGeneration returns that of the key that the node was last issued.
func (a *Authority) currentGeneration(name string) (uint64, error) {
	current, err := tls.LoadX509KeyPair(NodeFile(a.dir, name), NodeFile(a.dir, name))
	if err != nil {
		return 0, err
	}
	return generationOf(current.Leaf), nil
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

// generate makes a key and its certificate. With no signer, the certificate signs itself.
func generate(template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(lifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, Leaf: leaf, PrivateKey: key}, err
}

func encodeCertificate(certificate *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})
}

func encodeKey(pair tls.Certificate) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}

func write(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	// A running node must not read half a file.
	return durable.Replace(path, bytes.NewReader(text))
}
