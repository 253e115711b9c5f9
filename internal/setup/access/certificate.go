package access

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A client certificate is known by its digest, as a secret is, and not by who signed
// it. So it is issued, revoked and expires as any token does. The deployment's
// authority never signs one, which is why it is of no use at a peer port.

// certificateLifetime is long because the token's own expiry is the one that counts.
const certificateLifetime = 30 * 365 * 24 * time.Hour

// NewCertificate returns a self-signed client certificate and its key, as PEM.
func NewCertificate(name string) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(certificateLifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...), nil
}

// BindCertificate makes a new token stand for the first certificate in the PEM text,
// in place of its secret.
func BindCertificate(token *wire.Token, text []byte) error {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if _, err := x509.ParseCertificate(block.Bytes); err == nil {
			sum := sha256.Sum256(block.Bytes)
			token.Sha256, token.Certificate = sum[:], true
			return nil
		}
	}
	return errors.New("there is no PEM certificate in it")
}
