package keys

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
)

// Sign signs a statement that every node of the deployment can then Verify. During a rotation the
// newer authority signs, whether or not it issues yet, so that the signature outlives Drop.
func (a *Authority) Sign(statement []byte) ([]byte, error) {
	if len(a.signers) > 1 {
		if _, issues, err := a.Newer(); err != nil {
			return nil, err
		} else if !issues {
			return sign(a.signers[1], statement)
		}
	}
	return sign(a.signers[0], statement)
}

func sign(signer tls.Certificate, statement []byte) ([]byte, error) {
	return crypto.SignMessage(signer.PrivateKey.(crypto.Signer), rand.Reader, statement, schemes[signer.Leaf.PublicKeyAlgorithm].hash)
}

// schemes says how each kind of key that TLS can load signs a statement, and so how that is checked.
var schemes = map[x509.PublicKeyAlgorithm]struct {
	hash      crypto.Hash
	algorithm x509.SignatureAlgorithm
}{
	x509.ECDSA:   {crypto.SHA256, x509.ECDSAWithSHA256},
	x509.RSA:     {crypto.SHA256, x509.SHA256WithRSA},
	x509.Ed25519: {0, x509.PureEd25519},
}

// Verify checks that an authority of the deployment in dir signed the statement.
func Verify(dir string, statement, signature []byte) error {
	roots, err := readRoots(dir)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(roots, func(root *x509.Certificate) bool { return signed(root, statement, signature) }) {
		return errors.New("its signature does not match")
	}
	return nil
}

// VerifyByIssuer checks that the authority which issued the node's own certificate signed the statement.
func (v *View) VerifyByIssuer(statement, signature []byte) error {
	if !signed(v.issuer, statement, signature) {
		return errors.New("the node's own authority has not signed it")
	}
	return nil
}

func signed(root *x509.Certificate, statement, signature []byte) bool {
	return root.CheckSignature(schemes[root.PublicKeyAlgorithm].algorithm, statement, signature) == nil
}
