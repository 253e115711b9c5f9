//go:build interop

package interop

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/once/mllp"
)

// An hl7Sender keeps a connection, as an interface engine does and mllp_send
// does not, and moves to the next replica when it gets no final code.
type hl7Sender struct {
	cell    *cell
	trust   *tls.Config
	replica int
	socket  net.Conn
	reader  *mllp.Reader
}

func (s *hl7Sender) deliver(ctx context.Context, m *hl7Message) {
	for ctx.Err() == nil {
		sending := hl7Sending{start: time.Now()}
		ack := s.exchange(m.text(s.cell.token))
		if found := msaCode.FindSubmatch(ack); found != nil {
			sending.code = string(found[1])
		}
		sending.ack, sending.end = string(ack), time.Now()
		if m.sendings = append(m.sendings, sending); sending.code != "" && sending.code != "AR" {
			return
		}
		s.hangUp()
		s.replica++
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *hl7Sender) exchange(text string) (ack []byte) {
	if s.socket == nil {
		replicas := s.cell.replicas()
		socket, err := tls.Dial("tcp", replicas[s.replica%len(replicas)].Ports["mllp"], s.trust)
		if err != nil {
			return nil
		}
		s.socket, s.reader = socket, mllp.NewReader(socket, 1<<20)
	}
	s.socket.SetDeadline(time.Now().Add(patience))
	if _, err := s.socket.Write(mllp.Append(nil, []byte(text))); err == nil {
		ack, _ = s.reader.Next()
	}
	return ack
}

func (s *hl7Sender) hangUp() {
	if s.socket != nil {
		s.socket.Close()
		s.socket = nil
	}
}

// Two senders race with each message, at different replicas, while two leaders die.
func TestHL7UnderLoadAcrossLeaderKills(t *testing.T) {
	const pairs, messagesEach = 200, 15
	s := startCell(t)
	trust, err := keys.Trusting(s.deployment.Dir)
	must(t, err)

	messages, ctx := make([]*hl7Message, pairs*messagesEach), patient(t)
	var sending sync.WaitGroup
	var delivered atomic.Int64
	began := time.Now()
	for pair := range pairs {
		sending.Go(func() {
			first, second := &hl7Sender{cell: s, trust: trust, replica: pair}, &hl7Sender{cell: s, trust: trust, replica: pair + 1}
			defer first.hangUp()
			defer second.hangUp()
			for n := pair; n < len(messages); n += pairs {
				m := newHL7Message(n)
				twin := *m
				var both sync.WaitGroup
				both.Go(func() { second.deliver(ctx, &twin) })
				first.deliver(ctx, m)
				both.Wait()
				m.sendings, messages[n] = append(m.sendings, twin.sendings...), m
				delivered.Add(1)
			}
		})
	}
	for _, after := range []int{len(messages) / 4, len(messages) / 2} {
		for delivered.Load() < int64(after) {
			time.Sleep(10 * time.Millisecond)
		}
		must(t, s.Kill(s.leader(t).Name))
	}
	sending.Wait()
	must(t, ctx.Err())

	took, codes := time.Since(began), map[string]int{}
	var attempts []history.Attempt
	for _, m := range messages {
		attempts = append(attempts, s.checkHL7(t, m)...)
		for _, sent := range m.sendings {
			codes[sent.code]++
		}
	}
	t.Logf("%d messages in %v got %v", len(messages), took, codes)
	s.audit(t, attempts)
}
