package keys

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"os"
)

// roots are the certificates of the authorities that are trusted, oldest first.
type roots []*x509.Certificate

// authorityID names an authority by its key.
func authorityID(root *x509.Certificate) string {
	sum := sha256.Sum256(root.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(sum[:12])
}

func readRoots(dir string) (found roots, err error) {
	text, err := os.ReadFile(CAFile(dir))
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		root, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", CAFile(dir), err)
		}
		found = append(found, root)
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("%s holds no certificate", CAFile(dir))
	}
	return found, nil
}

func writeRoots(dir string, trusted ...*x509.Certificate) error {
	var text []byte
	for _, root := range trusted {
		text = append(text, encodeCertificate(root)...)
	}
	return write(CAFile(dir), text)
}

// find returns the authority with that id, or nil.
func (r roots) find(id string) *x509.Certificate {
	for _, root := range r {
		if authorityID(root) == id {
			return root
		}
	}
	return nil
}

func (r roots) pool() *x509.CertPool {
	pool := x509.NewCertPool()
	for _, root := range r {
		pool.AddCert(root)
	}
	return pool
}
