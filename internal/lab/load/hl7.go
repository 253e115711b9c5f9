package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	orderMessage = "MSH|^~\\&|load|%s|unidose||%s|%s|RDE^O11|%d|P|2.5.1|||AL|AL\rPID|1||%s\rPV1|1|I|%s\rORC|NW|%s|||||||%[2]s\rRXE||%[8]s||||||||%d\r"
	maxAckBytes  = 64 << 10
)

// HL7 is a Door that sends each order as a message in enhanced mode. As a real sender would, it
// sends a connection's next message only after the first ACK of the last.
type HL7 struct {
	token string
	// idle has the connections that may send. One that breaks is not replaced.
	idle    chan net.Conn
	all     []net.Conn
	readers sync.WaitGroup
	// awaited has a chan client.Attempt for each message that has no outcome yet, by its number.
	sent    atomic.Int64
	awaited sync.Map
}

// NewHL7 opens that many connections to each replica of the first cell. The caller must Close it.
func NewHL7(ctx context.Context, deployment *config.Deployment, connections int) (*HL7, error) {
	token, trust, err := credentials(deployment)
	if err != nil {
		return nil, err
	}
	replicas := deployment.Cells[0].Replicas
	conns := make([]net.Conn, connections*len(replicas))
	var dialling errgroup.Group
	dialling.SetLimit(len(replicas))
	for i := range conns {
		dialling.Go(func() (err error) {
			conns[i], err = (&tls.Dialer{Config: trust}).DialContext(ctx, "tcp", replicas[i%len(replicas)].Ports[settings.MLLP])
			return err
		})
	}
	err = dialling.Wait()
	h := &HL7{token: token, idle: make(chan net.Conn, len(conns))}
	for _, conn := range conns {
		if conn != nil {
			h.all = append(h.all, conn)
			h.idle <- conn
			h.readers.Go(func() { h.read(conn) })
		}
	}
	if err != nil {
		h.Close()
		return nil, err
	}
	return h, nil
}

// Close implements Door.
func (h *HL7) Close() {
	for _, conn := range h.all {
		conn.Close()
	}
	h.readers.Wait()
}

// Send implements Door.
func (h *HL7) Send(ctx context.Context, o client.Order) (attempt client.Attempt, _ time.Duration) {
	start, number, outcome := time.Now(), h.sent.Add(1), make(chan client.Attempt, 1)
	h.awaited.Store(number, outcome)
	defer h.awaited.Delete(number)
	message := fmt.Appendf(nil, orderMessage, o.Hospital, o.OrderedAt.Format("20060102150405.000-0700"), h.token, number, o.Patient, o.Cabinet, o.OrderID, o.Drug, o.Quantity)
	select {
	case conn := <-h.idle:
		if _, err := conn.Write(mllp.Append(nil, message)); err == nil {
			select {
			case attempt = <-outcome:
			case <-ctx.Done():
			}
		}
	case <-ctx.Done():
	}
	attempt.Start, attempt.End = start, time.Now()
	return attempt, time.Second
}

func (h *HL7) read(conn net.Conn) {
	for acks := mllp.NewReader(conn, maxAckBytes); ; {
		frame, err := acks.Next()
		if err != nil {
			return
		}
		ack := string(frame)
		code := fieldOf(ack, "MSA", 1)
		if strings.HasPrefix(code, "C") {
			h.idle <- conn
		}
		if code == "CA" {
			continue
		}
		number, _ := strconv.ParseInt(fieldOf(ack, "MSA", 2), 10, 64) // No message has the number 0.
		if outcome, awaited := h.awaited.LoadAndDelete(number); awaited {
			outcome.(chan client.Attempt) <- attemptOf(code, ack)
		}
	}
}

func attemptOf(code, ack string) (a client.Attempt) {
	word, _, _ := strings.Cut(fieldOf(ack, "ERR", 8), " ")
	switch state := client.State(word); {
	case code == "AA":
		a.HTTP, a.Body = verdictOf(client.Dispensed, "")
	case code == "AE" && state.Final():
		a.HTTP, a.Body = verdictOf(state, fieldOf(ack, "ERR", 5))
	case fieldOf(ack, "ERR", 5) == "overloaded":
		a.HTTP, a.Body = http.StatusTooManyRequests, []byte(ack)
	default:
		a.Body = []byte(ack)
	}
	return a
}

func fieldOf(ack, segment string, number int) string {
	_, rest, _ := strings.Cut(ack, "\r"+segment+"|")
	rest, _, _ = strings.Cut(rest, "\r")
	var field string
	for range number {
		field, rest, _ = strings.Cut(rest, "|")
	}
	return field
}
