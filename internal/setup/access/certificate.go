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
	"fmt"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A client certificate is known by its digest, as a secret is, and not by who signed
// it. So it is issued, revoked and expires as any token does. The deployment's
// authority never signs one, which is why it is of no use at a peer port.

// certificateLifetime is long, so that it is the token's own expiry that ends one of ours.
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
// in place of its secret. The token expires no later than the certificate.
func BindCertificate(token *wire.Token, text []byte) error {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			continue
		}
		if time.Now().After(certificate.NotAfter) {
			return fmt.Errorf("the certificate expired at %s", certificate.NotAfter.Format(time.RFC3339))
		}
		if end := certificate.NotAfter.UnixMilli(); token.ExpiresMs == 0 || end < token.ExpiresMs {
			token.ExpiresMs = end
		}
		sum := sha256.Sum256(block.Bytes)
		token.Sha256, token.Certificate = sum[:], true
		return nil
	}
	return errors.New("there is no PEM certificate in it")
}

// CheckCertificate is Check for a client that has proved that it holds the certificate's key.
// A certificate is good only between its own dates, whatever its token says.
func (k *Keeper) CheckCertificate(certificate *x509.Certificate) (Grant, error) {
	grant, err := k.check(credential{sha256.Sum256(certificate.Raw), true})
	if err != nil {
		return grant, err
	}
	return k.unlessBarred(grant, func(nowMS int64) bool {
		now := time.UnixMilli(nowMS)
		return now.After(certificate.NotAfter) || now.Add(leeway).Before(certificate.NotBefore)
	})
}
