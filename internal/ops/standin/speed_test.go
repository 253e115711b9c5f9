package standin

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/sys/garbage"
)

// TestMain lets BenchmarkOrders give each stand-in a process, whose CPU time is then its own.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "serve" {
		os.Exit(m.Run())
	}
	if err := serveUntilInputEnds(os.Args[2], os.Args[3]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func serveUntilInputEnds(system, logPath string) error {
	if dir := os.Getenv("STANDIN_PROFILES"); dir != "" {
		file, err := os.Create(filepath.Join(dir, system+".prof"))
		if err != nil {
			return err
		}
		pprof.StartCPUProfile(file)
		defer pprof.StopCPUProfile()
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fmt.Println(listener.Addr())
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	garbage.CollectLazily(garbage.StandinHeapBytes)
	return Serve(ctx, listener, specOf(system), modelOf(specOf(system)), logPath)
}

// BenchmarkOrders feeds the four stand-ins an order's calls over TCP, for five seconds at each rate.
// It reports their CPU time, and how long after its latency a reply was read. Run it with -benchtime 1x.
// If STANDIN_PROFILES names a folder, each stand-in writes a CPU profile there.
func BenchmarkOrders(b *testing.B) {
	callsPerOrder := map[string]float64{"formulary": 1, "cabinet": 0.99, "billing": 0.85, "register": 0.1}
	for _, rate := range []float64{3000, 15_000, 130_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) {
			const seconds = 5
			var feeders sync.WaitGroup
			var mu sync.Mutex
			var cpu time.Duration
			var late []float64
			for system, share := range callsPerOrder {
				feeders.Go(func() {
					spent, lateMS := feed(b, system, rate*share, int(rate*share*seconds))
					mu.Lock()
					defer mu.Unlock()
					cpu, late = cpu+spent, append(late, lateMS...)
				})
			}
			if feeders.Wait(); b.Failed() {
				return
			}
			slices.Sort(late)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(cpu.Microseconds())/(rate*seconds), "cpu-µs/order")
			b.ReportMetric(late[len(late)/2], "late-p50-ms")
			b.ReportMetric(late[len(late)*99/100], "late-p99-ms")
		})
	}
}

// feed writes about once a millisecond, as a shim does.
func feed(b *testing.B, system string, rate float64, calls int) (cpu time.Duration, lateMS []float64) {
	logPath := filepath.Join(b.TempDir(), system+".jsonl")
	child := exec.CommandContext(b.Context(), os.Args[0], "serve", system, logPath)
	child.Stderr = os.Stderr
	input, _ := child.StdinPipe()
	output, _ := child.StdoutPipe()
	var address string
	if err := child.Start(); err != nil {
		b.Error(err)
		return
	}
	fmt.Fscan(output, &address)
	socket, err := net.Dial("tcp", address)
	if err != nil {
		b.Error(err)
		return
	}
	defer socket.Close()

	const idPrefix = "h0017/run-"
	start, sent, answered := time.Now(), make([]time.Duration, calls), make([]time.Duration, calls)
	var reading sync.WaitGroup
	reading.Go(func() {
		lines := bufio.NewScanner(socket)
		lines.Buffer(make([]byte, 1<<20), 0)
		for left := calls; left > 0 && lines.Scan(); left-- {
			number, _ := strconv.Atoi(string(lines.Bytes()[len(`{"call":"`+idPrefix):][:8]))
			answered[number] = time.Since(start)
		}
	})
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	hospitals, drugs := rand.NewZipf(random, 1.01, 1, 6099), rand.NewZipf(random, 1.01, 1, 1999)
	var batch []byte
	for next := 0; next < calls; time.Sleep(time.Millisecond) {
		first, due := next, min(int(time.Since(start).Seconds()*rate), calls)
		for batch = batch[:0]; next < due; next++ {
			batch = fmt.Appendf(batch, `{"call":"`+idPrefix+`%08d/cabinet","request":{"hospital":"h%04d","order_id":"run-%08[1]d",`+
				`"cabinet":"c%02[3]d","drug":"d%04d","quantity":2,"patient":"p%06d","daily_total":4}}`+"\n",
				next, hospitals.Uint64(), random.IntN(40), drugs.Uint64(), random.IntN(1e6))
		}
		for now := time.Since(start); first < next; first++ {
			sent[first] = now
		}
		socket.Write(batch)
	}
	reading.Wait()
	input.Close()
	if err := child.Wait(); err != nil {
		b.Error(err)
		return
	}

	err = history.Each(logPath, func(action *outside.Action) {
		number, _ := strconv.Atoi(action.Call[len(idPrefix):][:8])
		lateMS = append(lateMS, (answered[number]-sent[number]).Seconds()*1000-action.LatencyMS)
	})
	if err != nil || len(lateMS) != calls || slices.Min(lateMS) < 0 {
		b.Errorf("%s logged %d of %d calls, or a reply was early or missing: %v", system, len(lateMS), calls, err)
	}
	return child.ProcessState.UserTime() + child.ProcessState.SystemTime(), lateMS
}
