package load

import (
	"sync"
	"sync/atomic"
)

// maxIdle lets a backlog's senders end with it. Every collection would otherwise
// shrink their stacks, for the next event to grow again, and make sends late.
const maxIdle = 1024

// senders gives a goroutine to each event that does not go through the feed. They are reused because
// a new one must grow its stack, and at 30,000 a second they queue up for that.
type senders struct {
	next    chan func()
	idle    atomic.Int64
	running sync.WaitGroup
}

func newSenders() *senders { return &senders{next: make(chan func())} }

// take never blocks.
func (s *senders) take(send func()) {
	select {
	case s.next <- send:
	default:
		s.running.Go(func() {
			for ; send != nil; send = s.await() {
				send()
			}
		})
	}
}

// await returns nil if the sender is to end.
func (s *senders) await() func() {
	defer s.idle.Add(-1)
	if s.idle.Add(1) > maxIdle {
		return nil
	}
	return <-s.next
}

func (s *senders) wait() {
	close(s.next)
	s.running.Wait()
}
