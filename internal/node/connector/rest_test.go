package connector

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/pharmacy"
)

const bill = "a:1:h1:o1:billing:1"

func billVote(patient string) *batch.Vote {
	return &batch.Vote{Call: bill, Request: fmt.Appendf(nil, `{"hospital":"h1","patient":%q,"drug":"d1","amount_cents":5}`, patient)}
}

// exampleVendor returns a connector with the example's mapping and each ability that it shows, and the file in which that expects its secret.
func exampleVendor(t *testing.T, handler http.HandlerFunc) (_ *Connector, secret string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	example, err := os.ReadFile("../../../deploy/mapping.toml")
	must(t, err)
	able := strings.NewReplacer("# idempotency =", "idempotency =", "# not_performed =", "not_performed =", "# lookup.", "lookup.")
	connector := mapped(t, server.Listener.Addr().String(), able.Replace(string(example)))
	secrets := filepath.Join(filepath.Dir(connector.System.Mapping), "secrets")
	must(t, os.Mkdir(secrets, 0o700))
	return connector, filepath.Join(secrets, "vendor")
}

// mapped returns a connector to billing, with one socket.
func mapped(t *testing.T, address, mapping string) *Connector {
	system := &config.System{Name: "billing", Protocol: config.ProtocolREST, Address: address, Sockets: 1, Mapping: filepath.Join(t.TempDir(), "m.toml")}
	must(t, os.WriteFile(system.Mapping, []byte(mapping), 0o600))
	api, err := APIs{}.Of(&config.Deployment{App: pharmacy.Definition}, system)
	must(t, err)
	return &Connector{Application: "unidose", System: system, CallTime: time.Minute, API: api}
}

func TestAVendorGetsEachSendingOnceAndARedeliveryHasTheSameBytes(t *testing.T) {
	requests, statuses := make(chan string, 9), make(chan int, 1)
	connector, secret := exampleVendor(t, func(w http.ResponseWriter, r *http.Request) {
		request, _ := httputil.DumpRequest(r, true)
		requests <- string(request)
		status := <-statuses
		if status == 0 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Retry-After", "2")
		w.WriteHeader(status)
		fmt.Fprint(w, `{"id":7,"reference":"`+bill+`"}`)
	})
	if _, err := connector.Dial(t.Context()); err == nil || !strings.Contains(err.Error(), secret) {
		t.Fatalf("with no secret, Dial gave %v", err)
	}
	must(t, os.WriteFile(secret, []byte("Bearer s3\n"), 0o600))
	connection, err := connector.Dial(t.Context())
	must(t, err)
	defer connection.Close()

	mayFail := billVote("..")
	mayFail.DeadlineMs = time.Now().Add(time.Minute).UnixMilli()
	connection.Send([]*batch.Vote{mayFail, billVote("..")})
	wantReceived(t, connection, "refused for 0 ms", "no answer ["+bill+"]")
	for _, c := range []struct {
		again  bool
		status int
		want   string
	}{{false, 429, "refused for 2000 ms"}, {false, 503, "no answer [" + bill + "]"}, {true, 429, "no answer [" + bill + "]"}, {true, 201, bill + ` {"ref":"7"}`}, {false, 0, "no answer [" + bill + "]"}} {
		vote := billVote("p1")
		vote.Redelivery = c.again
		statuses <- c.status
		connector.pauses.calls.Clear() // as if the last Retry-After had passed
		connection.Send([]*batch.Vote{vote})
		wantReceived(t, connection, c.want)
	}
	drain(t, connection)
	first := <-requests
	if len(requests) != 4 || !strings.Contains(first, "Authorization: Bearer s3\r\n") || !strings.HasPrefix(first, "POST /api/v2/patients/p1/charges ") {
		t.Fatalf("%d more followed %s", len(requests), first)
	}
	for range 4 {
		if other := <-requests; other != first {
			t.Errorf("it sent both %s and %s", first, other)
		}
	}
}

func TestHostIsTheNameThatTLSAskedFor(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := strings.Cut(r.Host, ":")
		fmt.Fprintf(w, `{"call":"c","reply":{"ref":%q}}`, host)
	}))
	t.Cleanup(server.Close)
	ca := filepath.Join(t.TempDir(), "ca.pem")
	must(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	connection := connect(t, config.System{
		Protocol: config.ProtocolHTTP, Address: server.Listener.Addr().String(), Sockets: 1, TLS: &config.TLS{CA: ca, ServerName: "example.com"},
	}, time.Minute)
	connection.Send([]*batch.Vote{callVote("c")})
	wantReceived(t, connection, `c {"ref":"example.com"}`)
}

func TestRetryAfterIsSecondsOrADateByTheServersClock(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"": 0, "soon": 0, "-1": 0, "7": 7 * time.Second, "999999": maxRetryAfter,
		"Sun, 06 Nov 1994 08:49:40 GMT": 3 * time.Second, "Sun, 06 Nov 1994 08:49:00 GMT": 0,
	} {
		if got := retryAfter(&http.Response{Header: http.Header{"Retry-After": {text}, "Date": {"Sun, 06 Nov 1994 08:49:37 GMT"}}}); got != want {
			t.Errorf("%q is %v", text, got)
		}
	}
}

func TestCallsBeyondTheQueueAreHandedBack(t *testing.T) {
	arrived, release := make(chan struct{}, 1), make(chan struct{})
	system := startWebSystem(t, func(http.ResponseWriter, *http.Request) {
		arrived <- struct{}{}
		<-release
		panic(http.ErrAbortHandler)
	})
	connection := system.connect(t, 1, time.Minute)
	connection.Send([]*batch.Vote{callVote("out")})
	<-arrived
	connection.Send(slices.Repeat([]*batch.Vote{callVote("more")}, 1000))
	defer close(release)
	connection.Retire()
	for range 1000 {
		_, err := connection.Receive()
		if _, handedBack := err.(*Unsent); !handedBack {
			t.Fatal(err)
		}
	}
}

func TestNoRedeliveryLeavesLongAfterItsTimeByTheShimsOwnClock(t *testing.T) {
	connector, secret := exampleVendor(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"id":7,"reference":"`+bill+`"}`) })
	must(t, os.WriteFile(secret, []byte("Bearer s3"), 0o600))
	connection, err := connector.Dial(t.Context())
	must(t, err)
	defer connection.Close()
	for late, want := range map[time.Duration]string{5 * time.Hour: bill + ` {"ref":"7"}`, 7 * time.Hour: "refused for 0 ms"} {
		vote := billVote("p1")
		vote.Redelivery, vote.DeadlineMs = true, time.Now().Add(-late).UnixMilli()
		connection.Send([]*batch.Vote{vote})
		wantReceived(t, connection, want)
	}
}

func TestAConnectionThatHasLostItsCredentialsGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connector, server := mapped(t, "vendor:80", "headers = {Key = {file = \"key\"}}\n"+billing), &pipeServer{}
		secret := filepath.Join(filepath.Dir(connector.System.Mapping), "key")
		must(t, os.WriteFile(secret, []byte("s3"), 0o600))
		connection := dialPipes(t, connector, server)
		must(t, os.Remove(secret))
		time.Sleep(time.Second)
		connection.Send([]*batch.Vote{billVote("p1")})
		wantReceived(t, connection, "refused for 0 ms")
		wantWorn(t, connection)
		if _, err := connector.dialHTTP(t.Context(), server.dial); err == nil {
			t.Error("it connected again")
		}
	})
}

func TestAFollowUpsRetryAfterHoldsBackOnlyThatCallsNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &pipeServer{responder: func() func(*http.Request) string {
			return func(*http.Request) string { return "HTTP/1.1 503 X\r\nRetry-After: 20\r\nContent-Length: 0\r\n\r\n" }
		}}
		connection := dialPipes(t, mapped(t, "vendor:80", billing), server)
		for _, step := range []struct {
			after time.Duration
			bill  int
			want  string
		}{{0, 1, "no answer [CALL]"}, {19 * time.Second, 1, "refused for 0 ms"}, {0, 2, "no answer [CALL]"}, {2 * time.Second, 1, "no answer [CALL]"}} {
			time.Sleep(step.after)
			vote := nthBill(step.bill)
			vote.Lookup = true
			connection.Send([]*batch.Vote{vote})
			wantReceived(t, connection, fillIn(step.want, vote.Call))
		}
	})
}

func TestAMovementIsNeverSentWithoutItsKind(t *testing.T) {
	const table = "unshared = true\n[call.billing]\nmethod = \"POST\"\npath = \"/charges\"\nbody = {id = \"{call}\"%s}\nreply = [{status = [200], fields = {ref = \"/id\"%s}}]"
	credit := &batch.Vote{Call: "a:1:h1:r1~m:billing:1", Request: []byte(`{"patient":"p1","amount_cents":-5,"kind":"returned"}`)}
	for _, c := range []struct{ inBody, inReply, mark, want string }{
		{"", "", "kind", "no answer [" + credit.Call + "]"},
		{"", `}, when = {"/kind" = "{kind}"`, "kind", "no answer [" + credit.Call + "]"},
		{`, kind = "{kind}"`, "", "", credit.Call + ` {"ref":"7"}`},
	} {
		requests := make(chan string, 2)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			request, _ := httputil.DumpRequest(r, true)
			requests <- string(request)
			fmt.Fprint(w, `{"id":7}`)
		}))
		defer server.Close()
		connector := mapped(t, server.Listener.Addr().String(), fmt.Sprintf(table, c.inBody, c.inReply))
		if mark := connector.Abilities().UnsentMark; mark != c.mark {
			t.Errorf("%+v: the cell is told that it lacks %q", c, mark)
		}
		connection, err := connector.Dial(t.Context())
		must(t, err)
		defer connection.Close()
		connection.Send([]*batch.Vote{credit})
		if wantReceived(t, connection, c.want); c.mark == "" && !strings.Contains(<-requests, `"kind":"returned"`) || len(requests) > 0 {
			t.Errorf("%+v: the vendor was sent no kind", c)
		}
		if _, err := connector.API.Request(billVote("p1")); err != nil {
			t.Errorf("%+v: an order's bill can't be worded: %v", c, err)
		}
	}
}
