//go:build interop

package interop

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
)

// An hl7Message is one RDE, and every sending of it.
type hl7Message struct {
	orders   []history.Request
	sendings []hl7Sending
}

type hl7Sending struct {
	start, end time.Time
	// code is MSA-1, or "" if no ACK came.
	code, ack string
}

// text has LF line ends, always the same MSH-10, and a new MSH-7 each time.
func (m *hl7Message) text(token string) string {
	first := m.orders[0]
	text := fmt.Sprintf("MSH|^~\\&|cpoe|%s|unidose||%s|%s|RDE^O11|1|P|2.5.1\nPID|1||%s^^^^MR\nPV1|1|I|%s\n",
		first.Hospital, time.Now().Format("20060102150405.000-0700"), token, first.Patient, first.Cabinet)
	for _, o := range m.orders {
		at := strings.NewReplacer("-", "", ":", "", "T", "", "Z", "+0000").Replace(o.OrderedAt)
		text += fmt.Sprintf("ORC|NW|%s|||||||%s\nRXE||%s||||||||%d\n", o.OrderID, at, o.Drug, o.Quantity)
	}
	return text
}

// newHL7Message makes message n. Some have an unlisted drug.
func newHL7Message(n int) *hl7Message {
	m := &hl7Message{}
	for i, drug := range []string{"d0003", "d0001", "d0099"}[:1+n%5/2] {
		m.orders = append(m.orders, history.Request{
			Hospital: "h1", OrderID: fmt.Sprintf("o%d-%d", n, i), Patient: fmt.Sprint("p", n), Cabinet: fmt.Sprint("c", n%4),
			Drug: drug, Quantity: 2, OrderedAt: time.Now().UTC().Format(time.RFC3339),
		})
	}
	return m
}

var msaCode = regexp.MustCompile(`\rMSA\|(..)\|1\|`)

// send reads MSA-1, because mllp_send exits 0 whatever the answer.
func (m *hl7Message) send(t *testing.T, port, token string) (code string) {
	file := filepath.Join(t.TempDir(), "message.hl7")
	sending := hl7Sending{start: time.Now()}
	if err := os.WriteFile(file, []byte(m.text(token)), 0o600); err != nil {
		t.Error(err)
	}
	ack, _ := exec.CommandContext(patient(t), "mllp_send", "--loose", "--file", file, "--port", port, "127.0.0.1").Output()
	if found := msaCode.FindSubmatch(ack); found != nil {
		sending.code = string(found[1])
	}
	sending.ack, sending.end = string(ack), time.Now()
	m.sendings = append(m.sendings, sending)
	return sending.code
}

// tunnel returns a port that leads over TLS to address, since mllp_send has no
// TLS. It calls passed each time that it has passed bytes on from a sender.
func (s *cell) tunnel(t *testing.T, address string, passed func()) (port string) {
	trust, err := keys.Trusting(s.deployment.Dir)
	must(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	join := func(near net.Conn) {
		defer near.Close()
		far, err := tls.Dial("tcp", address, trust)
		if err != nil {
			return
		}
		go func() {
			defer far.Close()
			io.Copy(io.MultiWriter(far, notifier(passed)), near)
		}()
		io.Copy(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go join(near)
		}
	}()
	_, port, _ = net.SplitHostPort(listener.Addr().String())
	return port
}

type notifier func()

func (n notifier) Write(p []byte) (int, error) { n(); return len(p), nil }

func TestMLLPSendResendsAcrossALeaderKill(t *testing.T) {
	const senders, messagesEach = 10, 6
	var token string
	s := startCell(t, func(d *config.Deployment) {
		var err error
		token, err = access.Issue(d.App, d.Dir, "cpoe", []string{"h1"}, []access.Role{access.Submitting})
		must(t, err)
	})

	// Every message goes to the leader first, which dies just after taking the 20th.
	leader, passed := s.leader(t), make(chan struct{}, 20)
	ports := []string{s.tunnel(t, leader.Ports["mllp"], func() {
		select {
		case passed <- struct{}{}:
		default:
		}
	})}
	for _, replica := range s.replicas() {
		if replica.Name != leader.Name {
			ports = append(ports, s.tunnel(t, replica.Ports["mllp"], func() {}))
		}
	}
	messages, ctx := make([]*hl7Message, senders*messagesEach), patient(t)
	var sending sync.WaitGroup
	for sender := range senders {
		sending.Go(func() {
			for n := sender; n < len(messages); n += senders {
				messages[n] = newHL7Message(n)
				// Like some real senders, it sends again even after a final code.
				for try, finals := 0, 0; finals < 2 && ctx.Err() == nil; try++ {
					if code := messages[n].send(t, ports[try%len(ports)], token); code == "AA" || code == "AE" {
						finals++
					}
				}
			}
		})
	}
	for range cap(passed) {
		select {
		case <-passed:
		case <-ctx.Done():
		}
	}
	time.Sleep(20 * time.Millisecond) // about time for it to be admitted, and too little to finish
	killed, err := time.Now(), s.Kill(leader.Name)
	sending.Wait()
	must(t, err)
	must(t, ctx.Err())

	var attempts []history.Attempt
	cutOff := 0
	for _, m := range messages {
		attempts = append(attempts, s.checkHL7(t, m)...)
		for _, sent := range m.sendings {
			if sent.code == "" && sent.start.Before(killed) {
				cutOff++
			}
		}
	}
	if t.Logf("the kill cut off %d messages", cutOff); cutOff == 0 {
		t.Error("the kill tested nothing")
	}
	s.audit(t, attempts)
}

// checkHL7 compares a message's ACKs with its orders' records. It returns each
// sending as the attempts it stands for, a final code being an acknowledgment.
func (s *cell) checkHL7(t *testing.T, m *hl7Message) (attempts []history.Attempt) {
	wantCode := map[bool]string{false: "AA", true: "AE"}[len(m.orders) == 3]
	for _, order := range m.orders {
		var body json.RawMessage
		ctx := client.WithObserver(patient(t), func(a client.Attempt) { body = append(body[:0], a.Body...) })
		record, err := s.client.Get(ctx, order.Hospital, order.OrderID)
		must(t, err)
		unlisted := order.Drug == "d0099"
		if (record.State == client.Dispensed) == unlisted {
			t.Errorf("%s is %s", order.OrderID, record.State)
		}
		for _, sent := range m.sendings {
			attempt := history.Attempt{Op: "order", Request: order, StartUS: sent.start.UnixMicro(), EndUS: sent.end.UnixMicro()}
			if sent.code != "" && sent.code != "AR" {
				attempt.HTTP, attempt.Body = http.StatusOK, body
				if sent.code != wantCode || strings.Contains(sent.ack, "|not_on_formulary|"+order.OrderID+"|") != unlisted {
					t.Errorf("%s got %q", order.OrderID, sent.ack)
				}
			}
			attempts = append(attempts, attempt)
		}
	}
	return attempts
}

func TestMLLPSendCannotReuseAnOrderID(t *testing.T) {
	s := startCell(t)
	port := s.tunnel(t, s.replicas()[0].Ports["mllp"], func() {})
	for n := range 2 {
		m := newHL7Message(n)
		first := m.send(t, port, s.token)
		m.orders[0].Quantity++
		if second := m.send(t, port, s.token); first != "AA" || second != "AE" || !strings.Contains(m.sendings[1].ack, "|taken|") {
			t.Errorf("got %q and then %q", m.sendings[0].ack, m.sendings[1].ack)
		}
	}
}

// Our reader of HL7 is our own, so another's reads what we write.
func TestPythonHL7ReadsOurACK(t *testing.T) {
	s := startCell(t)
	m := newHL7Message(1)
	m.orders[0].OrderID = `a\F\b\T\c`
	m.send(t, s.tunnel(t, s.replicas()[0].Ports["mllp"], func() {}), s.token)
	got := run(t, "/usr/bin/python3", "-c", `import hl7, sys
ack = hl7.parse(sys.argv[1])
print(*(ack[path] for path in ("MSH.F9.R1.C1", "MSH.F6", "MSA.F1", "MSA.F2", "ERR.F3.R1.C1", "ERR.F6")))`,
		strings.Trim(m.sendings[0].ack, "\v\x1c\r\n"))
	if want := "ACK h1 AE 1 102 a|b&c\n"; got != want {
		t.Errorf("python-hl7 read %q, want %q", got, want)
	}
}
