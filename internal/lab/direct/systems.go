// Package direct takes orders straight to the outside systems, with no
// replication, lanes or disk. It keeps none of the promises: it is the floor that
// benchmarks compare with, and the parts that a rival is built from.
package direct

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/internal/ops/standin"
	"larchfield.example/unidose/internal/setup/config"
)

// Systems is one connection to each outside system, by name.
type Systems map[string]*connection

type connection struct {
	net.Conn
	broken chan struct{}

	mu      sync.Mutex
	calls   int
	waiting map[string]chan json.RawMessage
}

// Dial connects to the systems. A connection that breaks stays broken.
func Dial(systems []config.System) (Systems, error) {
	s := Systems{}
	for _, system := range systems {
		conn, err := net.Dial("tcp", system.Address)
		if err != nil {
			s.Close()
			return nil, err
		}
		s[system.Name] = &connection{Conn: conn, broken: make(chan struct{}), waiting: map[string]chan json.RawMessage{}}
		go s[system.Name].read()
	}
	return s, nil
}

// Close ends the connections, and the calls that wait on them.
func (s Systems) Close() {
	for _, c := range s {
		c.Close()
	}
}

// Perform sends a call under a new id, and waits for its reply.
func (s Systems) Perform(ctx context.Context, call Call) ([]byte, error) {
	c, reply := s[call.System], make(chan json.RawMessage, 1)
	c.mu.Lock()
	c.calls++
	id := strconv.Itoa(c.calls)
	c.waiting[id] = reply
	c.mu.Unlock()

	line, err := json.Marshal(struct {
		Call    string  `json:"call"`
		Request request `json:"request"`
	}{id, call.request})
	if err == nil {
		_, err = c.Write(append(line, '\n'))
	}
	if err == nil {
		select {
		case text := <-reply:
			return text, nil
		case <-c.broken:
			err = errors.New("the connection broke")
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	c.take(id)
	return nil, fmt.Errorf("calling the %s: %w", call.System, err)
}

func (c *connection) read() {
	defer close(c.broken)
	for lines := bufio.NewScanner(c); lines.Scan(); {
		var answer standin.Answer
		if json.Unmarshal(lines.Bytes(), &answer) != nil {
			return
		}
		if reply := c.take(answer.Call); reply != nil {
			reply <- answer.Reply
		}
	}
}

func (c *connection) take(id string) chan json.RawMessage {
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := c.waiting[id]
	delete(c.waiting, id)
	return reply
}
