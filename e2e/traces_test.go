package e2e

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	otlp "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/lab/history"
)

// traceA1 restarts a1 with a collector of its own. The function that it returns
// stops a1, and gives all that the collector was sent.
func (c *cell) traceA1() (collect func() []byte) {
	var mutex sync.Mutex
	var received []byte
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // One cut short fails to decode.
		mutex.Lock()
		defer mutex.Unlock()
		received = append(received, body...) // Protobuf messages merge when joined.
	}))
	c.t.Cleanup(collector.Close)

	must(c.t, c.Stop("a1"))
	log, err := os.OpenFile(c.LogFile("a1"), os.O_APPEND|os.O_WRONLY, 0)
	must(c.t, err)
	defer log.Close()
	argv := c.Nodes()[0].Command
	a1 := exec.CommandContext(c.t.Context(), argv[0], argv[1:]...)
	a1.Env, a1.Stderr = append(os.Environ(), "OTEL_EXPORTER_OTLP_ENDPOINT="+collector.URL), log
	must(c.t, a1.Start())
	c.awaitProbe("a1", "/readyz", 200, "ok")

	return func() []byte {
		must(c.t, a1.Process.Signal(syscall.SIGTERM))
		must(c.t, a1.Wait())
		mutex.Lock()
		defer mutex.Unlock()
		return received
	}
}

func TestAnOrdersCallsJoinItsCallersTrace(t *testing.T) {
	const traceID, callerID = "0af7651916cd43dd8448eb211c80319c", "b7ad6b7169203331"
	c := startCell(t)
	collect := c.traceA1()
	for flags, order := range map[string]history.Request{"01": newOrder("o-1", "p1", "d0003", 1), "00": newOrder("o-unsampled", "p2", "d0001", 1)} {
		insist(func() answer {
			return c.caller.put("a1", order, "Prefer", "wait=100", "traceparent", "00-"+traceID+"-"+callerID+"-"+flags)
		})
	}

	var traces otlp.TracesData
	must(t, proto.Unmarshal(collect(), &traces))
	spans := map[string]*otlp.Span{}
	for _, batch := range traces.ResourceSpans {
		for _, span := range batch.ScopeSpans[0].Spans {
			if span.Name == "order" && len(span.Attributes) == 0 {
				continue // An attempt that was told to come again.
			}
			if spans[span.Name] != nil || hex.EncodeToString(span.TraceId) != traceID {
				t.Errorf("a span too many: %v", span)
			}
			spans[span.Name] = span
		}
	}
	if len(spans) != 5 || hex.EncodeToString(spans["order"].GetParentSpanId()) != callerID {
		t.Fatalf("want the order under its caller, and four calls: %v", spans)
	}
	for system, after := range map[string]string{"formulary": "", "cabinet": "formulary", "billing": "cabinet", "register": "cabinet"} {
		span := spans[system]
		took := time.Duration(span.EndTimeUnixNano - span.StartTimeUnixNano)
		if !slices.Equal(span.ParentSpanId, spans["order"].SpanId) || took <= 0 || span.StartTimeUnixNano < spans[after].GetEndTimeUnixNano() {
			t.Errorf("%s should be under the order, take some time, and follow %q: %v", system, after, span)
		}
	}
	c.auditAllAcknowledged()
}
