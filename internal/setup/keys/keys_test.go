package keys

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
)

// deploy issues certificates for a1, a2 and a shim. a1's host is called a2, as a
// careless operator might arrange.
func deploy(t *testing.T) (dir string, identities map[string]*Identity) {
	t.Helper()
	dir, identities = t.TempDir(), map[string]*Identity{}
	authority, err := NewAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	for name, hosts := range map[string][]string{"a1": {"127.0.0.1", "a2"}, "a2": nil, "shim": nil} {
		if err := authority.Issue(name, hosts...); err != nil {
			t.Fatal(err)
		}
		if identities[name], err = Load(dir, name); err != nil {
			t.Fatal(err)
		}
	}
	return dir, identities
}

// connect returns the name by which the server came to know the client.
func connect(t *testing.T, client, server *tls.Config) (string, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			defer conn.Close()
		}
		dialed <- err
	}()
	raw, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn := tls.Server(raw, server)
	defer conn.Close()
	err = errors.Join(conn.Handshake(), <-dialed)
	return PeerName(conn.ConnectionState()), err
}

func TestNodesKnowEachOtherByName(t *testing.T) {
	_, ids := deploy(t)
	if name, err := connect(t, ids["shim"].Dialing("a1"), ids["a1"].Accepting()); name != "shim" || err != nil {
		t.Errorf("a1 took the shim for %q: %v", name, err)
	}
}

func TestDialerRefusesAnyNodeButTheOneItWanted(t *testing.T) {
	_, ids := deploy(t)
	_, strangers := deploy(t)
	for who, impostor := range map[string]*Identity{
		"a shim": ids["shim"], "a replica whose host is called a2": ids["a1"], "another deployment's a2": strangers["a2"],
	} {
		if _, err := connect(t, ids["shim"].Dialing("a2"), impostor.Serving()); err == nil {
			t.Errorf("%s passed for a2", who)
		}
	}
}

func TestInternalPortRefusesStrangers(t *testing.T) {
	_, ids := deploy(t)
	_, strangers := deploy(t)
	for who, certificates := range map[string][]tls.Certificate{
		"a client with no certificate": nil, "another deployment's shim": {strangers["shim"].View().certificates[0]},
	} {
		client := ids["shim"].Dialing("a1")
		client.Certificates = certificates
		if name, err := connect(t, client, ids["a1"].Accepting()); name != "" || err == nil {
			t.Errorf("%s got in as %q", who, name)
		}
	}
}

func TestClientNeedsNoCertificateAndGetsNoName(t *testing.T) {
	dir, ids := deploy(t)
	client, err := Trusting(dir)
	if err != nil {
		t.Fatal(err)
	}
	if name, err := connect(t, client, ids["a1"].Serving()); name != "" || err != nil {
		t.Errorf("the client was taken for %q: %v", name, err)
	}
}

func TestLoadRefusesAMisplacedKey(t *testing.T) {
	dir, _ := deploy(t)
	other, _ := deploy(t)
	for _, misplaced := range []string{NodeFile(dir, "a2"), NodeFile(other, "a1")} {
		if err := os.Rename(misplaced, NodeFile(dir, "a1")); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(dir, "a1"); err == nil {
			t.Errorf("a1 was loaded from %s", misplaced)
		}
	}
}

func TestKeysAreForTheirOwnerOnly(t *testing.T) {
	dir, _ := deploy(t)
	for _, file := range []string{CAKeyFile(dir), NodeFile(dir, "a1")} {
		if info, err := os.Stat(file); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", file, info, err)
		}
	}
}

func TestANodeUsesTheLaterOfItsTwoKeysThatIsGood(t *testing.T) {
	dir, identities := deploy(t)
	authority, last := must(LoadAuthority(dir)), identities["a1"].View().Holding().Generation
	wantLater := func(after string, later bool) {
		t.Helper()
		now := must(Load(dir, "a1")).View().Holding().Generation
		if now < last || now > last != later {
			t.Errorf("after %s its generation went from %d to %d", after, last, now)
		}
		last = now
	}
	check(t, write(RenewedFile(dir, "a1"), must(authority.Mint("a2"))))
	wantLater("another node's renewal", false)
	check(t, write(RenewedFile(dir, "a1"), must(authority.Mint("a1"))))
	wantLater("its own renewal", true)
	for must(authority.currentGeneration("a1")) <= last {
		check(t, authority.Issue("a1"))
	}
	wantLater("a key from the operator", true)
	check(t, write(RenewedFile(dir, "a1"), must(authority.Mint("a1"))))
	check(t, write(NodeFile(dir, "a1"), nil))
	wantLater("the loss of that key", true)
}
