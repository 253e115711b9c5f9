package standin

import (
	"context"
	"time"
)

// An asker is whoever sent one message, in whichever protocol.
type asker interface {
	// answer is called at most once a message, and never blocks.
	answer(Answer)
}

// outgoing is an answer that may leave once the log is synced up to logEnd.
type outgoing struct {
	to     asker
	answer Answer
	logEnd int64
}

// receive acts on one message. It takes a place in s.owed, which is given back
// when the answer leaves, or as soon as it is known that none will.
func (s *server) receive(ctx context.Context, from asker, message Message) (err error) {
	var call Call
	if message.Call != "" {
		if call, err = s.model.ParseCall(message.Call, message.Request); err != nil {
			return err
		}
	}
	select {
	case s.owed <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	arrived := time.Now()

	s.mu.Lock()
	defer s.mu.Unlock()
	defer signal(s.unsynced)
	if message.Settle != "" {
		return s.settle(from, message.Settle)
	}
	s.arrive(from, call, arrived)
	return nil
}

func (s *server) arrive(from asker, call Call, arrived time.Time) {
	plan, accepted := s.model.Arrive(call)
	if !accepted {
		<-s.owed
		return
	}
	perform := func(now time.Time) {
		action := s.model.Perform(call, plan, now.UnixMicro())
		signal(s.unsynced)
		reply := outgoing{from, Answer{Call: call.ID, Reply: action.Reply}, s.log.end()}
		for _, settler := range s.settlers[call.ID] {
			s.send(outgoing{settler, reply.answer, reply.logEnd})
		}
		delete(s.settlers, call.ID)
		if plan.LoseReply {
			<-s.owed
			return
		}
		s.schedule.at(arrived.Add(plan.Latency), func(time.Time) { s.send(reply) })
	}
	if plan.PerformAfter == 0 {
		perform(time.Now())
	} else {
		s.schedule.at(arrived.Add(plan.PerformAfter), perform)
	}
}

func (s *server) settle(from asker, id string) error {
	answer, underway, err := s.model.Settle(id)
	switch {
	case err != nil:
		<-s.owed
	case underway:
		s.settlers[id] = append(s.settlers[id], from)
	default:
		s.send(outgoing{from, answer, s.log.end()})
	}
	return err
}

func (s *server) send(out outgoing) {
	if out.logEnd > s.log.synced {
		s.held = append(s.held, out)
		return
	}
	out.to.answer(out.answer)
	<-s.owed
}

func (s *server) releaseHeld() {
	held := s.held
	s.held = nil
	for _, answer := range held {
		s.send(answer)
	}
}
