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
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/mllp"
)

// laptop returns a copy of the deployment's folder whose files no replica reads.
func (c *cell) laptop() string {
	dir := c.t.TempDir()
	for _, name := range []string{"unidose.toml", "tokens.toml", "token", "keys/ca.pem"} {
		text, err := os.ReadFile(filepath.Join(c.deployment.Dir, name))
		must(c.t, err)
		must(c.t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(c.t, os.WriteFile(filepath.Join(dir, name), text, 0o600))
	}
	return dir
}

// issue returns what `unidose token issue` prints, for every hospital.
func (c *cell) issue(dir, name, roles string, flags ...string) string {
	c.t.Helper()
	args := append([]string{"token", "issue", dir, name, "--hospital", "*", "--role", roles, "--patience", patience.String()}, flags...)
	output, err := exec.Command(c.binary(), args...).Output()
	must(c.t, err)
	return strings.TrimSpace(string(output))
}

func (c *cell) revoke(dir, name string) {
	c.t.Helper()
	c.unidose("token", "revoke", dir, name, "--patience", patience.String())
}

// as returns a caller that shows the token.
func (c *cell) as(token string) *caller {
	other := *c.caller
	other.token = token
	return &other
}

// wantRead checks the first final answer to a read at each of the replicas.
func (c *caller) wantRead(status int, names ...string) {
	c.cell.t.Helper()
	for _, name := range names {
		got := insist(func() answer { return c.send(name, http.MethodGet, "/v1/hospitals/h900/patients/nobody/doses", nil) })
		if got.status != status {
			c.cell.t.Fatalf("%s: want %d, got %v", name, status, got)
		}
	}
}

// getURL returns the status of the first final answer, from a replica of any cell.
func (c *caller) getURL(url string) answer {
	request, _ := http.NewRequest(http.MethodGet, url, nil) // The URL is a good one.
	request.Header.Set("Authorization", "Bearer "+c.token)
	return insist(func() answer {
		response, err := c.http.Do(request)
		if err != nil {
			return answer{err: err}
		}
		response.Body.Close()
		return answer{status: response.StatusCode}
	})
}

func TestOneCommandIssuesOrRevokesAtReplicasThatNeverSeeItsFile(t *testing.T) {
	var old string
	c := startCell(t, func(d *config.Deployment) {
		var err error
		old, err = access.Issue(d.App, d.Dir, "old", []string{"*"}, access.AllRoles())
		must(t, err)
	})
	laptop := c.laptop()
	c.kill("a5")
	ward, locum := c.as(c.issue(laptop, "ward", "ordering,reading")), c.as(c.issue(laptop, "locum", "reading", "--expires", "1s"))
	c.revoke(laptop, "old")
	ward.wantRead(http.StatusOK, replicas[:4]...)
	c.as(old).wantRead(http.StatusUnauthorized, replicas[:4]...)

	// The replica that was away has only a file with the old token, and then no disk either.
	must(t, os.RemoveAll(c.member("a5").Data))
	c.restart("a5")
	c.as(old).wantRead(http.StatusUnauthorized, "a5")
	c.kill("a5")
	must(t, os.RemoveAll(c.member("a5").Data))
	c.restart("a5")
	ward.wantRead(http.StatusOK, "a5")

	order := newOrder("o1", "p1", "d0003", 1)
	for _, sender := range []*caller{ward, c.caller} {
		if got := sender.place("a5", order); got.record().PlacedBy != "ward" {
			t.Errorf("want the first sender's name, got %v", got)
		}
	}
	eventually(t, func() error {
		if got := locum.send("a1", http.MethodGet, "/v1/status", nil); got.status != http.StatusUnauthorized {
			return fmt.Errorf("a token that should have expired got %v", got)
		}
		return nil
	})

	// A new cell starts from the same old file, and is told before it gets a hospital.
	b := c.grow()
	_, err := b.Leader(c.context(), "b")
	must(t, err)
	eventually(t, func() error { _, err := c.command("move", "h900", "b"); return err })
	ward.wantRead(http.StatusOK, "a1")
	c.revoke(c.laptop(), "ward")
	grown, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(t, err)
	for _, url := range grown.Cells[1].URLs() {
		for _, token := range []string{old, ward.token} {
			if got := c.as(token).getURL(url + pathOf(order)); got.status != http.StatusUnauthorized {
				t.Errorf("%s gave a revoked token %v", url, got)
			}
		}
	}
	c.auditAllAcknowledged()
}

func TestAnIssueThatOneCellRefusesLeavesNothingInAnother(t *testing.T) {
	c := startCell(t)
	ward := c.issue(c.laptop(), "ward", "reading")
	_, err := c.grow().Leader(c.context(), "b")
	must(t, err)

	// Neither the new cell nor this second operator has heard of that token.
	again := exec.Command(c.binary(), "token", "issue", c.laptop(), "ward", "--hospital", "*", "--role", "reading", "--patience", patience.String())
	if output, err := again.CombinedOutput(); err == nil {
		t.Fatalf("one name was issued twice: %s", output)
	}
	c.unidose("token", "sync", c.laptop(), "--patience", patience.String())
	grown, err := config.Load(c.deployment.App, c.deployment.Dir)
	must(t, err)
	if got := c.as(ward).getURL(grown.Cells[1].URLs()[0] + "/v1/status"); got.status != http.StatusOK {
		t.Errorf("in the new cell, the token that has the name got %v", got)
	}
}

func TestACellWithNoMajorityKnowsItsOperatorButNotARevokedOne(t *testing.T) {
	var thief string
	c := startCell(t, func(d *config.Deployment) {
		var err error
		thief, err = access.Issue(d.App, d.Dir, "thief", []string{"*"}, access.AllRoles())
		must(t, err)
	})
	c.kill("a3")
	c.revoke(c.laptop(), "thief")
	c.as(thief).wantRead(http.StatusUnauthorized, "a1", "a2")
	c.kill("a4", "a5")
	// The machine of a3 was rebooted. The two that run may write a marker meanwhile.
	eventually(t, func() error { return os.RemoveAll(c.deployment.MarkerDir) })
	c.restart("a3")
	eventually(t, func() error {
		if got := c.caller.send("a3", http.MethodGet, "/metrics", nil); !strings.Contains(string(got.body), `peer="a1",zone="`+c.member("a3").Zone+`"} 1`) {
			return fmt.Errorf("a3 does not hear a1: %v", got)
		}
		return nil
	})
	time.Sleep(c.deployment.Timing.Election.Duration) // a1 must also have heard that a3 is suspect.

	if got := c.as(thief).send("a3", http.MethodPost, "/v1/vouch", nil); got.status != http.StatusUnauthorized {
		t.Errorf("a revoked token vouched for a replica that missed the revocation: %v", got)
	}
	if got := c.caller.send("a3", http.MethodGet, "/v1/status", nil); got.status != http.StatusOK {
		t.Errorf("the operator got %v", got)
	}
	c.vouch("a3")
	c.awaitServing()
}

func TestTheFileIsTheWayBackWhenNoAdminTokenIsLeft(t *testing.T) {
	c := startCell(t)
	c.revoke(c.laptop(), "operator")
	c.caller.wantRead(http.StatusUnauthorized, replicas...)

	rescue := c.as(c.issue(c.deployment.Dir, "rescue", "admin,reading"))
	eventually(t, func() error {
		if got := rescue.send("a1", http.MethodGet, "/v1/tokens", nil); !strings.Contains(string(got.body), `"rescue"`) {
			return fmt.Errorf("the log lacks the new token: %v", got)
		}
		return nil
	})
	c.caller.wantRead(http.StatusUnauthorized, replicas...)
}

// An hl7Sender holds one connection to a replica's HL7 door.
type hl7Sender struct {
	t    *testing.T
	conn *tls.Conn
	acks *mllp.Reader
}

func (c *cell) dialHL7(name string, certificates ...tls.Certificate) hl7Sender {
	conn := c.dialTLS(c.member(name).Ports["mllp"], certificates...)
	return hl7Sender{c.t, conn, mllp.NewReader(conn, 1<<16)}
}

func (c *cell) dialTLS(address string, certificates ...tls.Certificate) *tls.Conn {
	trust, err := keys.Trusting(c.deployment.Dir)
	must(c.t, err)
	trust.Certificates = certificates
	conn, err := tls.Dial("tcp", address, trust)
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	must(c.t, conn.SetDeadline(time.Now().Add(patience)))
	return conn
}

// want sends the order until its ACK is final, and checks that the ACK holds the phrase.
func (s hl7Sender) want(phrase, token string, order history.Request) {
	s.t.Helper()
	s.wantFor(phrase, hl7Order(token, order))
}

func hl7Order(token string, order history.Request) string {
	orderedAt, err := time.Parse(time.RFC3339, order.OrderedAt)
	if err != nil {
		panic(err)
	}
	at := orderedAt.Format("20060102150405-0700")
	return fmt.Sprintf("MSH|^~\\&|cpoe|%s|unidose||%s|%s|RDE^O11^RDE_O11|m1|P|2.5.1\rPID|1||%s\rPV1|1|I|%s\r"+
		"ORC|NW|%s|||||||%s\rRXE||%s||||||||%d\r", order.Hospital, at, token, order.Patient, order.Cabinet, order.OrderID, at, order.Drug, order.Quantity)
}

func (s hl7Sender) wantFor(phrase, message string) {
	s.t.Helper()
	ack := []byte("MSA|AR")
	for strings.Contains(string(ack), "MSA|AR") && !strings.Contains(string(ack), phrase) {
		_, err := s.conn.Write(mllp.Append(nil, []byte(message)))
		must(s.t, err)
		ack, err = s.acks.Next()
		must(s.t, err)
	}
	if !strings.Contains(string(ack), phrase) {
		s.t.Fatalf("want %q, got %q", phrase, ack)
	}
}

// wantTurnedAway sends the order, which must be refused unless the connection is closed first.
func (s hl7Sender) wantTurnedAway(token string, order history.Request) {
	s.t.Helper()
	_, _ = s.conn.Write(mllp.Append(nil, []byte(hl7Order(token, order)))) // If it fails, so does the read.
	if ack, err := s.acks.Next(); err == nil && !strings.Contains(string(ack), "unauthorized") {
		s.t.Fatalf("a revoked sender got %q", ack)
	}
	s.wantClosed()
}

func (s hl7Sender) wantClosed() {
	s.t.Helper()
	if ack, err := s.acks.Next(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Fatalf("the connection is still open: %q, %v", ack, err)
	}
}

func TestAnHL7SenderShowsACertificateAndLosesItOnAnOpenConnection(t *testing.T) {
	c := startCell(t)
	laptop := c.laptop()
	text := []byte(c.issue(laptop, "cpoe", "ordering", "--certificate"))
	certificate, err := tls.X509KeyPair(text, text)
	must(t, err)
	token, order := c.issue(laptop, "lab", "ordering"), newOrder("o1", "p1", "d0003", 1)

	withCertificate, withToken := c.dialHL7("a1", certificate), c.dialHL7("a2")
	withCertificate.want("MSA|AA", "", order)
	withToken.want("MSA|AA", token, newOrder("o2", "p2", "d0003", 1))
	if got := insist(func() answer { return c.caller.send("a3", http.MethodGet, pathOf(order), nil) }); got.record().PlacedBy != "cpoe" {
		t.Errorf("want the certificate's name, got %v", got)
	}

	// A node's own certificate is no sender's, and a sender's is no node's.
	node, err := tls.LoadX509KeyPair(keys.NodeFile(c.deployment.Dir, "a2"), keys.NodeFile(c.deployment.Dir, "a2"))
	must(t, err)
	c.dialHL7("a1", node).want("unauthorized", "", newOrder("o3", "p3", "d0003", 1))
	impostor := []byte(c.issue(laptop, "shim-cabinet", "ordering", "--certificate"))
	named, err := tls.X509KeyPair(impostor, impostor)
	must(t, err)
	peer, err := tls.Dial("tcp", c.member("a1").Peer, &tls.Config{
		InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &named, nil },
	})
	if err == nil {
		defer peer.Close()
		_, err = peer.Read(make([]byte, 1))
	}
	if err == nil || !strings.Contains(err.Error(), "remote error: tls") {
		t.Errorf("the peer port met a sender's certificate with %v", err)
	}

	idleWithCertificate, idleWithToken := c.dialHL7("a1", certificate), c.dialHL7("a2")
	idleWithCertificate.want("MSA|AA", "", newOrder("o6", "p6", "d0003", 1))
	idleWithToken.want("MSA|AA", token, newOrder("o7", "p7", "d0003", 1))
	o4, o5 := newOrder("o4", "p4", "d0003", 1), newOrder("o5", "p5", "d0003", 1)
	c.revoke(laptop, "cpoe")
	withCertificate.wantTurnedAway("", o4)
	c.revoke(laptop, "lab")
	withToken.wantTurnedAway(token, o5)
	idleWithCertificate.wantClosed()
	idleWithToken.wantClosed()
	c.dialHL7("a1", certificate).want("unauthorized", "", o4)
	c.dialHL7("a2").want("unauthorized", token, o5)
	for _, refused := range []history.Request{o4, o5} {
		if got := insist(func() answer { return c.caller.send("a3", http.MethodGet, pathOf(refused), nil) }); got.status != http.StatusNotFound {
			t.Errorf("a revoked sender's order is there: %v", got)
		}
	}
}
