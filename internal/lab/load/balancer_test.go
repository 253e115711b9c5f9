package load

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"larchfield.example/unidose/client"
)

func TestTheBalancerPassesOverAReplicaThatIsNotReady(t *testing.T) {
	replica := func(status int) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		return server.URL
	}
	b := newBalancer(new(http.Client), "token", []string{replica(http.StatusServiceUnavailable), replica(http.StatusOK)})
	defer b.Close()
	for range 4 {
		if attempt, _ := b.Send(t.Context(), client.Order{Hospital: "h", OrderID: "o"}); attempt.HTTP != http.StatusOK {
			t.Fatalf("got %d", attempt.HTTP)
		}
	}
}
