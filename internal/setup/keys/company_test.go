package keys

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"larchfield.example/unidose/internal/setup/keys/keystest"
)

// shownTo returns the certificate that a client was shown, and accepted.
func shownTo(t *testing.T, client, server *tls.Config) (shown *x509.Certificate) {
	t.Helper()
	client.VerifyPeerCertificate = func(_ [][]byte, chains [][]*x509.Certificate) error { shown = chains[0][0]; return nil }
	_, err := connect(t, client, server)
	check(t, err)
	return shown
}

func (c *Company) settle() { c.look(); c.look() }

func TestAnyOrdinaryPairIsServedWithItsChain(t *testing.T) {
	_, ids := deploy(t)
	ca := keystest.NewCompany(t)
	r, e, ed := ca.Issue(keystest.RSA), ca.Issue(keystest.ECDSA), ca.Issue(keystest.Ed25519)
	crlf, utf16 := strings.NewReplacer("\n", "\r\n").Replace, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String
	sec1 := keystest.PEM("EC PRIVATE KEY", must(x509.MarshalECPrivateKey(e.Signer.(*ecdsa.PrivateKey))))
	for name, files := range map[string][2]string{
		"RSA":                       {r.Chain, r.Key},
		"ECDSA":                     {e.Chain, e.Key},
		"Ed25519":                   {ed.Chain, ed.Key},
		"PKCS #1":                   {r.Chain, keystest.PEM("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(r.Signer.(*rsa.PrivateKey)))},
		"SEC 1, after its curve":    {e.Chain, keystest.PEM("EC PARAMETERS", []byte{6}) + sec1},
		"CRLF":                      {crlf(r.Chain), crlf(r.Key)},
		"UTF-16":                    {must(utf16(crlf(r.Chain))), must(utf16(r.Key))},
		"joined, with marks":        {"\uFEFF" + strings.TrimSpace(r.Own) + "\uFEFF" + ca.Issuing.Own, "\uFEFF" + r.Key},
		"joined, with no line ends": {strings.TrimSpace(r.Own) + strings.TrimSpace(ca.Issuing.Own), strings.TrimSpace(r.Key)},
		"the root first":            {ca.Root.Own + ca.Issuing.Own + r.Own, r.Key},
		"the leaf twice":            {r.Own + r.Chain + ca.Root.Own, r.Key},
		"one file, with remarks":    {"Bag Attributes\n" + r.Key + "subject=x\n" + r.Chain, r.Chain + r.Key},
	} {
		t.Run(name, func(t *testing.T) {
			company, err := LoadCompany(keystest.NewSecret(t, keystest.Issued{Chain: files[0], Key: files[1]}).Files)
			check(t, err)
			for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
				client := ca.Trusting()
				client.MaxVersion = version
				shownTo(t, client, company.Serving(ids["a1"]))
			}
			if sent := company.inUse.Load().Certificate.Certificate; string(sent[1]) != string(ca.Issuing.Leaf.Raw) {
				t.Error("the issuer does not follow the leaf")
			}
		})
	}
}

func TestABadPairIsRefusedWithItsCauseAndTheLastGoodOneStays(t *testing.T) {
	_, ids := deploy(t)
	ca := keystest.NewCompany(t)
	good, other := ca.Issue(keystest.ECDSA), ca.Issue(keystest.RSA)
	edited := func(edit func(*x509.Certificate)) [2]string {
		issued := ca.Issue(keystest.ECDSA, edit)
		return [2]string{issued.Chain, issued.Key}
	}
	odd := ca.Issue(func() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P224(), rand.Reader) })
	secret := keystest.NewSecret(t, good)
	company := must(LoadCompany(secret.Files))
	for cause, files := range map[string][2]string{
		"tls.key is not the key of a certificate": {other.Chain, good.Key},
		"tls.crt holds no certificate":            {string(other.Leaf.Raw), other.Key},
		"tls.key holds no private key":            {other.Chain, ""},
		"tls.crt is cut short":                    {other.Chain[:len(other.Own)+200], other.Key},
		"tls.key is encrypted":                    {other.Chain, keystest.PEM("ENCRYPTED PRIVATE KEY", []byte{1})},
		"its chain lacks":                         {other.Own + keystest.NewCompany(t).Issuing.Own, other.Key},
		"can't be read":                           {other.Own + keystest.PEM("CERTIFICATE", []byte{1}), other.Key},
		"TLS can't use":                           {odd.Chain, odd.Key},
		"is after":                                edited(func(c *x509.Certificate) { c.NotAfter = time.Now().Add(-time.Minute) }),
		"is before":                               edited(func(c *x509.Certificate) { c.NotBefore = time.Now().Add(time.Hour) }),
		"key usage":                               edited(func(c *x509.Certificate) { c.ExtKeyUsage[0] = x509.ExtKeyUsageClientAuth }),
	} {
		secret.Swap(files[0], files[1])
		if _, err := LoadCompany(secret.Files); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
		if company.settle(); !company.Refused() || !shownTo(t, ca.Trusting(), company.Serving(ids["a1"])).Equal(good.Leaf) {
			t.Errorf("%s: it was not refused", cause)
		}
	}
	secret.Swap(other.Chain, other.Key)
	if company.settle(); company.Refused() || !shownTo(t, ca.Trusting(), company.Serving(ids["a1"])).Equal(other.Leaf) {
		t.Error("a good pair after the bad ones is not served")
	}
}

func TestAChainThatIsStillBeingWrittenIsNotTaken(t *testing.T) {
	ca := keystest.NewCompany(t)
	first := ca.Issue(keystest.ECDSA)
	secret := keystest.NewSecret(t, first)
	company := must(LoadCompany(secret.Files))
	next := keystest.NewCompany(t).Issue(keystest.ECDSA)
	secret.Swap(next.Own, next.Key)
	if company.look(); len(company.inUse.Load().Certificate.Certificate) != 2 {
		t.Error("the leaf is served alone")
	}
}

func TestARenewalMayNotLoseItsChainOrItsNames(t *testing.T) {
	ca := keystest.NewCompany(t)
	secret := keystest.NewSecret(t, ca.Issue(keystest.ECDSA))
	company := must(LoadCompany(secret.Files))
	next, nameless := ca.Issue(keystest.ECDSA), ca.Issue(keystest.ECDSA, func(c *x509.Certificate) { c.IPAddresses = nil })
	ca.Issuing = ca.Root
	direct := ca.Issue(keystest.ECDSA)
	for i, step := range []struct {
		chain, key string
		refused    bool
	}{{next.Own, next.Key, true}, {nameless.Chain, nameless.Key, true}, {direct.Chain, direct.Key, false}, {direct.Own, direct.Key, false}} {
		secret.Swap(step.chain, step.key)
		if company.settle(); company.Refused() != step.refused {
			t.Errorf("step %d: refused is %v", i, company.Refused())
		}
	}
}

func TestAPairThatCameEarlyIsTakenOnItsFirstDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ca := keystest.NewCompany(t)
		secret := keystest.NewSecret(t, ca.Issue(keystest.ECDSA))
		company := must(LoadCompany(secret.Files))
		early := ca.Issue(keystest.ECDSA, func(c *x509.Certificate) {
			c.NotBefore, c.NotAfter = time.Now().Add(time.Hour), time.Now().AddDate(5, 0, 0)
		})
		secret.Swap(early.Chain, early.Key)
		company.settle()
		time.Sleep(2 * time.Hour)
		company.look()
		if expires, _ := company.Expiry(); company.Refused() || !expires.Equal(ca.Issuing.Leaf.NotAfter) {
			t.Errorf("want it in use until its issuer expires, got %v", expires)
		}
	})
}

func TestTheDeploymentsOwnClientsAreShownTheNodesCertificate(t *testing.T) {
	dir, ids := deploy(t)
	ca := keystest.NewCompany(t)
	cert, key := keystest.NewSecret(t, ca.Issue(keystest.RSA)).Files()
	company := must(LoadCompany(func() (string, string) { return cert, key }))
	node, serving := ids["a1"].View().leaf(), company.Serving(ids["a1"])
	for name, client := range map[string]*tls.Config{"a command": must(Trusting(dir)), "a replica": ids["a2"].DialingDoor("a1")} {
		if !shownTo(t, client, serving).Equal(node) {
			t.Errorf("%s was shown another", name)
		}
	}
	cert, key = "", ""
	if company.settle(); !shownTo(t, &tls.Config{RootCAs: must(readRoots(dir)).pool()}, serving).Equal(node) {
		t.Error("with the table gone, a client was shown another")
	}
}

func TestAnAuthorityWithAnyKindOfKeyCanSign(t *testing.T) {
	for name, kind := range map[string]keystest.Kind{"RSA": keystest.RSA, "ECDSA": keystest.ECDSA, "Ed25519": keystest.Ed25519} {
		dir, _ := deploy(t)
		second := keystest.NewCompany(t).Issue(kind, keystest.Authority)
		for file, text := range map[string]string{CAFile(dir): second.Own, CAKeyFile(dir): second.Key} {
			check(t, os.WriteFile(file, append(must(os.ReadFile(file)), text...), 0o600))
		}
		authority := must(LoadAuthority(dir))
		check(t, authority.Switch())
		check(t, authority.Issue("a1"))
		signature := must(authority.Sign([]byte("placement")))
		if err := must(Load(dir, "a1")).View().VerifyByIssuer([]byte("placement"), signature); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if Verify(dir, []byte("another"), signature) == nil {
			t.Errorf("%s: the signature fits another statement", name)
		}
	}
}
