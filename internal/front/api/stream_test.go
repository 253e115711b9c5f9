package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// A refuser is a replica that refuses every task in one way.
type refuser struct {
	Node
	refusal         engine.Refusal
	why             string
	begun, observed atomic.Int64
}

func (r *refuser) Begin(_ context.Context, request *replica.Request, _ time.Duration, answered func(replica.Answer)) {
	for i := range request.Parts() {
		r.begun.Add(1)
		answered(replica.Answer{Request: request, Index: i, Refusal: r.refusal, Why: r.why})
	}
}

func (r *refuser) Observe(context.Context, replica.Answer, time.Time) { r.observed.Add(1) }

func (r *refuser) Leaving() <-chan struct{} { return make(chan struct{}) }

func (r *refuser) Trail() *trail.Recorder { return trail.NewRecorder("a1", r) }

func (r *refuser) NowMS() int64 { return 0 }

const aLine = `{"hospital":"h1","order_id":"o1","body":{}}` + "\n"

func wardsToken(t testing.TB) (keeper *access.Keeper, token string) {
	dir := t.TempDir()
	token, err := access.Issue(pharmacy.Definition, dir, "ward", []string{"*"}, []access.Role{access.Submitting})
	if err != nil {
		t.Error(err)
	}
	keeper, _ = access.Load(pharmacy.Definition, dir)
	return keeper, token
}

func refusingDoor(t *testing.T, node *refuser) (door http.Handler, token string) {
	definition := new(*pharmacy.Definition)
	definition.Parse = func(_, _ string, body []byte) ([]byte, error) { return body, nil }
	keeper, token := wardsToken(t)
	return New("a", node, &host.Host{Service: service.New(definition, node), Node: node, Keeper: keeper}), token
}

func serve(t *testing.T, node *refuser, w http.ResponseWriter, body io.Reader) {
	door, token := refusingDoor(t, node)
	r := httptest.NewRequest(http.MethodPost, "/v1/stream", body)
	r.Header.Set("Authorization", "Bearer "+token)
	door.ServeHTTP(w, r)
}

// A pipedWriter's writes wait to be read.
type pipedWriter struct {
	*httptest.ResponseRecorder
	pipe io.Writer
}

func (w pipedWriter) Write(p []byte) (int, error) { return w.pipe.Write(p) }

func TestAStreamIsNotReadFarAheadOfAClientThatDoesNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 3 * maxUnanswered
		node := &refuser{refusal: engine.Overloaded}
		answers, pipe := io.Pipe()
		go func() {
			defer pipe.Close()
			serve(t, node, pipedWriter{httptest.NewRecorder(), pipe}, strings.NewReader(strings.Repeat(aLine, lines)))
		}()
		if synctest.Wait(); node.begun.Load() != maxUnanswered {
			t.Errorf("it has taken %d lines", node.begun.Load())
		}
		text, _ := io.ReadAll(answers)
		if got := strings.Count(string(text), `"status":429,"retry_after":1,`); got != lines || node.observed.Load() != lines {
			t.Errorf("of %d lines, %d were refused and %d counted", lines, got, node.observed.Load())
		}
	})
}

func TestALineIsHeldForAWhileIfItsTenantIsMoving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, w, began := &refuser{refusal: engine.Moving}, httptest.NewRecorder(), time.Now()
		serve(t, node, w, strings.NewReader(aLine))
		if !strings.HasPrefix(w.Body.String(), `{"line":1,"status":503,`) || time.Since(began) != 3*time.Second || node.begun.Load() < 2 {
			t.Errorf("after %v and %d tries: %s", time.Since(began), node.begun.Load(), w.Body)
		}
	})
}

func TestARefusalNamesItsCause(t *testing.T) {
	w := httptest.NewRecorder()
	serve(t, &refuser{refusal: engine.Overloaded, why: engine.CauseLane}, w, strings.NewReader(aLine))
	if got := w.Body.String(); !strings.Contains(got, `"status":429`) || !strings.Contains(got, `"cause":"lane_full"`) {
		t.Errorf("got %s", got)
	}
}

func TestOnlyARefusalThatTimeWillEndSaysThatItIsTooEarly(t *testing.T) {
	for refusal, early := range map[engine.Refusal]bool{
		engine.TooNew: true, engine.NotDue: true, engine.TooOld: false, engine.Expired: false, engine.Taken: false,
	} {
		w := httptest.NewRecorder()
		serve(t, &refuser{refusal: refusal}, w, strings.NewReader(aLine))
		if got := w.Body.String(); !strings.Contains(got, `"status":422`) || strings.Contains(got, `"cause":"too_early"`) != early {
			t.Errorf("refusal %d got %s", refusal, got)
		}
	}
}

func TestARefusalThatAnOperatorCanEndHasACause(t *testing.T) {
	for refusal, mayEnd := range map[engine.Refusal]bool{engine.Unserved: true, engine.TooOld: true, engine.Expired: false, engine.Taken: false} {
		w := httptest.NewRecorder()
		serve(t, &refuser{refusal: refusal}, w, strings.NewReader(aLine))
		if got := w.Body.String(); strings.Contains(got, `"cause":`) != mayEnd {
			t.Errorf("refusal %d got %s", refusal, got)
		}
	}
}

func TestAnHTTP1StreamIsAnsweredWhileItIsOpenAndItsConnectionIsNotUsedAgain(t *testing.T) {
	door, token := refusingDoor(t, &refuser{refusal: engine.Overloaded})
	server := httptest.NewServer(door)
	defer server.Close()
	for want, head := range map[int]string{
		http.StatusOK:                   "POST /v1/stream HTTP/1.1\r\nAuthorization: Bearer " + token,
		http.StatusUnauthorized:         "POST /v1/stream HTTP/1.1\r\nAuthorization: Bearer false",
		http.StatusBadRequest:           "POST /v1/stream?x HTTP/1.1\r\nAuthorization: Bearer " + token,
		http.StatusMethodNotAllowed:     "PUT /v1/stream HTTP/1.1\r\nAuthorization: Bearer " + token,
		http.StatusUnsupportedMediaType: "POST /v1/stream HTTP/1.1\r\nContent-Type: text/plain\r\nAuthorization: Bearer " + token,
	} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(30 * time.Second))
		fmt.Fprintf(conn, "%s\r\nHost: a1\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", head, len(aLine), aLine)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatalf("no %d came: %v", want, err)
		}
		if response.StatusCode != want || !response.Close {
			t.Errorf("got %d for %d, and the connection is to be closed: %t", response.StatusCode, want, response.Close)
		}
	}
}

func TestAnHTTP2StreamLeavesItsConnectionOpen(t *testing.T) {
	door, _ := refusingDoor(t, &refuser{})
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/stream", nil)
	r.ProtoMajor = 2
	if door.ServeHTTP(w, r); w.Header().Get("Connection") != "" {
		t.Errorf("got %v", w.Header())
	}
}

func TestLongNamesAreNotKeptWhileTheirAnswersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 1000
		long := strings.Repeat("x", 30<<10)
		body := make([]io.Reader, lines)
		for i, line := 0, `{"hospital":"`+long+`","order_id":"`+long+`","body":{}}`+"\n"; i < lines; i++ {
			body[i] = strings.NewReader(line)
		}
		before := liveBytes()
		answers, pipe := io.Pipe()
		go func() {
			defer pipe.Close()
			serve(t, &refuser{}, pipedWriter{httptest.NewRecorder(), pipe}, io.MultiReader(body...))
		}()
		synctest.Wait()
		if held := liveBytes() - before; held > streamBytes+2*lines*service.RefusalBytes {
			t.Errorf("%d lines hold %d MiB", lines, held>>20)
		}
		if text, _ := io.ReadAll(answers); strings.Count(string(text), `"status":400,"body"`) != lines {
			t.Errorf("got %.200s", text)
		}
	})
}

// A mute replica answers no read.
type mute struct{ refuser }

func (*mute) Do(ctx context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	<-ctx.Done()
	return replica.Answer{Request: request, Refusal: engine.Overloaded}
}

func TestARefusedLineThatWaitsForItsReadIsCountedWithItsGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		node, counted := &mute{}, 0
		keeper, token := wardsToken(t)
		grant, _ := keeper.Check(token)
		before := liveBytes() + stackBytes()
		pipeline := service.New(pharmacy.Definition, node).NewPipeline(ctx, node, time.Minute, func(bytes int) { counted += bytes })
		for range 2000 {
			pipeline.Add(service.Submission{Grant: &grant, Tenant: "h1", ID: "o1", Request: []byte("{}"), Err: io.EOF})
		}
		synctest.Wait()
		if held := liveBytes() + stackBytes() - before; held > int64(counted) || len(pipeline.Ready) > 0 {
			t.Errorf("the lines must wait, and they hold %d KiB where %d are counted", held>>10, counted>>10)
		}
	})
}

func stackBytes() int64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.StackInuse)
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A dispenser ends every task at once, with one record.
type dispenser struct {
	refuser
	record []byte
}

func newDispenser(t testing.TB) *dispenser {
	request, err := pharmacy.Definition.Parse("h017", "o1", []byte(aBody))
	if err != nil {
		t.Fatal(err)
	}
	return &dispenser{record: wire.Marshal(&wire.Task{
		Cell: "a", Admission: 1234567, Position: 1234567, Tenant: "h017", Id: "run-00a1b2c3d4-1234567", Request: request, PlacedBy: "ward",
		AdmittedMs: 1799051400120, EndedMs: 1799051400460, Result: "dispensed", Notes: []byte(`"daily_total":4`), CallNames: "formulary cabinet billing register",
		Calls: []*wire.Call{
			{Reply: []byte(`{"ref":"0123456789abcdef","listed":true,"max_daily":20,"interacts":[],"controlled":false,"price_cents":104}`)},
			{Reply: []byte(`{"ref":"0123456789abcdef","released":true,"remaining":99996}`)}, {Reply: []byte(`{"ref":"0123456789abcdef"}`)}, {},
		},
	})}
}

// Begin answers the last first, and refuses the tasks whose id is "taken" or "excess".
func (d *dispenser) Begin(_ context.Context, request *replica.Request, _ time.Duration, answered func(replica.Answer)) {
	d.begun.Add(1)
	for i := request.Parts() - 1; i >= 0; i-- {
		switch request.Tasks.At(i).ID {
		case "excess":
			answered(replica.Answer{Request: request, Index: i, Refusal: engine.Overloaded, Why: engine.CauseOverload})
		case "disproved":
			answered(replica.Answer{Request: request, Index: i, Record: d.record, Incidents: 1})
		case "taken":
			answered(replica.Answer{Request: request, Index: i, Refusal: engine.Taken})
		default:
			answered(replica.Answer{Request: request, Index: i, Record: d.record})
		}
	}
}

func (d *dispenser) serve(t testing.TB, w http.ResponseWriter, body io.Reader) {
	keeper, token := wardsToken(t)
	r := httptest.NewRequest(http.MethodPost, "/v1/stream", body)
	r.Header.Set("Authorization", "Bearer "+token)
	New("a", d, &host.Host{Service: service.New(pharmacy.Definition, d), Node: d, Keeper: keeper}).ServeHTTP(w, r)
}

const aBody = `{"patient":"c01-p0123","cabinet":"c01","drug":"d0004","quantity":2,"ordered_at":"2027-01-04T08:30:00.12Z"}`

func lineWithID(id string) string {
	return `{"hospital":"h017","order_id":"` + id + `","body":` + aBody + "}\n"
}

func TestLinesShareBatchesAndEachGetsItsOwnAnswer(t *testing.T) {
	kinds := []struct {
		line   string
		status int64
	}{{lineWithID("taken"), 422}, {lineWithID("no id"), 400}, {"{}\n", 400}, {`{"more":1,` + lineWithID("o1")[1:], 400}, {lineWithID("o1"), 200}}
	var body strings.Builder
	want, random := map[int64]int64{}, rand.New(rand.NewPCG(1, 2))
	for number := range int64(5000) {
		kind := kinds[min(random.IntN(200), len(kinds)-1)]
		body.WriteString(kind.line)
		want[number+1] = kind.status
	}
	node, w := newDispenser(t), httptest.NewRecorder()
	node.serve(t, w, strings.NewReader(body.String()))
	for answer := range strings.Lines(w.Body.String()) {
		number := gjson.Get(answer, "line").Int()
		if !gjson.Valid(answer) || gjson.Get(answer, "status").Int() != want[number] {
			t.Fatalf("want %d, got %s", want[number], answer)
		}
		delete(want, number)
	}
	if len(want) > 0 || node.begun.Load() > 200 {
		t.Errorf("%d lines had no answer, and there were %d batches", len(want), node.begun.Load())
	}
}

// BenchmarkARefusedLine is what gate.LineCost stands for.
func BenchmarkARefusedLine(b *testing.B) {
	node, body := newDispenser(b), strings.NewReader(strings.Repeat(lineWithID("excess"), b.N))
	b.ResetTimer()
	node.serve(b, pipedWriter{httptest.NewRecorder(), io.Discard}, body)
}

// BenchmarkALine is the door's own work for a task, with no socket or replica.
func BenchmarkALine(b *testing.B) {
	node, body := newDispenser(b), strings.NewReader(strings.Repeat(lineWithID("run-00a1b2c3d4-1234567"), b.N))
	b.ReportAllocs()
	b.ResetTimer()
	node.serve(b, pipedWriter{httptest.NewRecorder(), io.Discard}, body)
}

// blankLines never end. It counts those that have been read.
type blankLines struct{ read atomic.Int64 }

func (b *blankLines) Read(p []byte) (int, error) {
	b.read.Add(1)
	return copy(p, "\n"), nil
}

func TestAStreamKeepsFewBadLinesAndReadsNoneOnceItsClientHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		door, token := refusingDoor(t, &refuser{})
		ctx, hangUp := context.WithCancel(t.Context())
		lines := &blankLines{}
		r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/stream", io.LimitReader(lines, 100_000))
		r.Header.Set("Authorization", "Bearer "+token)
		answers, pipe := io.Pipe()
		go door.ServeHTTP(pipedWriter{httptest.NewRecorder(), pipe}, r)
		synctest.Wait()
		waiting := lines.read.Load()
		hangUp()
		answers.Close()
		if synctest.Wait(); waiting > 2000 || lines.read.Load() > waiting+1 {
			t.Errorf("it read %d lines ahead of its client, and %d in all", waiting, lines.read.Load())
		}
	})
}

func TestALineSaysThatItsTaskHasIncidents(t *testing.T) {
	w := httptest.NewRecorder()
	newDispenser(t).serve(t, w, strings.NewReader(lineWithID("o1")+lineWithID("disproved")))
	for _, want := range []string{`{"line":1,"status":200,"body"`, `{"line":2,"incidents":1,"status":200,"body"`} {
		if !strings.Contains(w.Body.String(), want) {
			t.Errorf("%s lacks %s", w.Body, want)
		}
	}
}

// A recording replica has a trail, whose batches wait for stored to be closed.
type recording struct {
	*dispenser
	trail  *trail.Recorder
	stored chan struct{}
}

func newRecording(t *testing.T) *recording {
	r := &recording{dispenser: newDispenser(t), stored: make(chan struct{})}
	r.trail = trail.NewRecorder("a1", r)
	return r
}

func (r *recording) Trail() *trail.Recorder { return r.trail }

func (r *recording) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	<-r.stored
	return replica.Answer{Request: request}
}

// ask is made with another token than the one that placed the dispenser's task.
func (r *recording) ask(t *testing.T, w http.ResponseWriter, method, path, body string) {
	door, token := doorOf(t, r)
	request := httptest.NewRequest(method, path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	door.ServeHTTP(w, request)
}

func TestAnotherTokensResendIsShownOnlyOnceItIsInTheTrailAndHoldsUpNoOtherLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, w := newRecording(t), httptest.NewRecorder()
		go node.trail.Run(t.Context())
		go node.ask(t, w, http.MethodPost, "/v1/stream", lineWithID("excess")+lineWithID("o1"))
		if synctest.Wait(); !strings.Contains(w.Body.String(), `"line":1`) || strings.Contains(w.Body.String(), `"line":2`) {
			t.Errorf("before the trail has it: %s", w.Body)
		}
		close(node.stored)
		if synctest.Wait(); !strings.Contains(w.Body.String(), `"line":2,"status":200`) {
			t.Errorf("afterwards: %s", w.Body)
		}
	})
}

func TestALongLineAndABadOverrideAreAmongTheirHospitalsRefusals(t *testing.T) {
	node := newRecording(t)
	node.ask(t, httptest.NewRecorder(), http.MethodPost, "/v1/stream", `{"hospital":"h1","order_id":"o1","body":{"patient":"`+strings.Repeat("x", 200_000)+`"}}`)
	node.ask(t, httptest.NewRecorder(), http.MethodPut, anOrder+"/override", `{}`)
	if listed := node.trail.RecentlyRefused(func(tenant string) bool { return tenant == "h1" }); len(listed) != 2 || listed[1].ID != "o1" {
		t.Errorf("it has %+v", listed)
	}
}
