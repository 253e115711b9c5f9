package keys

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
)

// Sign signs a statement that every node of the deployment can then Verify.
func (a *Authority) Sign(statement []byte) ([]byte, error) {
	return crypto.SignMessage(a.signer.PrivateKey.(crypto.Signer), rand.Reader, statement, crypto.SHA256)
}

// Verify checks that the authority of the deployment in dir signed the statement.
func Verify(dir string, statement, signature []byte) error {
	text, err := os.ReadFile(CAFile(dir))
	if err != nil {
		return err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return fmt.Errorf("%s: %w", CAFile(dir), err)
		}
		if authority.CheckSignature(x509.ECDSAWithSHA256, statement, signature) == nil {
			return nil
		}
	}
	return errors.New("its signature does not match")
}
