package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/fair"
)

const (
	// budgetBytes is for all the answers that a replica is building or sending. One token gets half of it.
	budgetBytes = 128 << 20
	// A token that holds less than leastShare may go on, whatever the others hold.
	leastShare = 2 << 20
)

// A budget shares out bytes among tokens. It is safe for concurrent use.
type budget struct {
	mu    sync.Mutex
	total int
	// accounts has those that hold something, or wait to.
	accounts map[string]*account
}

type account struct {
	held int
	// reading counts the claims that have been granted, and whose reads have not ended.
	reading int
	waiting []*claim
}

// A claim's granted is closed once its bytes have been counted.
type claim struct {
	bytes int
	// beside is what its request holds already.
	beside  int
	granted chan struct{}
}

// take counts the bytes of a read until endRead, once the name is within its share. It reports false if that
// takes longer than wait. A request that holds something beside goes first, since it frees that only by ending.
func (b *budget) take(ctx context.Context, name string, bytes, beside int, wait time.Duration) bool {
	c := &claim{bytes, beside, make(chan struct{})}
	b.change(name, func(a *account) {
		place := len(a.waiting)
		if beside > 0 {
			place = 0
		}
		a.waiting = slices.Insert(a.waiting, place, c)
	})
	select {
	case <-c.granted:
		return true
	case <-ctx.Done():
	case <-time.After(wait):
	}
	granted := true
	b.change(name, func(a *account) {
		if i := slices.Index(a.waiting, c); i >= 0 {
			a.waiting, granted = slices.Delete(a.waiting, i, i+1), false
		}
	})
	return granted
}

func (b *budget) endRead(name string, bytes int) {
	b.change(name, func(a *account) { a.reading, a.held, b.total = a.reading-1, a.held-bytes, b.total-bytes })
}

// add never waits, and a negative amount is a release. It returns what the name held before.
func (b *budget) add(name string, bytes int) (before int) {
	b.change(name, func(a *account) {
		before, a.held, b.total = a.held, a.held+bytes, b.total+bytes
	})
	return before
}

// change edits an account, and then grants those of its claims that fit. An account
// that has claims left also holds something, so its next release comes here again.
func (b *budget) change(name string, edit func(*account)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.accounts[name] == nil {
		b.accounts[name] = &account{}
	}
	a := b.accounts[name]
	edit(a)
	for len(a.waiting) > 0 && b.hasRoomFor(a, a.waiting[0]) {
		next := a.waiting[0]
		a.waiting, a.held, b.total = a.waiting[1:], a.held+next.bytes, b.total+next.bytes
		a.reading++
		close(next.granted)
	}
	if a.held == 0 {
		delete(b.accounts, name)
	}
}

func (b *budget) hasRoomFor(a *account, c *claim) bool {
	if c.beside > 0 && a.reading == 0 {
		return true // Otherwise requests that are half done could all wait for each other.
	}
	return a.held < leastShare || fair.Room(a.held, b.total, budgetBytes)
}
