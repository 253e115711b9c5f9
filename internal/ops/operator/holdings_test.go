package operator_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
	"larchfield.example/unidose/pharmacy"
)

func TestAShimIsAwaitedByItsNameUntilThatVeryCellHearsIt(t *testing.T) {
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{Cells: 2})
	if err != nil {
		t.Fatal(err)
	}
	d.Systems = d.Systems[:1]
	shim := d.Systems[0].Shims[0].Name
	var trust *tls.Config
	for i, heard := range []string{`{}`, fmt.Sprintf(`{"list":[{"node":%q}]}`, shim)} {
		for j := range d.Cells[i].Replicas {
			replica := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, heard) }))
			replica.EnableHTTP2 = true
			replica.StartTLS()
			t.Cleanup(replica.Close)
			d.Cells[i].Replicas[j].API = replica.Listener.Addr().String()
			trust = replica.Client().Transport.(*http.Transport).TLSClientConfig
		}
	}
	client, err := operator.ConnectWith(d, onceclient.Options{TLS: trust, Connections: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	if err := operator.AwaitWitnesses(t.Context(), d, client, 2*time.Minute, "b", nil); err != nil {
		t.Fatal(err)
	}
	sign := shim + ":unheard"
	if err := operator.AwaitWitnesses(t.Context(), d, client, 0, "a", nil); err == nil || !strings.Contains(err.Error(), "--despite "+sign) {
		t.Errorf("for a cell that does not hear it, the wait gave %v", err)
	}
	if err := operator.AwaitWitnesses(t.Context(), d, client, 0, "a", []string{sign}); err != nil {
		t.Errorf("despite it, the wait gave %v", err)
	}
}
