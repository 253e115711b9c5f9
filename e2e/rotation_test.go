package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/setup/keys"
)

// unidose runs a command, and returns what it printed.
func (c *cell) unidose(args ...string) string {
	c.t.Helper()
	output, err := exec.Command(c.Nodes()[0].Command[0], args...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("unidose %v: %v\n%s", args, err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestTokensComeAndGoUnderLoadWithNoRestart(t *testing.T) {
	c := startCell(t)
	traffic, dir := c.play(), c.deployment.Dir
	everyReplicaAnswers := func(token string, status int) {
		for _, name := range replicas {
			eventually(t, func() error {
				if got := c.caller.send(name, http.MethodGet, "/v1/status", nil, "Authorization", "Bearer "+token); got.status != status {
					return fmt.Errorf("%s: want %d, got %v", name, status, got)
				}
				return nil
			})
		}
	}
	token := c.unidose("token", "issue", dir, "ward", "--hospital", "h900", "--role", "ordering,reading")
	everyReplicaAnswers(token, http.StatusOK)
	c.unidose("token", "revoke", dir, "ward")
	everyReplicaAnswers(token, http.StatusUnauthorized)

	if list := c.unidose("token", "list", dir, "--json"); !strings.Contains(list, `"revoked":{"by":`) || strings.Contains(list, token) {
		t.Errorf("the list should say who revoked it, and hold no token: %s", list)
	}
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

// presents checks that both of a replica's ports show the certificate on its disk.
func (c *cell) presents(name string) error {
	file := filepath.Join(c.deployment.Dir, "keys", "nodes", name+".pem")
	onDisk, err := tls.LoadX509KeyPair(file, file)
	must(c.t, err)
	asClient, err := keys.Trusting(c.deployment.Dir)
	must(c.t, err)
	shim, err := keys.Load(c.deployment.Dir, "shim-cabinet")
	must(c.t, err)
	for address, trust := range map[string]*tls.Config{c.member(name).API: asClient, c.member(name).Peer: shim.Dialing(name)} {
		conn, err := tls.Dial("tcp", address, trust)
		if err != nil {
			return err
		}
		defer conn.Close()
		if !conn.ConnectionState().PeerCertificates[0].Equal(onDisk.Leaf) {
			return errors.New(address + " shows an earlier certificate")
		}
	}
	return nil
}

func TestCertificatesRotateUnderLoadWithNoRestart(t *testing.T) {
	c := startCell(t)
	traffic := c.play()
	for range 2 {
		c.unidose("keys", c.deployment.Dir)
		for _, name := range replicas {
			eventually(t, func() error { return c.presents(name) })
		}
		traffic.awaitAcknowledged()
	}

	c.awaitProbe("a1", "/metrics", http.StatusOK, `unidose_certificate_expiry_timestamp_seconds{cell="a",node="a1",of="node"`)
	c.awaitProbe("shim-cabinet", "/metrics", http.StatusOK, `unidose_certificate_expiry_timestamp_seconds{node="shim-cabinet",of="node"`)

	// A shim shows its certificate only when it dials, so give it cause to.
	follower := c.byRank()[1]
	c.kill(follower)
	c.restart(follower)
	eventually(t, func() error {
		if !strings.Contains(c.log("shim-cabinet"), "using a new certificate") {
			return errors.New("the shim still has its first certificate")
		}
		return nil
	})
	c.awaitServing()
	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()

	if issued, _ := os.ReadFile(filepath.Join(c.deployment.Dir, "keys", "issued.log")); strings.Count(string(issued), "@") != 3 {
		t.Errorf("want who issued at init and twice since, got:\n%s", issued)
	}
}
