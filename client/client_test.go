package client

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

var anOrder = Order{
	Hospital: "h1", OrderID: "o1", Patient: "p1", Cabinet: "c1", Drug: "d0001", Quantity: 2,
	OrderedAt: time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC),
}

// connect returns a client of one replica, and that replica's URL.
func connect(t testing.TB, handle http.HandlerFunc) (*Client, string) {
	routes := http.NewServeMux()
	routes.Handle("/v1/", handle)
	routes.HandleFunc("/v1/stream", http.NotFound)
	replica := httptest.NewUnstartedServer(routes)
	replica.EnableHTTP2 = true
	replica.StartTLS()
	t.Cleanup(replica.Close)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AddCert(replica.Certificate())
	c, err := New(Options{Cells: [][]string{{replica.URL}}, Token: "secret", TLS: trust, Silence: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	c.Warm(t.Context())
	return c, replica.URL
}

func answering(t testing.TB, status int, body string) *Client {
	c, _ := connect(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		fmt.Fprint(w, body)
	})
	return c
}

func TestRequestsFollowTheContract(t *testing.T) {
	seen := make(chan string, 1)
	c, url := connect(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		seen <- strings.TrimSpace(fmt.Sprintln(r.Method, r.RequestURI, r.Header.Get("Authorization"), r.Header.Get("Content-Type"), string(body)))
		fmt.Fprint(w, `{"state":"dispensed","role":"leader","doses":[{"order_id":"o1"}],"orders":[{}]}`)
	})
	want := func(decoded bool, err error, request string) {
		t.Helper()
		if got := <-seen; got != request || !decoded || err != nil {
			t.Errorf("decoded %v, error %v\n sent %s\nwant %s", decoded, err, got, request)
		}
	}
	record, err := c.Place(t.Context(), anOrder)
	want(record.State == Dispensed, err, `PUT /v1/hospitals/h1/orders/o1 Bearer secret application/json `+
		`{"patient":"p1","cabinet":"c1","drug":"d0001","quantity":2,"ordered_at":"2030-01-02T03:04:05Z"}`)
	record, err = c.Get(t.Context(), "h1", "a/b")
	want(record.State == Dispensed, err, "GET /v1/hospitals/h1/orders/a%2Fb Bearer secret")
	doses, err := c.Doses(t.Context(), "h1", "p1")
	want(len(doses.Doses) == 1, err, "GET /v1/hospitals/h1/patients/p1/doses Bearer secret")
	status, err := c.Status(t.Context(), url)
	want(status.Role == "leader", err, "GET /v1/status Bearer secret")
	export, err := c.Export(t.Context(), url, 7)
	want(len(export.Orders) == 1, err, "GET /v1/export?after=7 Bearer secret")
}

func TestAFailedOrderIsFinalAndABadOneIsAProblem(t *testing.T) {
	record, err := answering(t, 424, `{"order":{"state":"failed","reason":"deadline"}}`).Place(t.Context(), anOrder)
	if err != nil || record.State != Failed || record.Reason != "deadline" {
		t.Errorf("got %+v, %v", record, err)
	}
	_, err = answering(t, 422, `{"detail":"id taken"}`).Place(t.Context(), anOrder)
	if problem, ok := errors.AsType[*Problem](err); !ok || problem.Status != 422 || problem.Detail != "id taken" {
		t.Errorf("got %v", err)
	}
}

func TestDoubtsAndIncidentsHaveTheirOrders(t *testing.T) {
	c := answering(t, 200, `[{"call":"a:1:h1:o1:cabinet:1","drug":"d0001","extra_dose":true}]`)
	if doubts, err := c.Doubts(t.Context(), ""); err != nil || len(doubts) != 1 || doubts[0].Drug != "d0001" {
		t.Errorf("got %+v, %v", doubts, err)
	}
	if incidents, err := c.Incidents(t.Context(), false); err != nil || len(incidents) != 1 || incidents[0].Drug != "d0001" || !incidents[0].ExtraDose {
		t.Errorf("got %+v, %v", incidents, err)
	}
}

// The allocations that it reports include the fake replica's.
func BenchmarkPlace(b *testing.B) {
	c := answering(b, 200, `{"state":"dispensed","position":7}`)
	b.ReportAllocs()
	for b.Loop() {
		if _, err := c.Place(b.Context(), anOrder); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAnOrdersIncidentsComeWithItsRecord(t *testing.T) {
	for status, body := range map[int]string{http.StatusOK: `{"state":"rejected"}`, http.StatusFailedDependency: `{"order":{"state":"failed"}}`} {
		c, _ := connect(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Unidose-Incidents", "2")
			w.WriteHeader(status)
			fmt.Fprint(w, body)
		})
		var fed Outcome
		feed := NewFeed(t.Context(), c, Receiver[int]{Ended: func(_ int, outcome Outcome) { fed = outcome }})
		feed.Add(anOrder, time.Time{}, 0)
		feed.Wait()
		if placed, err := c.Place(t.Context(), anOrder); err != nil || placed.Incidents != 2 || fed.Incidents != 2 {
			t.Errorf("after a %d, Place counts %d (%v) and a feed %d", status, placed.Incidents, err, fed.Incidents)
		}
	}
}
