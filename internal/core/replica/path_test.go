package replica_test

import (
	"fmt"
	"io"
	"log"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

var pathReplies = map[string]string{
	"formulary": `{"ref":"0123456789abcdef","listed":true,"max_daily":9999,"interacts":[],"controlled":false,"price_cents":105}`,
	"cabinet":   `{"ref":"0123456789abcdef","released":true,"remaining":99990}`,
	"billing":   `{"ref":"0123456789abcdef"}`,
}

// A path is the cores of a cell and its shims. Each has one turn a millisecond, and all that they say
// to each other is encoded and decoded. Disks and outside systems take no time.
type path struct {
	now      time.Duration
	replicas [replica.Size + 1]*replica.Replica
	shims    map[string]*shim.Shim
	answered int
	bytes    map[string]int
}

func (p *path) clock() time.Time { return time.Unix(1_800_000_000, 0).Add(p.now) }

func newPath(b *testing.B) *path {
	const dayMS = 86_400_000
	p := &path{shims: map[string]*shim.Shim{}, bytes: map[string]int{}}
	for id := uint64(1); id <= replica.Size; id++ {
		var err error
		p.replicas[id], err = replica.New(replica.Config{
			ID: id, Cell: "a", Rules: pharmacytest.Rules, Incarnation: 100 + id, Election: 400 * time.Millisecond, Silence: time.Second, KeepLogBytes: 1 << 20,
			Settings: &wire.Settings{WindowMs: dayMS, AheadMs: dayMS, DeadlineMs: 30_000, RetentionMs: 7 * dayMS, MaxInFlight: 1 << 15, CallTicks: 50},
			Logger:   &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
		}, replica.Saved{Disk: enginetest.Disk{}, Charter: true})
		if err != nil {
			b.Fatal(err)
		}
	}
	for i, system := range engine.Systems(pharmacytest.Rules) {
		p.shims["shim-"+system] = shim.New(shim.Config{
			Name: "shim-" + system, System: system, Cells: []string{"a"}, Incarnation: [2]uint64{uint64(i)}, Silence: time.Second,
		}, nil)
		p.shims["shim-"+system].Front(shim.Instance{Ordered: true, Silence: time.Second, Call: 5 * time.Second})
	}
	for p.now < 3*time.Second {
		p.turn()
	}
	clear(p.bytes)
	return p
}

func carry[M any, P interface {
	*M
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](p *path, link string, sent P) P {
	encoded, received := wire.Marshal(sent), P(new(M))
	p.bytes[link] += len(encoded)
	if err := received.UnmarshalVT(encoded); err != nil {
		panic(err)
	}
	return received
}

func (p *path) turn() {
	p.now += time.Millisecond
	for id := uint64(1); id <= replica.Size; id++ {
		p.replicas[id].Advance(p.now, p.clock())
		for p.flushReplica(id) {
		}
	}
	for _, system := range engine.Systems(pharmacytest.Rules) {
		p.flushShim(p.shims["shim-"+system])
	}
}

func (p *path) flushReplica(id uint64) (more bool) {
	r := p.replicas[id]
	effects := r.Flush()
	for _, answer := range effects.Answers {
		if answer.Record != nil {
			p.answered++
		}
	}
	for _, out := range effects.Peers {
		p.replicas[out.To].FromPeer(id, carry(p, "peers", out.Message))
	}
	for _, out := range effects.Shims {
		p.shims[out.To].FromReplica(0, id, carry(p, "votes", out.Message))
	}
	if write := effects.Log; write != nil {
		for _, entry := range write.Entries {
			p.bytes["logs"] += len(entry.Data)
		}
		r.LogWritten()
	}
	if effects.Checkpoint != nil {
		r.CheckpointWritten() // No subject comes back, so the disk need not keep anything.
	}
	if effects.Job != nil {
		effects.Job.Run()
		r.JobDone()
	}
	return effects.Job != nil
}

func (p *path) flushShim(s *shim.Shim) {
	s.Advance(p.now)
	effects := s.Flush()
	for _, dial := range effects.Dial {
		s.Connected(dial.Connection)
	}
	for _, calls := range effects.Forward {
		for _, vote := range calls.Votes {
			s.FromOutside(calls.On, &wire.Reply{Call: vote.Call, Body: []byte(pathReplies[s.System])})
		}
	}
	for _, out := range effects.Replicas {
		p.replicas[out.To].FromShim(s.Name, s.System, carry(p, "reports", out.Message))
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkThePath counts what an order with three calls costs all the cores together, five engines
// included. Orders come to each replica in turn, from 140 senders in turn, so no two share a run.
func BenchmarkThePath(b *testing.B) {
	for _, perMS := range []int{1, 30} {
		b.Run(fmt.Sprint(perMS*1000, " a second"), func(b *testing.B) {
			p, requests := newPath(b), make([]*replica.Request, b.N)
			for n := range requests {
				admit, _ := pharmacytest.Admit(pharmacy.Order{
					Hospital: fmt.Sprintf("h%03d", n%140), OrderID: fmt.Sprint("0123456789-", n), Patient: fmt.Sprint("p", n),
					Cabinet: fmt.Sprint("c", n%23), Drug: fmt.Sprint("d", n%397), Quantity: 1, OrderedAt: p.clock().Format(time.RFC3339),
				})
				admit.By = "ehr-" + admit.Tenant
				requests[n] = replica.TaskRequest(admit)
			}
			b.ReportAllocs()
			b.ResetTimer()
			began, until := cpuTime(), p.now+time.Duration(b.N/perMS)*time.Millisecond+10*time.Second
			for n := 0; p.answered < b.N; p.turn() {
				for end := min(n+perMS, b.N); n < end; n++ {
					p.replicas[n%replica.Size+1].Submit(requests[n])
				}
				if p.now > until {
					b.Fatalf("only %d of %d orders have ended", p.answered, b.N)
				}
			}
			b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
			for link, bytes := range p.bytes {
				b.ReportMetric(float64(bytes)/float64(b.N), link+"-B/op")
			}
		})
	}
}
