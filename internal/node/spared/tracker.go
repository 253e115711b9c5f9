// Package spared is the shell around package succession. A Tracker follows each name of a cell to the
// machine that holds it, and a Post is one such machine's own part: its word, and what it keeps on disk.
package spared

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A Tracker is safe for concurrent use.
type Tracker struct {
	ctx      context.Context
	identity *keys.Identity
	// machine and cell are empty in a node that is of no cell.
	machine, cell string
	seated        atomic.Pointer[config.Deployment]
	passWord      atomic.Pointer[func(string, *wire.Word)]

	mutex sync.Mutex
	file  *config.Deployment
	// These two are by cell, and listening has what ends each goroutine that hears a machine.
	holders   map[string]*wire.Holders
	hearsay   map[string]succession.Hearsay
	listening map[speaker]context.CancelFunc
	briefing  transport.Briefing
	// changed is closed, and replaced, with seated.
	changed chan struct{}
}

type speaker struct{ cell, machine, address string }

// NewTracker returns one that listens until ctx ends. Configure must come next.
func NewTracker(ctx context.Context, identity *keys.Identity) *Tracker {
	return &Tracker{
		ctx: ctx, identity: identity, changed: make(chan struct{}),
		holders: map[string]*wire.Holders{}, hearsay: map[string]succession.Hearsay{}, listening: map[speaker]context.CancelFunc{},
	}
}

// Configure takes a version of the configuration, and the names of the cells to follow.
func (t *Tracker) Configure(file *config.Deployment, cells []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	listening := map[speaker]context.CancelFunc{}
	for _, cell := range file.Cells {
		for _, machine := range cell.Machines() {
			s := speaker{cell.Name, machine.Name, machine.Peer}
			if machine.Name == t.machine || !slices.Contains(cells, cell.Name) {
				continue
			}
			if listening[s] = t.listening[s]; listening[s] == nil {
				var ctx context.Context
				ctx, listening[s] = context.WithCancel(t.ctx)
				go t.listen(ctx, s)
			}
			delete(t.listening, s)
		}
	}
	for _, stop := range t.listening {
		stop()
	}
	t.file, t.listening = file, listening
	t.publish()
}

// Deployment returns the configuration with each name at the machine that holds it.
func (t *Tracker) Deployment() *config.Deployment { return t.seated.Load() }

// Watch calls changed with the Deployment at once, and then whenever that changes, until ctx ends.
func (t *Tracker) Watch(ctx context.Context, changed func(*config.Deployment)) {
	for {
		t.mutex.Lock()
		next := t.changed
		t.mutex.Unlock()
		changed(t.Deployment())
		select {
		case <-next:
		case <-ctx.Done():
			return
		}
	}
}

func (t *Tracker) publish() {
	t.seated.Store(t.file.Seated(t.holders))
	close(t.changed)
	t.changed = make(chan struct{})
}

func (t *Tracker) listen(ctx context.Context, s speaker) {
	for ; ctx.Err() == nil; sleep.For(ctx, succession.WordGap/2) {
		conn, err := transport.Dial(ctx, t.identity, s.machine, s.address, transport.Words)
		if err != nil {
			continue // A machine that is lost for good is no news.
		}
		for word := new(wire.Word); ctx.Err() == nil && conn.Receive(word) == nil; word = new(wire.Word) {
			t.hear(s.cell, conn, word)
		}
		conn.Close()
		t.mutex.Lock()
		delete(t.hearsay[s.cell], s.machine)
		t.mutex.Unlock()
	}
}

func (t *Tracker) hear(cell string, conn *transport.Conn, word *wire.Word) {
	if t.takeWord(cell, conn, word) && cell == t.cell {
		if pass := t.passWord.Load(); pass != nil {
			(*pass)(conn.Name, word)
		}
	}
}

func (t *Tracker) takeWord(name string, conn *transport.Conn, word *wire.Word) (believed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	cell, err := t.Deployment().Cell(name)
	if err != nil || word.Cell != name || !t.briefing.Hear(conn) {
		return false
	}
	if t.hearsay[name] == nil {
		t.hearsay[name] = succession.Hearsay{}
	}
	if t.hearsay[name][conn.Name] = word; name == t.cell {
		t.adopt(name, succession.Later(cell.Holders, word.Holders))
	} else {
		t.adopt(name, t.hearsay[name].Attested(cell.Holders))
	}
	return true
}

func (t *Tracker) knowsHoldersOf(cell string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.holders[cell] != nil
}

// heard returns the words of the machines of its own cell.
func (t *Tracker) heard() succession.Hearsay {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.hearsay[t.cell])
}

func (t *Tracker) adopt(name string, holders *wire.Holders) {
	was, err := t.Deployment().Cell(name)
	if err != nil || succession.Compare(holders, was.Holders) == 0 {
		return
	}
	t.holders[name] = holders
	t.publish()
	for i, replica := range was.Seated(holders).Replicas {
		if earlier := was.Replicas[i].Machine(); earlier != replica.Machine() {
			slog.Info("a name has a new machine", "name", replica.Name, "machine", replica.Machine(), "earlier", earlier)
		}
	}
}
