package load

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"
)

const (
	// fakeCellVariable makes the test binary a fake cell, so that its CPU is not counted as the player's.
	fakeCellVariable = "UNIDOSE_FAKE_CELL"
	// A fake replica writes its answers once a fakeBeat. An order takes 340 ms on average, as a real one does.
	fakeBeat             = 2 * time.Millisecond
	fewestBeats, maxBeat = 70, 270
	// fakeRecord is as long as a real one. It ends with the time that the replica held the order, in µs.
	fakeRecord = `{"hospital":"h017","order_id":"00a1b2c3d4-1234567","patient":"c01-p0123","cabinet":"c01","drug":"d0004",` +
		`"quantity":2,"ordered_at":"2027-01-04T08:30:00.12Z","cell":"a","admission":1234567,"position":1234567,` +
		`"admitted_at":"2027-01-04T08:30:00.12Z","state":"dispensed","daily_total":4,"placed_by":"default","replies":{` +
		`"formulary":{"ref":"0123456789abcdef","listed":true,"max_daily":20,"interacts":[],"controlled":false,"price_cents":104},` +
		`"cabinet":{"ref":"0123456789abcdef","released":true,"remaining":99996},"billing":{"ref":"0123456789abcdef"}},"held_us":`
)

// fakeCell is what the fake's process prints.
type fakeCell struct {
	URLs        []string
	Certificate []byte
}

func TestMain(m *testing.M) {
	if os.Getenv(fakeCellVariable) == "" {
		os.Exit(m.Run())
	}
	var cell fakeCell
	for i := range 5 {
		server := httptest.NewUnstartedServer(fakeReplica(i == 0))
		server.EnableHTTP2 = true
		server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 8192, MaxReadFrameSize: 16 << 10}
		server.Config.ErrorLog = log.New(io.Discard, "", 0)
		server.StartTLS()
		cell = fakeCell{append(cell.URLs, server.URL), server.Certificate().Raw}
	}
	json.NewEncoder(os.Stdout).Encode(cell)
	io.Copy(io.Discard, os.Stdin)
}

func fakeReplica(leads bool) http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if leads {
			w.Header().Set("Unidose-Role", "leader")
		}
	})
	routes.HandleFunc("/v1/stream", fakeStream)
	routes.HandleFunc("/v1/hospitals/", func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		if r.Method == http.MethodPut {
			time.Sleep(time.Duration(drawBeats()) * fakeBeat)
		}
		fmt.Fprint(w, fakeRecord, time.Since(began).Microseconds(), "}")
	})
	return routes
}

func drawBeats() int { return fewestBeats + rand.N(maxBeat-fewestBeats) }

func fakeStream(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/x-ndjson")
	w.(http.Flusher).Flush()
	type held struct {
		line  int
		since time.Time
	}
	var mu sync.Mutex
	due, began, beat := map[int][]held{}, time.Now(), 0
	go func() {
		lines := bufio.NewScanner(r.Body)
		lines.Buffer(make([]byte, 64<<10), 64<<10)
		for line := 1; lines.Scan(); line++ {
			mu.Lock()
			at := beat + drawBeats()
			due[at] = append(due[at], held{line, time.Now()})
			mu.Unlock()
		}
	}()
	for text := []byte(nil); r.Context().Err() == nil; text = text[:0] {
		time.Sleep(fakeBeat - time.Since(began)%fakeBeat)
		mu.Lock()
		for now := time.Now(); beat < int(now.Sub(began)/fakeBeat); beat++ {
			for _, order := range due[beat] {
				text = strconv.AppendInt(append(text, `{"line":`...), int64(order.line), 10)
				text = strconv.AppendInt(append(text, `,"status":200,"body":`+fakeRecord...), now.Sub(order.since).Microseconds(), 10)
				text = append(text, "}}\n"...)
			}
			delete(due, beat)
		}
		mu.Unlock()
		if len(text) > 0 {
			w.Write(text)
			w.(http.Flusher).Flush()
		}
	}
}
