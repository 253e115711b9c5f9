package keys

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// Seal signs a statement with the node's own key, so that anybody may carry it to another node.
func (id *Identity) Seal(statement []byte) (*wire.Seal, error) {
	own := id.View().certificates[0]
	signature, err := sign(own, statement)
	return &wire.Seal{Certificate: own.Leaf.Raw, Signature: signature}, err
}

// Sealer returns the name of the node that sealed the statement. Its key must still be good at that time.
func (id *Identity) Sealer(statement []byte, seal *wire.Seal, now time.Time) (name string, err error) {
	certificate, err := x509.ParseCertificate(seal.GetCertificate())
	if err != nil || !signed(certificate, statement, seal.Signature) {
		return "", errors.New("it has no signature that matches")
	}
	if now.Before(certificate.NotBefore) {
		now = certificate.NotBefore // Only the clocks can be to blame.
	}
	view := id.current()
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: view.roots.pool(), CurrentTime: now})
	if err != nil {
		return "", errors.New("its key has expired, or is not from a trusted authority")
	}
	return certificate.Subject.CommonName, view.Check(tls.ConnectionState{VerifiedChains: chains})
}
