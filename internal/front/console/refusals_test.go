package console

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/pharmacy"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// withPeer is a replica whose cell has a2 at that address.
type withPeer struct {
	httpdoor.Node
	address string
}

func (n withPeer) Deployment() *config.Deployment {
	return &config.Deployment{Cells: []config.Cell{{Name: "a", Replicas: []config.Replica{{Name: "a2", API: n.address}}}}}
}

func TestATokenIsNotPassedToAKeyThatTheReplicaHasHeardIsRevoked(t *testing.T) {
	dir := t.TempDir()
	authority := must(keys.NewAuthority(dir))
	if err := errors.Join(authority.Issue("a1"), authority.Issue("a2", "127.0.0.1"), access.Init(pharmacy.Definition, dir)); err != nil {
		t.Fatal(err)
	}
	var asked atomic.Int32
	peer := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		fmt.Fprint(w, "[]")
	}))
	peer.TLS = &tls.Config{Certificates: must(keys.Load(dir, "a2")).Serving().Certificates}
	peer.Config.ErrorLog = log.New(io.Discard, "", 0)
	peer.StartTLS()
	defer peer.Close()

	c := console{service: service.New(pharmacy.Definition, nil), cellName: "a", guard: httpdoor.Guard{Node: withPeer{address: peer.Listener.Addr().String()}}, identity: must(keys.Load(dir, "a1"))}
	grant := must(must(access.Load(pharmacy.Definition, dir)).Check(must(access.Token(dir))))
	reaches := func() bool {
		must(c.refusals(httptest.NewRequest(http.MethodGet, "/", nil), grant))
		return asked.Swap(0) > 0
	}
	if !reaches() {
		t.Error("a good peer was not asked")
	}
	if err := errors.Join(authority.Issue("a2", "127.0.0.1"), c.identity.Learn(must(authority.RevokeEarlier("a2")))); err != nil {
		t.Fatal(err)
	}
	_ = os.Remove(keys.RevokedFile(dir)) // The replica's files have yet to be handed out.
	if reaches() {
		t.Error("the revoked key was asked")
	}
}
