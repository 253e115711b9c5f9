package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/doors"
)

// A library is a replica that answers reads from a real engine, and counts those that reach the stored state.
type library struct {
	acceptor
	mu       sync.Mutex
	cell     *enginetest.Cell
	recorder *trail.Recorder
	scans    atomic.Int64
	// slowDisk keeps each scan waiting until its client has gone.
	slowDisk bool
	// inMemoryToo takes any read for a scan.
	inMemoryToo bool
}

func (l *library) Deployment() *config.Deployment {
	return new(config.Defaults(doors.App().Definition()))
}

func (l *library) DoorTerms() *once.Terms { return l.cell.Terms(nil) }

func (l *library) Traffic() *health.TrafficMeter { return &health.TrafficMeter{} }

func (l *library) Trail() *trail.Recorder { return l.recorder }

func (l *library) Do(ctx context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	if request.Scan != nil || l.inMemoryToo {
		if l.scans.Add(1); l.slowDisk {
			<-ctx.Done()
			return replica.Answer{Request: request, Unavailable: true}
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if request.Read != nil {
		request.Read(l.cell.Engine, l.cell.LastPosition())
	}
	if request.Scan != nil {
		request.Scan(l.cell.View(l.cell.Disk))
	}
	return replica.Answer{Request: request}
}

// An unreadWriter's client takes no answer, until it goes.
type unreadWriter struct {
	*httptest.ResponseRecorder
	gone <-chan struct{}
}

func (w unreadWriter) Write(p []byte) (int, error) {
	<-w.gone
	return len(p), nil
}

func (l *library) host(t *testing.T) (_ *host.Host, tokens []string) {
	dir, definition := t.TempDir(), doors.App().Definition()
	for _, name := range []string{"loud", "quiet"} {
		token, _ := access.Issue(definition, dir, name, []string{access.AllTenants}, access.AllRoles())
		tokens = append(tokens, token)
	}
	keeper, _ := access.Load(definition, dir)
	h, err := host.New(&config.Deployment{App: definition}, config.Replica{}, l, keeper)
	if err != nil {
		t.Fatal(err)
	}
	return h, tokens
}

// flood makes many requests under one token and then one under another, and counts how many of each reached the stored state.
func (l *library) flood(t *testing.T, path string, requests int) (loud, quiet int64) {
	h, tokens := l.host(t)
	door := New("a", l, h)
	synctest.Test(t, func(t *testing.T) {
		l.recorder = trailtest.New(t)
		l.scans.Store(0) // The last flood's requests went on as their clients left.
		send := func(token string, requests int) int64 {
			for range requests {
				r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil)
				r.Header.Set("Authorization", "Bearer "+token)
				go door.ServeHTTP(unreadWriter{httptest.NewRecorder(), t.Context().Done()}, r)
			}
			time.Sleep(time.Second)
			return l.scans.Swap(0)
		}
		loud, quiet = send(tokens[0], requests), send(tokens[1], 1)
	})
	return loud, quiet
}

func TestEveryRouteCountsWhatItReadsAgainstItsTokenBeforehand(t *testing.T) {
	described, err := openapi3.NewLoader().LoadFromData(doors.App().OpenAPI)
	if err != nil {
		t.Fatal(err)
	}
	node, reading := &library{cell: enginetest.New(t), slowDisk: true}, 0
	for pattern, item := range described.Paths.Map() {
		if item.Get == nil || slices.Contains([]string{"/v1/status", "/v1/keys", "/v1/moves/{hospital}"}, pattern) { // These need a replica's process or its key.
			continue
		}
		if pattern == "/v1/attempts" {
			pattern += "?system=cabinet"
		}
		loud, quiet := node.flood(t, regexp.MustCompile(`{\w+}`).ReplaceAllString(pattern, "h1"), 100)
		if loud > 64 || quiet != min(loud, 1) {
			t.Errorf("at %s, one token had %d reads under way, and another then %d", pattern, loud, quiet)
		}
		reading += int(quiet)
	}
	if reading < 10 {
		t.Errorf("only %d routes read the stored state", reading)
	}
}

func TestAnAnswerIsCountedUntilItsClientHasTakenIt(t *testing.T) {
	node := &library{cell: enginetest.New(t)}
	node.cell.Place(node.cell.Order("o1", "ann", "d1"), `{"listed":false,"ref":"`+strings.Repeat("r", 60_000)+`"}`)
	node.cell.Place(node.cell.Order("o2", "bo", "d1"), `{"listed":false,"ref":"r"}`)
	if loud, quiet := node.flood(t, "/v1/hospitals/h1/orders?patient=ann", 300); loud > 150 || quiet != 1 {
		t.Errorf("one token had %d long answers built, and another then %d", loud, quiet)
	}
	if loud, _ := node.flood(t, "/v1/hospitals/h1/orders?patient=bo", 300); loud != 300 {
		t.Errorf("only %d short answers were built", loud)
	}
}

func TestAListThatComesFromMemoryIsCountedBeforehandToo(t *testing.T) {
	node := &library{cell: enginetest.New(t), slowDisk: true, inMemoryToo: true}
	for _, path := range []string{"/v1/tokens", "/v1/instances", "/v1/settings", "/v1/moves", "/v1/placement"} {
		if loud, quiet := node.flood(t, path, 100); loud > 64 || quiet != 1 {
			t.Errorf("at %s, one token had %d reads under way, and another then %d", path, loud, quiet)
		}
	}
}
