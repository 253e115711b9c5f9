package service

import (
	"context"
	"sync"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/setup/access"
)

// What a read makes the replica hold is counted against its token before it is built. No route can
// reach the stored state or a list but through Build, and a door's guard gives each request its tab.

const (
	// These are counted for a read until its size is known.
	PageBytes, recordBytes = 8 << 20, 1 << 20
	// A byte that is read takes about inflation bytes, once it has been decoded and encoded for its client.
	inflation = 8
	// itemBytes is the size of an item of a list that has only names and numbers.
	itemBytes = 128
)

// A tab is what one request holds until its answer has been sent. That is the largest
// of its reads, since a request that makes many is done with each before the next.
type tab struct {
	mu     sync.Mutex
	held   int
	closed bool
}

type tabKey struct{}

// WithTab returns the context for one request of the grant's, and what to call once it has been answered.
func (s Service) WithTab(ctx context.Context, grant access.Grant) (_ context.Context, answered func()) {
	t := &tab{}
	return context.WithValue(ctx, tabKey{}, t), func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.closed = true; t.held > 0 {
			s.budget.add(grant.Name, -t.held)
		}
	}
}

// AwaitRoom returns once the grant's token is within its share, or else an OverloadedError.
func (s Service) AwaitRoom(ctx context.Context, grant access.Grant) error {
	return s.Build(ctx, grant, itemBytes, func() (int, error) { return 0, nil })
}

// CountAnswer has the request's tab hold at least an answer of that size, wherever it came from.
func (s Service) CountAnswer(ctx context.Context, grant access.Grant, bytes int) {
	if t, hasTab := ctx.Value(tabKey{}).(*tab); hasTab {
		s.budget.add(grant.Name, t.raise(bytes))
	}
}

// withoutTab is for the reads that serve tasks. The answer to a task is counted where it is sent.
func withoutTab(ctx context.Context) context.Context { return context.WithValue(ctx, tabKey{}, nil) }

// raise returns how much more the tab now holds.
func (t *tab) raise(bytes int) (more int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		more = max(0, bytes-t.held)
	}
	t.held += more
	return more
}

func (t *tab) holding() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held
}

// Build calls read once the grant's token has room for the guess, or returns an OverloadedError. read returns about
// how many bytes it has kept. If that may be more than a few megabytes, it should give its client a page.
func (s Service) Build(ctx context.Context, grant access.Grant, guess int, read func() (bytes int, _ error)) error {
	name := grant.Name
	t, hasTab := ctx.Value(tabKey{}).(*tab)
	if !hasTab {
		// This is for a task, which its token's slow readers must not hold up. No token's name has a newline.
		name, t = name+"\ntasks", &tab{closed: true}
	}
	if !s.budget.take(ctx, name, guess, t.holding(), DefaultWait) {
		return OverloadedError(engine.CauseToken)
	}
	defer s.budget.endRead(name, guess)
	bytes, err := read()
	if err != nil {
		return err
	}
	more := t.raise(bytes * inflation)
	if others := s.budget.add(name, more) + more - t.holding(); more > 0 && others > budgetBytes {
		return OverloadedError(engine.CauseToken) // The token's requests have grown since they were let in.
	}
	return nil
}

func sizeOf[T ~[]byte](items []T) (bytes int) {
	for _, item := range items {
		bytes += len(item)
	}
	return bytes
}
