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
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/mllp"
	"larchfield.example/unidose/pharmacy/settings"
)

const (
	orderHeader = "MSH|^~\\&|load|%[1]s|unidose||%[2]s|%[3]s|RDE^O11|%[4]d|P|2.5.1|||%[10]s\r"
	leastOrder  = orderHeader + "PID|1||%[5]s\rPV1|1|I|%[6]s\rORC|NW|%[7]s|||||||%[2]s\rRXE||%[8]s||||||||%[9]d\r"
	// realOrder has the same values, among what a hospital's system adds.
	realOrder = orderHeader +
		"SFT|Northwind Health^L|2026.3|Chart|88120||20261104\r" +
		"PID|1||%[5]s^^^%[1]s^MR~512-44-9087^^^USSSA^SS||Lindqvist^Maria^E^^Ms^^L||19580312|F||2106-3^White^CDCREC|14 Alder Way^^Springfield^OR^97477^USA^H||" +
		"^PRN^PH^^1^541^5550142|^WPN^PH^^1^541^5550190|en^English^ISO639|M|LUT|8841207^^^%[1]s^AN||||N^Not Hispanic^HL70189||||||||N\r" +
		"PD1|||Alder Clinic^^4410|55817^Haddad^Omar^^^Dr^^^NPI\r" +
		"PV1|1|I|%[6]s^412^B^%[1]s^^N|U|||55102^Okafor^Ada^^^Dr^^^NPI|55817^Haddad^Omar^^^Dr^^^NPI||MED||||7|||55102^Okafor^Ada^^^Dr^^^NPI|IP|8841207^^^%[1]s^VN|COM" +
		"||||||||||||||||||||||||20270102141500-0800\r" +
		"PV2|||J18.9^Pneumonia^I10||||||20270108\r" +
		"IN1|1|PPO20^Standard PPO|6011|Cascade Mutual|PO Box 880^^Salem^OR^97308|||G44120||||20260101|20271231||PPO|Lindqvist^Maria|SEL|19580312\r" +
		"AL1|1|DA|7980^Penicillin G^RXNORM|MO|Hives|20090614\r" +
		"ORC|NW|%[7]s^load|F%[7]s^PHARM||IP||||%[2]s|30991^Reyes^Luis|71244^Chen^Wei^^^PharmD|55102^Okafor^Ada^^^Dr^^^NPI|%[6]s^^^%[1]s|^WPN^PH^^1^541^5550177\r" +
		"RXO|%[8]s^Oral tablet|%[9]d||TAB^tablet|TAB^Tablet||||G\r" +
		"RXR|PO^Oral^HL70162\r" +
		"RXE||%[8]s^Oral tablet|%[9]d||TAB^tablet|TAB^Tablet|^Take with food||N|%[9]d|TAB^tablet|0|BO4471902^Okafor^Ada|71244^Chen^Wei|RX%[7]s\r" +
		"TQ1|1||ONCE^Once^HL70335||||%[2]s||R^Routine^HL70485\r" +
		"RXR|PO^Oral^HL70162\r" +
		"OBX|1|NM|29463-7^Body weight^LN||68.4|kg^kilogram^UCUM|||||F|||20270102143000-0800\r" +
		"OBX|2|NM|2160-0^Creatinine^LN||0.9|mg/dL^^UCUM|0.5-1.1|N|||F|||20270103061000-0800\r" +
		"ZRX|1|WS-4E-12|UD|FORMULARY^Y\r"
	maxAckBytes = 64 << 10
)

// HL7Sender says how an HL7 writes its messages.
type HL7Sender struct {
	// Real sends messages of 1.6 KB, and not the least that is an order.
	Real bool
	// OriginalMode asks for one ACK, which has the outcome.
	OriginalMode bool
}

// Message returns the order as this sender writes it.
func (s HL7Sender) Message(o client.Order, token string, number int64) []byte {
	format, acks := leastOrder, "AL|AL"
	if s.Real {
		format = realOrder
	}
	if s.OriginalMode {
		acks = ""
	}
	return fmt.Appendf(nil, format, o.Hospital, o.OrderedAt.Format("20060102150405.000-0700"), token, number, o.Patient, o.Cabinet, o.OrderID, o.Drug, o.Quantity, acks)
}

// HL7 is a Door that sends each order as a message. As a real sender would, it
// sends a connection's next message only after the first ACK of the last.
type HL7 struct {
	sender HL7Sender
	token  string
	// idle has the connections that may send. One that breaks is not replaced.
	idle    chan net.Conn
	all     []net.Conn
	readers sync.WaitGroup
	// awaited has a chan client.Attempt for each message that has no outcome yet, by its number.
	sent    atomic.Int64
	awaited sync.Map
}

// NewHL7 opens that many connections to each replica of the first cell. The caller must Close it.
func NewHL7(ctx context.Context, deployment *config.Deployment, sender HL7Sender, connections int) (*HL7, error) {
	token, trust, err := credentials(deployment)
	if err != nil {
		return nil, err
	}
	replicas := spared.SeatedOnDisk(deployment, deployment.Cells[0]).Replicas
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
	h := &HL7{sender: sender, token: token, idle: make(chan net.Conn, len(conns))}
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
	message := h.sender.Message(o, h.token, number)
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
	accepted := map[int64]bool{}
	for acks := mllp.NewReader(conn, maxAckBytes); ; {
		frame, err := acks.Next()
		if err != nil {
			return
		}
		ack := string(frame)
		code := fieldOf(ack, "MSA", 1)
		number, _ := strconv.ParseInt(fieldOf(ack, "MSA", 2), 10, 64) // No message has the number 0.
		if !accepted[number] {
			h.idle <- conn
		}
		if code == "CA" {
			accepted[number] = true
			continue
		}
		delete(accepted, number)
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
