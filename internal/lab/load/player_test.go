package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
)

func playerFor(t *testing.T, handle http.HandlerFunc) Player {
	routes := http.NewServeMux()
	routes.Handle("/v1/hospitals/", handle)
	return playerForCell(t, routes)
}

func playerForCell(t *testing.T, replicas ...http.Handler) Player {
	options := client.Options{Cells: [][]string{nil}, Silence: time.Minute}
	for _, replica := range replicas {
		server := httptest.NewUnstartedServer(replica)
		server.EnableHTTP2 = true
		server.StartTLS()
		t.Cleanup(server.Close)
		options.Cells[0] = append(options.Cells[0], server.URL)
		options.TLS = server.Client().Transport.(*http.Transport).TLSClientConfig
	}
	c, err := client.New(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return Player{Client: c, History: filepath.Join(t.TempDir(), "history.jsonl"), Patience: time.Minute}
}

func historyOf(t *testing.T, p Player) []history.Attempt {
	t.Helper()
	attempts, err := history.Read[history.Attempt](p.History)
	if err != nil {
		t.Fatal(err)
	}
	return attempts
}

func orderAt(atMS float64, id string) Event {
	return Event{AtMS: atMS, Hospital: "h1", OrderID: id, Patient: "p1", Cabinet: "c1", Drug: "d0001", Quantity: 1}
}

func TestTheHistoryHasEveryAttemptAsItWasSent(t *testing.T) {
	var refused atomic.Bool
	var dates sync.Map
	player := playerFor(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && !refused.Swap(true) {
			http.Error(w, "not\nJSON", http.StatusServiceUnavailable)
			return
		}
		var sent history.Request
		json.NewDecoder(r.Body).Decode(&sent)
		dates.Store(sent.OrderedAt, true)
		fmt.Fprint(w, "{\r\n  \"state\": \"dispensed\"\n}\n")
	})
	progress, err := player.Play(t.Context(), slices.Values([]Event{
		orderAt(0, "o1"), {AtMS: 10, Hospital: "h1", ReadPatient: "p1"}, {AtMS: 20, Hospital: "h1", ReadOrder: "o1"}, orderAt(30, "o1"),
	}))
	if err != nil || progress.Sent != 2 || progress.Acknowledged != 2 {
		t.Fatalf("got %v, %v", progress, err)
	}
	var got []string
	orders := map[history.Request]bool{}
	for _, a := range historyOf(t, player) {
		got = append(got, fmt.Sprint(a.Op, " ", a.HTTP))
		if _, sent := dates.Load(a.Request.OrderedAt); !sent || a.StartUS < a.DueUS || a.EndUS < a.StartUS {
			t.Errorf("recorded %+v", a)
		}
		if a.Op == "order" {
			orders[a.Request] = true
		}
	}
	slices.Sort(got)
	if strings.Join(got, ", ") != "doses 200, get 200, order 200, order 200, order 503" || len(orders) != 1 {
		t.Errorf("recorded %v for %v", got, orders)
	}
}

func TestNoOrderWaitsForAnEarlierOne(t *testing.T) {
	var events []Event
	var allArrived sync.WaitGroup
	for i := range 50 {
		events = append(events, orderAt(float64(i), fmt.Sprint("o", i)))
		allArrived.Add(1)
	}
	player := playerFor(t, func(w http.ResponseWriter, _ *http.Request) {
		allArrived.Done()
		allArrived.Wait()
		w.WriteHeader(http.StatusFailedDependency)
		fmt.Fprint(w, `{"order":{"state":"failed"}}`)
	})
	if progress, err := player.Play(t.Context(), slices.Values(events)); err != nil || progress.Failed != 50 {
		t.Errorf("got %v, %v", progress, err)
	}
}

func TestAnUnansweredOrderIsGivenUpOn(t *testing.T) {
	player := playerFor(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	player.Patience = 50 * time.Millisecond
	progress, err := player.Play(t.Context(), slices.Values([]Event{orderAt(0, "o1")}))
	if attempts := historyOf(t, player); err != nil || progress.Abandoned != 1 || len(attempts) != 1 || attempts[0].HTTP != 0 {
		t.Errorf("got %v, %v, %+v", progress, err, attempts)
	}
}

func TestAnInterruptedPlayLeavesAWholeHistory(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	player := playerFor(t, func(_ http.ResponseWriter, r *http.Request) {
		interrupt()
		<-r.Context().Done()
	})
	_, err := player.Play(ctx, slices.Values([]Event{orderAt(0, "now"), orderAt(3_600_000, "later")}))
	if attempts := historyOf(t, player); !errors.Is(err, context.Canceled) || len(attempts) != 1 {
		t.Errorf("got %v, %+v", err, attempts)
	}
}

func TestARefusalPolicyTakesOverFromTheClient(t *testing.T) {
	for want, policy := range map[string]RefusalPolicy{"[429]": Drop, "[429 200]": Pester(0)} {
		var requests atomic.Int64
		player := playerFor(t, func(w http.ResponseWriter, _ *http.Request) {
			if requests.Add(1) <= 5 {
				w.Header().Set("Retry-After", "3600")
				w.WriteHeader(http.StatusTooManyRequests)
			}
			fmt.Fprint(w, `{"state":"dispensed"}`)
		})
		player.OnRefusal = policy
		_, err := player.Play(t.Context(), slices.Values([]Event{orderAt(0, "o1")}))
		var got []int
		for _, a := range historyOf(t, player) {
			got = append(got, a.HTTP)
		}
		if err != nil || fmt.Sprint(got) != want {
			t.Errorf("recorded %v, want %v (%v)", got, want, err)
		}
	}
}

func TestAnOrderWhoseHedgeIsRefusedIsSentAgain(t *testing.T) {
	var requests atomic.Int64
	replica := func() http.Handler {
		var stuck atomic.Bool
		routes := http.NewServeMux()
		routes.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
			if stuck.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		})
		routes.HandleFunc("/v1/hospitals/", func(w http.ResponseWriter, r *http.Request) {
			switch requests.Add(1) {
			case 1:
				stuck.Store(true)
				<-r.Context().Done()
			case 2:
				w.WriteHeader(http.StatusTooManyRequests)
			default:
				fmt.Fprint(w, `{"state":"dispensed"}`)
			}
		})
		return routes
	}
	player := playerForCell(t, replica(), replica(), replica())
	player.OnRefusal = Pester(0)
	if progress, err := player.Play(t.Context(), slices.Values([]Event{orderAt(0, "o1")})); err != nil || progress.Acknowledged != 1 {
		t.Errorf("got %v, %v", progress, err)
	}
}

func TestEveryEventOfDenseTrafficOnStreamsIsInTheHistory(t *testing.T) {
	player := playerForCell(t, fakeReplica(true), fakeReplica(false))
	traffic := FreshTraffic()
	traffic.Seed, traffic.Rate, traffic.Duration = 1, 8000, 400*time.Millisecond
	owed := map[[3]string]int{}
	for e := range traffic.Events() {
		owed[[3]string{e.Hospital, e.OrderID + e.ReadOrder, e.Patient + e.ReadPatient}]++
	}
	progress, err := player.Play(t.Context(), traffic.Events())
	if err != nil || progress.Acknowledged != progress.Sent {
		t.Fatalf("got %v, %v", progress, err)
	}
	for _, a := range historyOf(t, player) {
		if a.StartUS < a.DueUS || a.EndUS < a.StartUS {
			t.Fatalf("recorded %+v", a)
		}
		if a.HTTP == http.StatusOK {
			owed[[3]string{a.Request.Hospital, a.Request.OrderID, a.Request.Patient}]--
		}
	}
	for event, lines := range owed {
		if lines != 0 {
			t.Fatalf("%v lacks %d answers", event, lines)
		}
	}
}

func TestARivalGetsOnlyTheOrdersAndNeedsNoClient(t *testing.T) {
	var tried atomic.Bool
	player := Player{History: filepath.Join(t.TempDir(), "history.jsonl"), Patience: time.Minute}
	player.Rival = func(context.Context, client.Order) ([]byte, error) {
		if !tried.Swap(true) {
			return nil, errors.New("not yet")
		}
		return []byte(`{"state":"dispensed"}`), nil
	}
	progress, err := player.Play(t.Context(), slices.Values([]Event{orderAt(0, "o1"), {Hospital: "h1", ReadPatient: "p1"}}))
	if attempts := historyOf(t, player); err != nil || progress.Acknowledged != 1 || progress.InFlight() != 0 || len(attempts) != 2 {
		t.Errorf("got %v, %v, %+v", progress, err, attempts)
	}
}

func TestOrdersThroughABalancerAreCountedByTheirAnswers(t *testing.T) {
	var requests atomic.Int64
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && requests.Add(1) == 1 {
			w.WriteHeader(http.StatusFailedDependency)
		}
	}))
	defer replica.Close()
	player := playerFor(t, http.NotFound)
	player.Door = newBalancer(replica.Client(), "", []string{replica.URL})
	defer player.Door.Close()
	progress, err := player.Play(t.Context(), slices.Values([]Event{orderAt(0, "o1"), orderAt(0, "o2")}))
	if err != nil || progress.Acknowledged != 1 || progress.Failed != 1 {
		t.Errorf("got %v, %v", progress, err)
	}
}
