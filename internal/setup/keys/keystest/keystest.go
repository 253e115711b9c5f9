// Package keystest is a company's certificate authority, for tests.
package keystest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A Kind makes a key.
type Kind func() (crypto.Signer, error)

// The kinds of key that authorities issue for.
var (
	RSA     Kind = func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, 2048) }
	ECDSA   Kind = func() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P384(), rand.Reader) }
	Ed25519 Kind = func() (crypto.Signer, error) {
		_, key, err := ed25519.GenerateKey(rand.Reader)
		return key, err
	}
)

// A Company has a root, and an issuing authority beneath it.
type Company struct {
	t             testing.TB
	Root, Issuing Issued
}

// Issued is a certificate and its key.
type Issued struct {
	Leaf   *x509.Certificate
	Signer crypto.Signer
	// Own is the certificate in PEM, and Chain is that and its issuer's. Key is in PKCS #8.
	Own, Chain, Key string
}

// NewCompany returns one whose issuing authority has an RSA key.
func NewCompany(t testing.TB) *Company {
	c := &Company{t: t}
	c.Root = c.sign(ECDSA, nil, Authority)
	c.Issuing = c.sign(RSA, &c.Root, Authority)
	return c
}

// Authority is an edit that makes a certificate an authority's.
func Authority(c *x509.Certificate) {
	c.IsCA, c.KeyUsage, c.ExtKeyUsage, c.NotAfter = true, x509.KeyUsageCertSign, nil, time.Now().AddDate(1, 0, 0)
}

// Issue returns a server's certificate for loopback.
func (c *Company) Issue(kind Kind, edits ...func(*x509.Certificate)) Issued {
	return c.sign(kind, &c.Issuing, edits...)
}

func (c *Company) sign(kind Kind, issuer *Issued, edits ...func(*x509.Certificate)) Issued {
	key, err := kind()
	check(c.t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, BasicConstraintsValid: true,
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(0, 0, 90), ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, edit := range edits {
		edit(template)
	}
	if issuer == nil {
		issuer = &Issued{Leaf: template, Signer: key}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.Signer)
	check(c.t, err)
	leaf, err := x509.ParseCertificate(encoded)
	check(c.t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	check(c.t, err)
	own := PEM("CERTIFICATE", encoded)
	return Issued{leaf, key, own, own + issuer.Own, PEM("PRIVATE KEY", secret)}
}

// PEM returns one block.
func PEM(kind string, contents []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: contents}))
}

// Trusting configures a client that trusts only the company's root.
func (c *Company) Trusting() *tls.Config {
	roots := x509.NewCertPool()
	roots.AddCert(c.Root.Leaf)
	return &tls.Config{RootCAs: roots}
}

// A Secret is a folder as Kubernetes mounts one: each file is a link, through a link that is replaced.
type Secret struct {
	t         testing.TB
	Cert, Key string
}

// NewSecret returns one that holds the pair.
func NewSecret(t testing.TB, first Issued) Secret {
	dir := t.TempDir()
	s := Secret{t, filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")}
	check(t, os.Symlink("..data/tls.crt", s.Cert))
	check(t, os.Symlink("..data/tls.key", s.Key))
	s.Swap(first.Chain, first.Key)
	return s
}

// Files returns its two paths.
func (s Secret) Files() (cert, key string) { return s.Cert, s.Key }

// Swap replaces both files at once.
func (s Secret) Swap(chain, key string) {
	dir := filepath.Dir(s.Cert)
	version, err := os.MkdirTemp(dir, "..version")
	check(s.t, err)
	check(s.t, os.WriteFile(filepath.Join(version, "tls.crt"), []byte(chain), 0o600))
	check(s.t, os.WriteFile(filepath.Join(version, "tls.key"), []byte(key), 0o600))
	check(s.t, os.Symlink(filepath.Base(version), filepath.Join(dir, "..data_tmp")))
	check(s.t, os.Rename(filepath.Join(dir, "..data_tmp"), filepath.Join(dir, "..data")))
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
