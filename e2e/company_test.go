package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys/keystest"
	"larchfield.example/unidose/once/mllp"
)

func servingSecret(secret keystest.Secret) func(*config.Deployment) {
	return func(d *config.Deployment) { d.Doors.TLS = &config.DoorsTLS{Cert: secret.Cert, Key: secret.Key} }
}

// An employee trusts only the company's root, and makes a new connection for each request.
type employee struct {
	*caller
	company *keystest.Company
	orders  int
}

func (c *cell) newEmployee(company *keystest.Company) *employee {
	transport := &http.Transport{TLSClientConfig: company.Trusting(), ForceAttemptHTTP2: true, DisableKeepAlives: true}
	return &employee{caller: &caller{c, http2, c.caller.token, &http.Client{Transport: transport, Timeout: patience}}, company: company}
}

// orderAtEachDoor fails at the first connection that does.
func (e *employee) orderAtEachDoor(replica string) {
	c, t := e.cell, e.cell.t
	t.Helper()
	for door, place := range map[string]func(history.Request) answer{
		"JSON": func(order history.Request) answer {
			return e.send(replica, http.MethodPut, pathOf(order), bodyOf(order))
		},
		"FHIR": func(order history.Request) answer {
			return e.send(replica, http.MethodPost, fhirBase+"MedicationRequest", medicationRequestOf(order))
		},
		"HL7": func(order history.Request) answer {
			conn, err := tls.Dial("tcp", c.member(replica).Ports["mllp"], e.company.Trusting())
			must(t, err)
			defer conn.Close()
			must(t, conn.SetDeadline(time.Now().Add(patience)))
			hl7Sender{t, conn, mllp.NewReader(conn, 1<<16)}.want("MSA|AA", e.token, order)
			return answer{status: http.StatusOK}
		},
	} {
		e.orders++
		order := newOrder(fmt.Sprint("o", e.orders), fmt.Sprint("p", e.orders), "d0003", 1)
		c.record("order", order, func() answer { // The audit reads only JSON, so it is told only that the order was sent.
			got := insist(func() answer { got := place(order); must(t, got.err); return got })
			if got.status != http.StatusOK && got.status != http.StatusCreated {
				t.Fatalf("%s at %s: %v", door, replica, got)
			}
			return answer{}
		})
		eventually(t, func() error {
			if got := c.caller.get(replica, order); got.record().State != "dispensed" {
				return fmt.Errorf("the order by %s is %v", door, got)
			}
			return nil
		})
	}
}

func (e *employee) isShown(address string, want keystest.Issued) error {
	conn, err := tls.Dial("tcp", address, e.company.Trusting())
	if err != nil {
		return err
	}
	defer conn.Close()
	if !conn.ConnectionState().PeerCertificates[0].Equal(want.Leaf) {
		return errors.New(address + " shows another certificate")
	}
	return nil
}

// orderUntilShown keeps ordering at each replica until both its ports show that certificate.
func (e *employee) orderUntilShown(want keystest.Issued) {
	e.cell.t.Helper()
	for _, name := range replicas {
		eventually(e.cell.t, func() error {
			e.orderAtEachDoor(name)
			return errors.Join(e.isShown(e.cell.member(name).API, want), e.isShown(e.cell.member(name).Ports["mllp"], want))
		})
	}
}

func TestAClientThatTrustsOnlyTheCompanysRootOrdersAtEveryDoorThroughRenewals(t *testing.T) {
	company := keystest.NewCompany(t)
	first, second, third := company.Issue(keystest.RSA), company.Issue(keystest.ECDSA), company.Issue(keystest.Ed25519)
	secret := keystest.NewSecret(t, first)
	c := startCell(t, servingSecret(secret))
	traffic, e := c.play(), c.newEmployee(company)
	e.orderUntilShown(first)

	secret.Swap(second.Chain, second.Key)
	e.orderUntilShown(second)

	must(t, os.WriteFile(secret.Cert, []byte(third.Chain), 0o600))
	for _, name := range replicas {
		c.awaitLogged(name, "tls.key is not the key of a certificate")
	}
	c.awaitProbe("a1", "/metrics", http.StatusOK, `unidose_certificate_refused{cell="a",node="a1",zone="z1"} 1`)
	e.orderUntilShown(second)
	must(t, os.WriteFile(secret.Key, []byte(third.Key), 0o600))
	e.orderUntilShown(third)
	c.awaitProbe("a1", "/metrics", http.StatusOK, `unidose_certificate_refused{cell="a",node="a1",zone="z1"} 0`)
	c.awaitProbe("a1", "/metrics", http.StatusOK, fmt.Sprintf(`of="doors",zone="z1"} %g`, float64(third.Leaf.NotAfter.Unix())))

	traffic.awaitAcknowledged()
	traffic.finish()
	c.auditAllAcknowledged()
}

func TestARunningCellTakesUpTheCompanysCertificateAndItsOwnCommandsGoOn(t *testing.T) {
	company := keystest.NewCompany(t)
	issued := company.Issue(keystest.RSA)
	c := startCellWithSpares(t, 1, slackTiming)
	e := c.newEmployee(company)
	servingSecret(keystest.NewSecret(t, issued))(c.deployment)
	must(t, c.deployment.Save())
	for _, machine := range c.deployment.Cells[0].Machines() {
		eventually(t, func() error { return e.isShown(machine.API, issued) })
	}
	e.orderAtEachDoor("a1")

	if got := e.send("a1", http.MethodGet, "/console/", nil); got.status != http.StatusOK {
		t.Errorf("the console: %v", got)
	}
	eventually(t, func() error { // For this a1 calls the other replicas' doors.
		if got := e.send("a1", http.MethodGet, "/console/data/refusals", nil); got.status != http.StatusOK || strings.Contains(string(got.body), "null") {
			return fmt.Errorf("the replicas' refusals: %v", got)
		}
		return nil
	})
	c.mustRun("status")
	c.mustRun("backup", "--to", "file://"+t.TempDir())
	c.mustRun("keys", "a3", "--revoke", "--why", "a test")
	c.auditAllAcknowledged()
}
