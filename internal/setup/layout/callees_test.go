package layout

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy"
)

// callingBilling returns the systems, with those words after billing's address. TOKEN is a file with that text, and CA a good one.
func callingBilling(t *testing.T, words, token string) []Outside {
	t.Helper()
	tokenFile := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(tokenFile, []byte(token), 0o600); err != nil {
		t.Fatal(err)
	}
	billing, err := ParseOutside("billing=10.0.0.7:7401," + strings.NewReplacer("TOKEN", tokenFile, "CA", keys.CAFile(mustInit(t, Options{}).Dir)).Replace(words))
	if err != nil {
		t.Fatal(err)
	}
	return []Outside{billing, {System: "formulary", Standin: true}, {System: "cabinet", Standin: true}, {System: "register", Standin: true}}
}

func TestACalleeThatCouldNotBeCalledIsRefusedWithItsCause(t *testing.T) {
	for _, test := range []struct{ words, token, want string }{
		{"once,ca=CA", "s3cret", "token=FILE"},
		{"tls,token=TOKEN", "s3cret", "token=FILE"},
		{"once,token=TOKEN.gone", "s3cret", "no such file"},
		{"once,token=TOKEN", "", "must hold one token"},
		{"once,token=TOKEN", "s3cret\nand more", "must hold one token"},
		{"once,token=TOKEN,ca=TOKEN", "s3cret", "holds no certificate"},
		{"once,token=TOKEN,insecure", "s3cret", "insecure"},
		{"once,token=TOKEN,ordered", "s3cret", "ordered"},
	} {
		_, err := Init(pharmacy.Definition, t.TempDir(), Options{Outside: callingBilling(t, test.words, test.token)})
		if err == nil || !strings.Contains(err.Error(), test.want) || strings.Contains(err.Error(), "s3cret") {
			t.Errorf("%+v gave %v", test, err)
		}
	}
}

func TestACalleesTokenReachesOnlyTheHostOfItsShim(t *testing.T) {
	regions, err := ParseHosts(pharmacy.Definition, []byte(hostsText("east", 1, 2, 2, 1)))
	if err != nil {
		t.Fatal(err)
	}
	outside := callingBilling(t, "once,token=TOKEN,ca=CA", "\ufeffBearer s3cret\r\n")
	d, err := Init(pharmacy.Definition, t.TempDir(), Options{Regions: regions, Data: "/var/lib/unidose", Outside: outside})
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range d.Nodes("") {
		bundle := BundleDir(d.Dir, node.Host)
		there, err := config.Load(d.App, bundle)
		if err != nil {
			t.Fatal(err)
		}
		billing, _ := there.System("billing")
		token, _ := billing.ReadToken()
		_, noAuthority := billing.TLS.Load()
		if isShims := node.Host == "east-edge"; isShims != (token == "s3cret") || isShims != (noAuthority == nil) || !strings.HasPrefix(billing.TokenFile, bundle) {
			t.Errorf("%s has the token %q in %s, and for the authority %v", node.Host, token, billing.TokenFile, noAuthority)
		}
		if text, _ := os.ReadFile(there.File()); strings.Contains(string(text), "s3cret") {
			t.Errorf("the configuration of %s has the token", node.Host)
		}
	}
}
