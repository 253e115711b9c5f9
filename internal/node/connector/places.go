package connector

import (
	"errors"
	"sync"
)

var errAllBusy = errors.New("too many of the system's functions have yet to return")

// places bounds the functions that have not returned. A tenant may hold only as many as are free,
// so those whose part of the system is dead leave room for the rest.
type places struct {
	mu   sync.Mutex
	free int
	held map[string]int
}

func newPlaces(count int) *places { return &places{free: count, held: map[string]int{}} }

// run returns errAllBusy, and does not run the function, if the tenant has no room.
func (p *places) run(tenant string, function func() ([]byte, error)) ([]byte, error) {
	if !p.take(tenant) {
		return nil, errAllBusy
	}
	defer p.release(tenant)
	return function()
}

func (p *places) take(tenant string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held[tenant] >= p.free {
		return false
	}
	p.held[tenant]++
	p.free--
	return true
}

func (p *places) release(tenant string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free++
	if p.held[tenant]--; p.held[tenant] == 0 {
		delete(p.held, tenant)
	}
}
