package keys

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/sys/textfile"
)

// pairText is what the files of a company's certificate and its key held at one moment.
type pairText struct{ certFile, keyFile, cert, key string }

// A pair is a certificate that has been checked, with its chain and its key.
type pair struct {
	tls.Certificate
	text pairText
	// issuer signed the leaf. It is nil if the file has only the leaf.
	issuer *x509.Certificate
	// expires is when the certificate does, or the one that signed it if that is sooner.
	expires time.Time
}

func readPair(certFile, keyFile string) (pairText, error) {
	if certFile == "" {
		return pairText{}, nil
	}
	cert, certErr := textfile.Read(certFile)
	key, keyErr := textfile.Read(keyFile)
	return pairText{certFile, keyFile, string(cert), string(key)}, errors.Join(certErr, keyErr)
}

// parse refuses what no client could accept now. It can't judge the names or the root, which only clients know.
func (text pairText) parse() (*pair, error) {
	chain, err := certificatesIn(text.cert)
	if err != nil {
		return nil, fmt.Errorf("%s %w", text.certFile, err)
	}
	key, err := keyIn(text.key)
	if err != nil {
		return nil, fmt.Errorf("%s %w", text.keyFile, err)
	}
	p := &pair{text: text}
	for _, certificate := range chain { // Tools write a chain in either order.
		if p.Certificate, err = tls.X509KeyPair(encodeCertificate(certificate), key); err == nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not the key of a certificate in %s: %w", text.keyFile, text.certFile, err)
	}
	if err := p.link(slices.DeleteFunc(chain, p.Leaf.Equal)); err != nil {
		return nil, fmt.Errorf("%s: %w", text.certFile, err)
	}
	if err := p.rehearse(); err != nil {
		return nil, fmt.Errorf("TLS can't use %s: %w", text.keyFile, err)
	}
	return p, nil
}

// blocksIn refuses a block that is damaged, which package pem would pass over.
func blocksIn(text string) (blocks []*pem.Block, err error) {
	const begin = "-----BEGIN"
	// Files that were joined may lack a line's end between them, or have a byte order mark.
	for _, part := range strings.Split(text, begin)[1:] {
		block, _ := pem.Decode([]byte(begin + strings.TrimRight(part, "\uFEFF")))
		if block == nil {
			return nil, fmt.Errorf("is cut short or damaged, in its PEM block number %d", len(blocks)+1)
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

func certificatesIn(text string) (chain []*x509.Certificate, err error) {
	blocks, err := blocksIn(text)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("has a certificate that can't be read: %w", err)
		}
		if !slices.ContainsFunc(chain, certificate.Equal) {
			chain = append(chain, certificate)
		}
	}
	if chain == nil {
		return nil, errors.New("holds no certificate in PEM, which begins -----BEGIN CERTIFICATE-----")
	}
	return chain, nil
}

func keyIn(text string) ([]byte, error) {
	blocks, err := blocksIn(text)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		switch {
		case block.Type == "ENCRYPTED PRIVATE KEY" || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED"):
			return nil, errors.New("is encrypted: `openssl pkey` writes a key without its passphrase")
		case strings.HasSuffix(block.Type, "PRIVATE KEY"):
			return pem.EncodeToMemory(block), nil
		}
	}
	return nil, errors.New("holds no private key in PEM")
}

// link puts the rest of the chain behind the leaf, each after the one that it signed, and checks the leaf against it.
func (p *pair) link(rest []*x509.Certificate) error {
	signers := roots(rest)
	if len(rest) == 0 {
		signers = roots{p.Leaf}
	}
	paths, err := p.Leaf.Verify(x509.VerifyOptions{Roots: signers.pool()})
	if _, unsigned := errors.AsType[x509.UnknownAuthorityError](err); unsigned {
		return fmt.Errorf("its chain lacks %q, which signed the certificate: %w", p.Leaf.Issuer, err)
	} else if err != nil {
		return err
	}
	if len(rest) > 0 {
		p.issuer = paths[0][1]
	}
	p.expires = slices.MinFunc(paths[0], func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	for last := p.Leaf; len(rest) > 0; {
		next := max(0, slices.IndexFunc(rest, func(c *x509.Certificate) bool { return bytes.Equal(c.RawSubject, last.RawIssuer) }))
		last = rest[next]
		p.Certificate.Certificate, rest = append(p.Certificate.Certificate, last.Raw), slices.Delete(rest, next, next+1)
	}
	return nil
}

// mayReplace refuses a renewal that lacks what the pair in use shows that clients need.
func (p *pair) mayReplace(old *pair) error {
	hasNames := func(c *x509.Certificate) bool { return len(c.DNSNames)+len(c.IPAddresses) > 0 }
	switch {
	case old == nil:
	case hasNames(old.Leaf) && !hasNames(p.Leaf):
		return fmt.Errorf("%s has no subjectAltName, and the certificate in use has", p.text.certFile)
	case p.issuer == nil && old.issuer != nil && !bytes.Equal(old.issuer.RawIssuer, old.issuer.RawSubject) && p.Leaf.CheckSignatureFrom(old.issuer) == nil:
		return fmt.Errorf("%s lacks its chain: add %q, which is no root", p.text.certFile, old.issuer.Subject)
	}
	return nil
}

// rehearse makes one handshake in memory, which fails with a key that is too short or of a kind that TLS lacks.
func (p *pair) rehearse() error {
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		defer far.Close()
		_ = tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Handshake() // The server's error says why.
	}()
	return tls.Server(near, &tls.Config{Certificates: []tls.Certificate{p.Certificate}, SessionTicketsDisabled: true}).Handshake()
}
