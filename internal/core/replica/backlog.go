package replica

import "time"

// A backlog times, again and again, how long the engine takes to apply all that has been committed.
type backlog struct {
	// took is the latest finding.
	took time.Duration
	// timed is the commit index as of since, or zero while the engine has nothing to apply.
	timed uint64
	since time.Duration
}

func (b *backlog) note(applied, committed uint64, now time.Duration) {
	if b.timed != 0 && applied >= min(b.timed, committed) {
		b.took, b.timed = now-b.since, 0
	}
	if b.timed == 0 && applied < committed {
		b.timed, b.since = committed, now
	}
}
