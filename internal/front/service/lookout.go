package service

import (
	"context"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/events"
	"larchfield.example/unidose/internal/core/replica"
)

const (
	// Looks are at least minLookGap apart. One comes after maxLookGap even with no news, to find a replica that is cut off.
	minLookGap, maxLookGap = 2 * time.Millisecond, 250 * time.Millisecond
	// idleLooks outlast the moment between a reader's answer and its next request.
	idleLooks = 100
	// Beyond maxLookSlots, it is cheaper for each reader to look for itself.
	maxLookSlots = 1 << 16
)

// A Herald is a Replica that says when to look for events.
type Herald interface {
	// News gets a value whenever the engine's NewsMark has changed.
	News() <-chan struct{}
}

// A lookout reads the end of the log of events for all of a replica's waiting readers, and stirs those who have
// something to look at. So a reader costs nothing while it waits, and the engine knows of none.
type lookout struct {
	replica Replica

	mu sync.Mutex
	// watchers is by tenant.
	watchers map[string]map[chan struct{}]bool
	running  bool
}

// watch returns a channel that gets a value whenever the tenant may have a new event, or its reader another answer.
func (l *lookout) watch(tenant string) (_ <-chan struct{}, stop func()) {
	stirred := make(chan struct{}, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.watchers[tenant] == nil {
		l.watchers[tenant] = map[chan struct{}]bool{}
	}
	if l.watchers[tenant][stirred] = true; !l.running {
		l.running = true
		go l.run()
	}
	return stirred, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if delete(l.watchers[tenant], stirred); len(l.watchers[tenant]) == 0 {
			delete(l.watchers, tenant)
		}
	}
}

// A sight is what one look saw. A move, a restore and a token's end are all acts.
type sight struct {
	clear      bool
	last, acts uint64
}

func (l *lookout) run() {
	var seen sight
	var news <-chan struct{}
	if herald, ok := l.replica.(Herald); ok {
		news = herald.News()
	}
	for idle := 0; l.goesOn(&idle); time.Sleep(minLookGap) {
		seen = l.look(seen)
		select {
		case <-news:
		case <-time.After(maxLookGap):
		}
	}
}

func (l *lookout) goesOn(idle *int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if *idle++; len(l.watchers) > 0 {
		*idle = 0
	}
	l.running = *idle < idleLooks
	return l.running
}

// look stirs everyone unless it can tell whom the changes concern. It need not wait to be confirmed, since each reader's own look is.
func (l *lookout) look(before sight) (now sight) {
	answer := l.replica.Do(context.Background(), &replica.Request{
		Fetch: true,
		Read:  always(func(e *engine.Engine) { now.acts = e.ActCount() }),
		Scan: func(view *engine.View) {
			if now.last = view.Entries.Last(); !before.clear || now.acts != before.acts || now.last-before.last > maxLookSlots {
				l.stirAll()
				return
			}
			for slot := before.last + 1; slot <= now.last; slot++ {
				item, _ := view.Entries.Peek(slot)
				if tenant, isEvent := events.TenantOf(&item); isEvent {
					l.mu.Lock()
					l.stir(tenant)
					l.mu.Unlock()
				}
			}
		},
	}, time.Second)
	if now.clear = !answer.Unavailable && answer.Refusal == engine.Accepted; !now.clear {
		l.stirAll()
	}
	return now
}

func (l *lookout) stirAll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for tenant := range l.watchers {
		l.stir(tenant)
	}
}

func (l *lookout) stir(tenant string) {
	for stirred := range l.watchers[tenant] {
		select {
		case stirred <- struct{}{}:
		default:
		}
	}
}
