package server

import (
	"bufio"
	"context"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/gate"
	"larchfield.example/unidose/internal/node/metrics"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/pharmacy"
)

// attendLines is a door whose messages are lines. The replica accepts one that begins with "good", and refuses "taken".
func attendLines(ctx context.Context, conn *host.Conn) {
	gate.From(ctx).Admit("somebody")
	node := observedNode{Node: &replicad.Node{}, answers: metrics.NewAnswers(pharmacy.Definition)}
	request := replica.TaskRequest(&wire.Admit{})
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		conn.Digested()
		switch line := lines.Text(); {
		case strings.HasPrefix(line, "good"):
			node.Observe(ctx, replica.Answer{Request: request}, time.Now())
		case line == "taken":
			node.Observe(ctx, replica.Answer{Request: request, Refusal: engine.Taken}, time.Now())
		}
	}
}

func TestATCPDoorReadsSlowlyOnlyWhatLeadsToNoTask(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // for a small allowance
	allowance, padding := int(gate.WastePerSecond()/gate.RequestCost), strings.Repeat("x", 10<<10)
	for name, c := range map[string]struct {
		text   string
		slowed bool
	}{
		"good messages":              {strings.Repeat("good\n", 5*allowance), false},
		"long good messages":         {strings.Repeat("good"+padding+"\n", 100), false},
		"flawed messages":            {strings.Repeat("flawed\n", 5*allowance), true},
		"a few long flawed messages": {strings.Repeat(padding+"\n", 100), true},
		"messages that are refused":  {strings.Repeat("taken\n", 5*allowance), true},
		"flawed among good":          {strings.Repeat("flawed\ngood\n", 5*allowance), true},
	} {
		synctest.Test(t, func(t *testing.T) {
			listener := make(pipeListener)
			go new(host.Host).Serve(t.Context(), host.TCPDoor{Attend: attendLines}, gate.Guard(listener, httpsLimits))
			ours, theirs := net.Pipe()
			defer ours.Close()
			listener <- theirs
			began := time.Now()
			if _, err := io.WriteString(ours, c.text); err != nil {
				t.Fatal(err)
			}
			if took := time.Since(began); c.slowed && took < 2*time.Second || !c.slowed && took != 0 {
				t.Errorf("%s took %v", name, took)
			}
			time.Sleep(time.Minute) // of the test's own clock, for the last debt to be paid
		})
	}
}
