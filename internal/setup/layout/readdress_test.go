package layout

import (
	"crypto/tls"
	"os"
	"slices"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

func TestAHostsNodesAllGetItsNewAddress(t *testing.T) {
	d, err := initHosts(t, hostsText("east", 2, 2, 2, 1))
	if err != nil {
		t.Fatal(err)
	}
	rekeyed, err := Readdress(d, map[string]string{"east2-0": "fd00::17", "east-edge": "edge.example"})
	if err != nil || len(rekeyed) != 2+len(d.Systems) {
		t.Fatalf("%v have new keys: %v", rekeyed, err)
	}
	handedOut, err := config.Load(d.App, BundleDir(d.Dir, "east0-0"))
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range handedOut.Nodes("") {
		if moved := node.Host == "east2-0"; moved != strings.HasPrefix(node.URL, "https://[fd00::17]:7") {
			t.Errorf("%s of %s is at %s", node.Name, node.Host, node.URL)
		} else if file := keys.NodeFile(BundleDir(d.Dir, node.Host), node.Name); moved {
			if pair, err := tls.LoadX509KeyPair(file, file); err != nil || pair.Leaf.VerifyHostname("fd00::17") != nil {
				t.Errorf("the certificate of %s is not for its new address: %v", node.Name, err)
			}
		}
	}
	if text, _ := os.ReadFile(handedOut.File()); strings.Contains(string(text), "10.0.0.9") || strings.Contains(string(text), "east2-0:") {
		t.Errorf("an old address is left in:\n%s", text)
	}
}

func TestABadAddressChangesNothing(t *testing.T) {
	d, err := initHosts(t, hostsText("east", 1, 2, 2, 1))
	if err != nil {
		t.Fatal(err)
	}
	before, _ := os.ReadFile(d.File())
	for want, addresses := range map[string]map[string]string{
		"with no port":          {"east0-0": "10.0.0.1:7401"},
		`"" is not a machine's`: {"east0-0": ""},
		"no host or node named": {"db9": "10.0.0.1"},
		"runs on the host":      {"a1": "10.0.0.1"},
	} {
		if _, err := Readdress(d, addresses); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: got %v, want %q", addresses, err, want)
		}
	}
	if after, _ := os.ReadFile(d.File()); !slices.Equal(before, after) {
		t.Error("the file has changed")
	}
}
