package load

import (
	"sync"
	"sync/atomic"
)

const (
	// maxSenders bounds the player's memory. An event beyond it is not sent, and
	// goes into the history as an attempt that got no answer.
	maxSenders = 250_000
	// maxIdle lets a backlog's senders end with it. Every collection would otherwise
	// shrink their stacks, for the next event to grow again, and make sends late.
	maxIdle = 1024
)

// senders gives each event in flight a goroutine. They are reused because a new
// one must grow its stack, and at 30,000 a second they queue up for that.
type senders struct {
	send        func(Event)
	next        chan Event
	count, idle atomic.Int64
	running     sync.WaitGroup
}

func newSenders(send func(Event)) *senders { return &senders{send: send, next: make(chan Event)} }

// take never blocks. It reports whether a sender was free or could be added.
func (s *senders) take(event Event) bool {
	select {
	case s.next <- event:
		return true
	default:
	}
	if s.count.Load() == maxSenders {
		return false
	}
	s.count.Add(1)
	s.running.Go(func() {
		defer s.count.Add(-1)
		for more := true; more; event, more = s.await() {
			s.send(event)
		}
	})
	return true
}

func (s *senders) await() (event Event, more bool) {
	defer s.idle.Add(-1)
	if s.idle.Add(1) <= maxIdle {
		event, more = <-s.next
	}
	return event, more
}

func (s *senders) wait() {
	close(s.next)
	s.running.Wait()
}
