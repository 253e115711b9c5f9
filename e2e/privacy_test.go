package e2e

import (
	"crypto/tls"
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/mllp"
)

func TestNoPatientDataReachesLogsMetricsOrTraces(t *testing.T) {
	const secret = "zebra"
	c := startCell(t, loseCabinetReplies)
	collect := c.traceA1()
	order := func(id, drug string, quantity int) history.Request {
		o := newOrder(secret+id, secret+"-patient", drug, quantity)
		o.Cabinet = secret + "-ward"
		return o
	}
	send := func(method, path, body string, status int) {
		t.Helper()
		got := insist(func() answer {
			return c.caller.send("a1", method, path, []byte(body),
				"traceparent", "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01", "tracestate", "mrn="+secret, "baggage", "mrn="+secret)
		})
		if got.status != status {
			t.Errorf("%s %s: got %v, want %d", method, path, got, status)
		}
	}

	lost := order("-lost", "d1243", 1)
	c.placeUntilState("a1", lost, client.InDoubt)
	send("PUT", pathOf(order("-unlisted", "", 1)), string(bodyOf(order("-unlisted", secret+"-drug", 1))), 200)
	send("PUT", pathOf(lost), string(bodyOf(order("-lost", "d1243", 2))), 422)
	send("PUT", pathOf(lost), `{"patient":"`+secret, 400)
	send("GET", "/v1/"+secret, "", 404)
	send("GET", "/v1/doubts", "", 200)
	send("POST", pathOf(lost)+"/resolutions", fmt.Sprintf(`{"call":"a:1:h900:%s:cabinet:1","why":"asked Mr %s",
		"reply":{"ref":"manual:%[2]s","released":true,"remaining":9}}`, lost.OrderID, secret), 204)
	send("PUT", pathOf(lost), string(bodyOf(lost)), 200)
	send("GET", "/v1/hospitals/h900/patients/"+lost.Patient+"/doses", "", 200)
	send("GET", "/console/data/orders/h900/"+lost.OrderID, "", 200)

	const medicationRequest = `{"resourceType":"MedicationRequest","identifier":[{"system":"urn:ehr","value":"%[1]s-fhir"}],
		"status":"active","intent":"order","authoredOn":%[2]q,"subject":{"reference":"Patient/%[1]s"},
		"medicationCodeableConcept":{"coding":[{"system":"urn:unidose:drug","code":"%[1]s-drug"}]},
		"dispenseRequest":{"performer":{"reference":"Organization/%[1]s-ward"},"quantity":{"value":%[3]s}}}`
	send("POST", "/fhir/h900/MedicationRequest", fmt.Sprintf(medicationRequest, secret, lost.OrderedAt, "1"), 422)
	send("POST", "/fhir/h900/MedicationRequest", fmt.Sprintf(medicationRequest, secret, lost.OrderedAt, secret), 400)
	const message = "MSH|^~\\&|cpoe|h900|unidose||%[2]s|%[3]s|RDE^O11|%[1]s|P|2.5.1\rPID|1||%[1]s\rPV1|1|I|%[1]s-ward\r" +
		"ORC|NW|%[1]s-hl7|||||||%[2]s\rRXE||%[1]s-drug||||||||%[4]s\r"
	for _, quantity := range []string{"1", secret} {
		c.sendUntilAE("a1", fmt.Sprintf(message, secret, time.Now().Format("20060102150405-0700"), c.caller.token, quantity))
	}
	send("GET", pathOf(order("-fhir", "", 1)), "", 200)
	send("GET", pathOf(order("-hl7", "", 1)), "", 200)

	outputs := map[string]string{}
	for _, node := range c.Nodes() {
		if node.Role != config.RoleStandin {
			c.awaitProbe(node.Name, "/metrics", 200, "unidose_responsive")
			outputs["the metrics of "+node.Name] = string(c.probe(node.Name, "/metrics").body)
		}
	}
	outputs["the traces"] = string(collect())
	for _, node := range c.Nodes() {
		outputs["the log of "+node.Name] = c.log(node.Name)
	}
	if !strings.Contains(outputs["the traces"], "in doubt") {
		t.Error("the traces lack the call in doubt")
	}
	for where, text := range outputs {
		if text == "" || strings.Contains(text, secret) || strings.Contains(text, lost.Drug) {
			t.Errorf("empty, or with a patient's data: %s:\n%s", where, text)
		}
	}
}

// sendUntilAE sends an HL7 message that is to be rejected or refused.
func (c *cell) sendUntilAE(replica, message string) {
	c.t.Helper()
	trust, err := keys.Trusting(c.deployment.Dir)
	must(c.t, err)
	conn, err := tls.Dial("tcp", c.member(replica).Ports["mllp"], trust)
	must(c.t, err)
	defer conn.Close()
	must(c.t, conn.SetDeadline(time.Now().Add(patience)))
	for acks, ack := mllp.NewReader(conn, 1<<16), []byte(nil); !strings.Contains(string(ack), "MSA|AE"); {
		_, err = conn.Write(mllp.Append(nil, []byte(message)))
		must(c.t, err)
		ack, err = acks.Next()
		must(c.t, err)
	}
}

func loseCabinetReplies(d *config.Deployment) {
	cabinet, _ := d.System("cabinet") // Every deployment has one.
	cabinet.Settle, cabinet.Standin.LostReplyShare = false, 1
	d.Timing.Call.Duration = 3 * time.Second
}

func (c *cell) placeUntilState(replica string, order history.Request, state client.State) {
	c.t.Helper()
	eventually(c.t, func() error {
		if got := c.caller.put(replica, order, "Prefer", "wait=1"); got.record().State != state {
			return fmt.Errorf("%s is not %s: %v", order.OrderID, state, got)
		}
		return nil
	})
}
