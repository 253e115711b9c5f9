// Package stall keeps a node's own account of the moments in which it was held up, so that
// a slow second can name its cause. It decides nothing.
package stall

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Least is the shortest delay that counts as a stall.
const Least = 25 * time.Millisecond

// The kinds of stall.
const (
	// Loop is one turn of the core that took long, because it had much to do or lost its processor.
	Loop = "loop"
	// Engine is one job of a replica's engine, which holds up its votes and answers but not its loop.
	Engine = "engine"
	// Processor is a core that overslept: the machine did not run it.
	Processor = "processor"
	// Sync is one write of the log.
	Sync = "sync"
	// Collection is a pause of the whole process for the garbage collector.
	Collection = "collection"
	// Link is a silence of another node. If that node has no stall of its own then, the network had.
	Link = "link"
)

// Kinds lists them.
func Kinds() []string { return []string{Loop, Engine, Processor, Sync, Collection, Link} }

const (
	kept    = 32
	keptFor = time.Minute
)

// Stall is one delay, which is over.
type Stall struct {
	Kind string `json:"kind"`
	// Peer is the other end of a Link.
	Peer  string    `json:"peer,omitempty"`
	Began time.Time `json:"began"`
	MS    int64     `json:"ms"`
}

// Log has a node's stalls. It is safe for concurrent use.
type Log struct {
	// QuietGap is the longest silence of an idle link that is well. Set it before any link is watched.
	QuietGap time.Duration

	// work has the kinds that are a thread's work, and is never changed.
	work map[string]*work

	mu     sync.Mutex
	recent []Stall
	totals map[string]time.Duration
	// awakeSince is the end of the latest stall that kept the node from reading its links.
	awakeSince time.Time
	lines      *rate.Limiter
}

// NewLog returns an empty log.
func NewLog() *Log {
	return &Log{work: map[string]*work{Loop: {}, Engine: {}, Sync: {}}, totals: map[string]time.Duration{}, lines: rate.NewLimiter(2, 20)}
}

type work struct{ count, nanoseconds atomic.Int64 }

// EachWork tells how many turns, jobs and writes there have been, however short, and how long they took together.
func (l *Log) EachWork(visit func(kind string, count uint64, took time.Duration)) {
	for kind, w := range l.work {
		visit(kind, uint64(w.count.Load()), time.Duration(w.nanoseconds.Load()))
	}
}

// Note takes a delay, and keeps it if it was long enough to be a stall.
func (l *Log) Note(kind string, began, ended time.Time) { l.note(kind, "", began, ended) }

func (l *Log) note(kind, peer string, began, ended time.Time) {
	took := ended.Sub(began)
	if w := l.work[kind]; w != nil {
		w.count.Add(1)
		w.nanoseconds.Add(int64(took))
	}
	if took < Least {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if kind == Loop || kind == Processor {
		l.awakeSince = ended
	} else if kind == Link && began.Before(l.awakeSince) {
		return
	}
	l.totals[kind] += took
	l.recent = append(l.recent[max(0, len(l.recent)+1-kept):], Stall{kind, peer, began, took.Milliseconds()})
	if l.lines.Allow() {
		// The caller is often the loop, which must not wait for whoever reads the node's output.
		go slog.Info("stall", "kind", kind, "peer", peer, "began", began, "ms", took.Milliseconds())
	}
}

// Recent returns the latest stalls of the past minute.
func (l *Log) Recent() []Stall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.recent), func(s Stall) bool {
		return time.Since(s.Began) > keptFor+time.Duration(s.MS)*time.Millisecond
	})
}

// Totals returns how long the stalls of each kind have lasted in all.
func (l *Log) Totals() map[string]time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.totals)
}
