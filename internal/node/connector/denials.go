package connector

import (
	"errors"
	"net/http"
	"sync"
	"time"
)

// A shim whose secret is stale can't tell that from a vendor which denies one facility, or every shim. So when
// it gets nothing but denials it stands aside for a moment, and its standby finds out. No call is lost by that.

const (
	// It takes so many in a row, over so long that they are not merely one facility's burst among the others' calls.
	minDenials, minDeniedTime = 3, time.Second
	standAsideTime            = time.Second
	// standAsideGap keeps two shims that fare alike from doing little else.
	standAsideGap = 10 * time.Second
)

var errDenied = errors.New("the system denies this shim's calls, so its standby is given a turn")

// denials counts the 401s and 403s since the last reply. It is safe for concurrent use.
type denials struct {
	mu                    sync.Mutex
	count                 int
	firstAt, stoodAsideAt time.Time
}

// add reports whether the shim now stands aside.
func (d *denials) add() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.count++; d.count == 1 {
		d.firstAt = time.Now()
	}
	lasting := d.count >= minDenials && time.Since(d.firstAt) >= minDeniedTime
	if !lasting || time.Since(d.stoodAsideAt) < standAsideGap {
		return false
	}
	d.count, d.stoodAsideAt = 0, time.Now()
	return true
}

func (d *denials) clear() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.count = 0
}

func (d *denials) standsAside() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.stoodAsideAt) < standAsideTime
}

// noteAccess follows each response.
func (p *pool) noteAccess(status int, replied bool) {
	switch {
	case !p.HasStandby:
	case replied:
		p.denials.clear()
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		if p.denials.add() {
			p.wear()
		}
	}
}
