package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/getkin/kin-openapi/openapi3"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/front/console"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/gate/gatetest"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy/doors"
)

// allRoutes has a request for each route that takes a token, at the JSON door, FHIR and the console.
func allRoutes(t *testing.T) []string {
	described, err := openapi3.NewLoader().LoadFromData(doors.App().OpenAPI)
	if err != nil {
		t.Fatal(err)
	}
	routes := []string{
		"GET /fhir/h1/MedicationRequest", "GET /fhir/h1/MedicationRequest/o1", "GET /fhir/h1/MedicationDispense", "GET /fhir/h1/MedicationDispense/o1",
		"POST /fhir/h1/MedicationRequest", "PUT /fhir/h1/MedicationRequest/o1",
		"GET /console/data/cell", "GET /console/data/refusals", "GET /console/data/orders/h1", "GET /console/data/orders/h1/o1",
	}
	for pattern, item := range described.Paths.Map() {
		for method := range item.Operations() {
			if strings.HasPrefix(pattern, "/v1/") {
				routes = append(routes, method+" "+regexp.MustCompile(`{\w+}`).ReplaceAllString(pattern, "h1"))
			}
		}
	}
	return routes
}

// allDoors also has /v1/long, whose answer takes a megabyte and is read from nowhere.
func allDoors(t *testing.T) (send func(ctx context.Context, w http.ResponseWriter, route, body string), node *library) {
	node = &library{cell: enginetest.New(t)}
	h, tokens := node.host(t)
	h.Routes = append(h.Routes, host.Route{Method: http.MethodGet, Path: "/v1/long", Answer: func(*http.Request, access.Grant) (any, error) {
		return strings.Repeat("x", 1<<20), nil
	}})
	mux := http.NewServeMux()
	mux.Handle("/", New("a", node, h))
	mux.Handle(h.HTTP[0].Prefix, h.HTTP[0])
	mux.Handle(console.Path, console.New("a", h.Guard(trail.Console), nil, nil))
	return func(ctx context.Context, w http.ResponseWriter, route, body string) {
		method, path, _ := strings.Cut(route, " ")
		r := httptest.NewRequestWithContext(ctx, method, path, strings.NewReader(body))
		r.Header = http.Header{"Authorization": {"Bearer " + tokens[0]}, "Content-Type": {"application/json"}}
		mux.ServeHTTP(w, r)
	}, node
}

func TestNoRouteReadsForATokenWhoseAnswersFillItsShare(t *testing.T) {
	send, node := allDoors(t)
	routes := allRoutes(t)
	synctest.Test(t, func(t *testing.T) {
		node.recorder = trailtest.New(t)
		for range 64 {
			go send(t.Context(), unreadWriter{httptest.NewRecorder(), t.Context().Done()}, "GET /v1/long", "")
			synctest.Wait()
		}
		for _, route := range routes {
			if !strings.HasPrefix(route, http.MethodGet) {
				continue
			}
			got := httptest.NewRecorder()
			if send(t.Context(), got, route, ""); got.Code != http.StatusTooManyRequests {
				t.Fatalf("%s got %d", route, got.Code)
			}
		}
	})
}

func TestNoRouteTakesALongBodyFromATokenThatHoldsItsShare(t *testing.T) {
	send, node := allDoors(t)
	node.recorder = trailtest.New(t)
	conn := gatetest.MemberWithRoom(t, 16<<20)
	gate.From(conn).Hold(9 << 20)
	for _, route := range allRoutes(t) {
		if strings.HasPrefix(route, http.MethodGet) || route == streamRoute { // A stream refuses each of its lines instead.
			continue
		}
		got := httptest.NewRecorder()
		if send(conn, got, route, strings.Repeat(" ", 60_000)+"{}"); got.Code != http.StatusTooManyRequests {
			t.Errorf("%s got %d", route, got.Code)
		}
	}
}
