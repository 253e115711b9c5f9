package httpdoor_test

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/front/httpdoor"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/gate/gatetest"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// A refuser has a trail, and nothing else that a replica has.
type refuser struct{ trail.Node }

func (refuser) NowMS() int64 { return 0 }

func (r refuser) Trail() *trail.Recorder { return trail.NewRecorder("a1", r) }

func TestALongFalseTokenIsChargedToItsConnection(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	dir := t.TempDir()
	if err := access.Init(pharmacy.Definition, dir); err != nil {
		t.Fatal(err)
	}
	keeper, err := access.Load(pharmacy.Definition, dir)
	if err != nil {
		t.Fatal(err)
	}
	guard := httpdoor.Guard{Keeper: keeper, Service: service.New(pharmacy.Definition, refuser{})}
	for token, slowed := range map[string]bool{"guess": false, strings.Repeat("W1tb", 1000): true} {
		synctest.Test(t, func(t *testing.T) {
			request, began := httptest.NewRequestWithContext(gatetest.Member(t), http.MethodGet, "/", nil), time.Now()
			request.Header.Set("Authorization", "Bearer "+token)
			for range 200 {
				_ = guard.Serve(httptest.NewRecorder(), request, nil)
				gate.From(request.Context()).Pay()
			}
			if took := time.Since(began); slowed != (took > 0) {
				t.Errorf("tokens of %d bytes took %v", len(token), took)
			}
		})
	}
}
