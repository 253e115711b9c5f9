package health

import (
	"errors"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/setup/config"
)

const (
	// freshFor bounds how often a core is looked at, however many ask: the metrics
	// and the health checks take no token.
	freshFor = 250 * time.Millisecond
	patience = 2 * time.Second
)

// ErrStuck means that a core has stopped, or is held up by its disk or its machine.
var ErrStuck = errors.New("the node is not responding")

// Watch shares each reading of a core among all who ask at about the same time.
// It is safe for concurrent use.
type Watch[T any] struct {
	read func() *T

	mutex  sync.Mutex
	latest *reading[T]
}

type reading[T any] struct {
	done chan struct{}
	// These are set before done is closed.
	value *T
	at    time.Time
}

// NewWatch takes a function that may block for good, and returns nil if the core has stopped.
func NewWatch[T any](read func() *T) *Watch[T] { return &Watch[T]{read: read} }

// Read returns a fresh reading, which must not be changed, or soon gives ErrStuck.
func (w *Watch[T]) Read() (*T, error) {
	r := w.current()
	select {
	case <-r.done:
		if r.value != nil {
			return r.value, nil
		}
	case <-time.After(patience):
	}
	return nil, ErrStuck
}

func (w *Watch[T]) current() *reading[T] {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.latest == nil || w.latest.stale() {
		r := &reading[T]{done: make(chan struct{})}
		w.latest = r
		go func() {
			defer close(r.done)
			r.value = w.read()
			r.at = time.Now()
		}()
	}
	return w.latest
}

func (r *reading[T]) stale() bool {
	select {
	case <-r.done:
		return time.Since(r.at) > freshFor
	default:
		return false
	}
}

// Node is a running replica.
type Node interface {
	View(look func(*replica.Replica), scan func(*engine.View)) bool
	Deployment() *config.Deployment
}

// WatchReplica returns a watch on a replica of that cell.
func WatchReplica(node Node, deployment *config.Deployment, cell *config.Cell) *Watch[Report] {
	systems := deployment.CalledBy(cell.Name)
	return NewWatch(func() (v *Report) {
		var records [][]byte
		look := func(core *replica.Replica) { v = read(core, node.Deployment(), cell, systems) }
		scan := func(view *engine.View) { records = view.LatestRecords(sampledRecords) }
		if !node.View(look, scan) {
			return nil
		}
		now := time.Now()
		v.AtMS = now.UnixMilli()
		v.measure(deployment.App, records, now)
		return v
	})
}
