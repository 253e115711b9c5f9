package standin

import (
	"context"
	"time"
)

// outgoing is an answer that may leave once the log is synced up to logEnd.
type outgoing struct {
	to     *connection
	line   []byte
	logEnd int64
}

// receive acts on one line. It takes a place in s.owed, which is given back
// when the answer leaves, or as soon as it is known that none will.
func (s *server) receive(ctx context.Context, from *connection, line []byte) error {
	message, err := ParseMessage(line)
	if err != nil {
		return err
	}
	var call Call
	if message.Call != "" {
		if call, err = ParseCall(message.Call, message.Request); err != nil {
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

func (s *server) arrive(from *connection, call Call, arrived time.Time) {
	plan, accepted := s.model.Arrive(call)
	if !accepted {
		<-s.owed
		return
	}
	perform := func(now time.Time) {
		action := s.model.Perform(call, plan, now.UnixMicro())
		signal(s.unsynced)
		reply := outgoing{from, encode(Answer{Call: call.ID, Reply: action.Reply}), s.log.end()}
		for _, settler := range s.settlers[call.ID] {
			s.send(outgoing{settler, reply.line, reply.logEnd})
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

func (s *server) settle(from *connection, id string) error {
	answer, underway, err := s.model.Settle(id)
	switch {
	case err != nil:
		<-s.owed
	case underway:
		s.settlers[id] = append(s.settlers[id], from)
	default:
		s.send(outgoing{from, encode(answer), s.log.end()})
	}
	return err
}

func (s *server) send(answer outgoing) {
	if answer.logEnd > s.log.synced {
		s.held = append(s.held, answer)
		return
	}
	answer.to.send(answer.line)
	<-s.owed
}

func (s *server) releaseHeld() {
	held := s.held
	s.held = nil
	for _, answer := range held {
		s.send(answer)
	}
}
