package pharmacychaos

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/internal/lab/chaos"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/mllp"
)

const (
	// honestLimit is how long an honest request may take, with its resends.
	honestLimit = 10 * time.Second
	honestGap   = 200 * time.Millisecond
	// honestHospital is none that the load uses.
	honestHospital = "honest"
)

// DoorReport is how the honest requests of one kind fared.
type DoorReport struct {
	Requests int `json:"requests"`
	// Failed counts those that were not served within the limit.
	Failed  int           `json:"failed"`
	Resends int           `json:"resends"`
	Median  time.Duration `json:"median_ns"`
	Slowest time.Duration `json:"slowest_ns"`
}

// An ordeal is one honest request, through all its attempts.
type ordeal struct {
	attempts int
	took     time.Duration
	served   bool
}

func summarize(ordeals []ordeal) DoorReport {
	report := DoorReport{Requests: len(ordeals)}
	slices.SortFunc(ordeals, func(a, b ordeal) int { return int(a.took - b.took) })
	for _, o := range ordeals {
		if report.Resends += o.attempts - 1; !o.served || o.took > honestLimit {
			report.Failed++
		}
		report.Median, report.Slowest = ordeals[len(ordeals)/2].took, o.took
	}
	return report
}

// judgeTraffic sums up the orders of the load, which must have ended.
func (r *run) judgeTraffic() (DoorReport, error) {
	attempts, err := history.Read[history.Attempt](r.loadHistory)
	byOrder := map[history.Request]ordeal{}
	for _, attempt := range attempts {
		if o := byOrder[attempt.Request]; attempt.Op == "order" && !o.served {
			took := time.Duration(attempt.EndUS-attempt.DueUS) * time.Microsecond
			byOrder[attempt.Request] = ordeal{o.attempts + 1, took, attempt.HTTP == http.StatusOK}
		}
	}
	return summarize(slices.Collect(maps.Values(byOrder))), err
}

// honestClients use the doors that the load does not. They go only to the flooded
// replicas, and dial anew for every attempt, since it is newcomers that a flood keeps out.
type honestClients struct {
	run     *run
	targets []config.Replica
	shim    *config.Shim
	token   string
	trust   *tls.Config
	http    *http.Client

	mu      sync.Mutex
	ordeals map[string][]ordeal
	// orders are those that were sent, each with the times of its ordeal.
	orders []history.Attempt
}

func (r *run) newHonestClients(targets []config.Replica, shim *config.Shim) (*honestClients, error) {
	token, err := access.Token(r.Deployment.Dir)
	if err != nil {
		return nil, err
	}
	trust, err := keys.Trusting(r.Deployment.Dir)
	return &honestClients{
		run: r, targets: targets, shim: shim, token: token, trust: trust, ordeals: map[string][]ordeal{},
		http: &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}},
	}, err
}

// play makes a request of each kind every honestGap, and returns once all have ended.
func (h *honestClients) play(ctx context.Context, lasts time.Duration) map[string]DoorReport {
	var requests sync.WaitGroup
	for i, began := 0, time.Now(); time.Since(began) < lasts && sleep.For(ctx, honestGap); i++ {
		target := h.targets[i%len(h.targets)]
		get := func(url string) func(context.Context) error {
			return func(ctx context.Context) error { return h.call(ctx, http.MethodGet, url, "") }
		}
		requests.Go(func() { h.order(ctx, "FHIR order", fmt.Sprint("f", i), target, h.overFHIR) })
		requests.Go(func() { h.order(ctx, "HL7 order", fmt.Sprint("m", i), target, h.overMLLP) })
		requests.Go(func() { h.insist(ctx, "export", get(target.URL()+"/v1/export")) })
		requests.Go(func() { h.insist(ctx, "a replica's /readyz", get(target.URL()+"/readyz")) })
		requests.Go(func() { h.insist(ctx, "the shim's /readyz", get("http://"+h.shim.Monitor+"/readyz")) })
	}
	requests.Wait()
	reports := map[string]DoorReport{}
	for kind, ordeals := range h.ordeals {
		reports[kind] = summarize(ordeals)
	}
	return reports
}

func (h *honestClients) insist(ctx context.Context, kind string, attempt func(context.Context) error) (served bool) {
	o, began := ordeal{}, time.Now()
	err := chaos.Eventually(ctx, honestLimit, func(ctx context.Context) error {
		o.attempts++
		return attempt(ctx)
	})
	o.took, o.served = time.Since(began), err == nil
	h.mu.Lock()
	defer h.mu.Unlock()
	if err != nil && !slices.ContainsFunc(h.ordeals[kind], func(o ordeal) bool { return !o.served }) {
		h.run.Logf("the first %s to fail: %v", kind, err)
	}
	h.ordeals[kind] = append(h.ordeals[kind], o)
	return o.served
}

type door func(context.Context, config.Replica, history.Request) error

func (h *honestClients) order(ctx context.Context, kind, id string, target config.Replica, send door) {
	began := time.Now()
	order := history.Request{
		Hospital: honestHospital, OrderID: id, Patient: id, Cabinet: id, Drug: "d0001", Quantity: 1,
		OrderedAt: began.UTC().Format(time.RFC3339),
	}
	attempt := history.Attempt{Op: "order", Request: order, DueUS: began.UnixMicro(), StartUS: began.UnixMicro()}
	if h.insist(ctx, kind, func(ctx context.Context) error { return send(ctx, target, order) }) {
		attempt.HTTP = http.StatusOK
	}
	attempt.EndUS = time.Now().UnixMicro()
	h.mu.Lock()
	defer h.mu.Unlock()
	h.orders = append(h.orders, attempt)
}

func (h *honestClients) call(ctx context.Context, method, url, body string) error {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	if !strings.HasSuffix(url, "/readyz") {
		request.Header.Set("Authorization", "Bearer "+h.token)
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := h.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusCreated {
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	return err
}

func (h *honestClients) overFHIR(ctx context.Context, target config.Replica, order history.Request) error {
	return h.call(ctx, http.MethodPost, target.URL()+"/fhir/"+order.Hospital+"/MedicationRequest", fmt.Sprintf(
		`{"resourceType":"MedicationRequest","status":"active","intent":"order","authoredOn":%q,"identifier":[{"value":%q}],
		"subject":{"reference":"Patient/%s"},"medicationCodeableConcept":{"coding":[{"code":%q}]},
		"dispenseRequest":{"performer":{"identifier":{"value":%q}},"quantity":{"value":%d}}}`,
		order.OrderedAt, order.OrderID, order.Patient, order.Drug, order.Cabinet, order.Quantity))
}

func (h *honestClients) overMLLP(ctx context.Context, target config.Replica, order history.Request) error {
	conn, err := (&tls.Dialer{Config: h.trust}).DialContext(ctx, "tcp", target.Ports["mllp"])
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	at := strings.NewReplacer("-", "", ":", "", "T", "", "Z", "+0000").Replace(order.OrderedAt)
	message := fmt.Appendf(nil, "MSH|^~\\&|cpoe|%s|unidose||%s|%s|RDE^O11^RDE_O11|%s|P|2.5.1\rPID|1||%s\rPV1|1|I|%s\rORC|NW|%s|||||||%s\rRXE||%s||||||||%d\r",
		order.Hospital, at, h.token, order.OrderID, order.Patient, order.Cabinet, order.OrderID, at, order.Drug, order.Quantity)
	if _, err := conn.Write(mllp.Append(nil, message)); err != nil {
		return err
	}
	ack, err := mllp.NewReader(conn, 64<<10).Next()
	if err == nil && !bytes.Contains(ack, []byte("MSA|AA|")) {
		err = fmt.Errorf("%q", ack)
	}
	return err
}

// writeHistory gives the audit, which reads neither FHIR nor HL7, the record of each
// order that was acknowledged, under the times of that acknowledgment.
func (h *honestClients) writeHistory(ctx context.Context, path string) error {
	var lines bytes.Buffer
	var errs []error
	for _, attempt := range h.orders {
		if attempt.HTTP == http.StatusOK {
			var record json.RawMessage
			errs = append(errs, chaos.Eventually(ctx, chaos.RecoveryLimit, func(ctx context.Context) error {
				return h.run.Client.DoAt(ctx, h.targets[0].URL(), http.MethodGet, "/v1/hospitals/"+honestHospital+"/orders/"+attempt.Request.OrderID, nil, &record)
			}))
			attempt.Body = record
		}
		errs = append(errs, json.NewEncoder(&lines).Encode(attempt))
	}
	return errors.Join(append(errs, os.WriteFile(path, lines.Bytes(), 0o600))...)
}
