package load

import "sync"

// maxSenders bounds the player's memory. An event beyond it is not sent, and
// goes into the history as an attempt that got no answer.
const maxSenders = 250_000

// senders gives each event in flight a goroutine. They are reused because a new
// one must grow its stack, and at 30,000 a second they queue up for that.
type senders struct {
	send    func(Event)
	idle    chan Event
	count   int
	running sync.WaitGroup
}

func newSenders(send func(Event)) *senders { return &senders{send: send, idle: make(chan Event)} }

// take never blocks. It reports whether a sender was free or could be added.
func (s *senders) take(event Event) bool {
	select {
	case s.idle <- event:
		return true
	default:
	}
	if s.count == maxSenders {
		return false
	}
	s.count++
	s.running.Go(func() {
		s.send(event)
		for next := range s.idle {
			s.send(next)
		}
	})
	return true
}

func (s *senders) wait() {
	close(s.idle)
	s.running.Wait()
}
