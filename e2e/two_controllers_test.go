package e2e

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"larchfield.example/unidose/client"
	"larchfield.example/unidose/internal/lab/history"
	"larchfield.example/unidose/internal/setup/config"
)

// A database has each call's reply, or "" for a void.
type database struct {
	name    string
	replies map[string]string
}

// A swap is one story of the controllers that take turns at one address, and of the order "lost".
type swap struct {
	hospital string
	// store is the ability. performs says that the first controller performs the lost call, and ends that it then closes its connections.
	store, performs, ends bool
	// before is what had happened at the address, and successor who comes after the call.
	before, successor string

	mu sync.Mutex
	// Each change of controller begins a turn, in which earlier connections get no answer.
	turn        int
	at          *database
	connections []net.Conn
	// While it is losing, nothing is said about the lost order.
	losing bool
	// lines counts those of this turn, and heard those about that order. doses counts its releases by any controller.
	lines, heard, doses int
}

func (s *swap) String() string {
	return fmt.Sprintf("%s (store %v, after %s, performed %v, then %s, connections end %v)", s.hospital, s.store, s.before, s.performs, s.successor, s.ends)
}

func (s *swap) order(id string) history.Request {
	order := newOrder(id, id, "d0001", 1)
	order.Hospital, order.Cabinet = s.hospital, id
	return order
}

func (s *swap) listen(t *testing.T) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			s.mu.Lock()
			s.connections = append(s.connections, conn)
			go s.serve(conn, s.turn)
			s.mu.Unlock()
		}
	}()
	return listener.Addr().String()
}

func (s *swap) serve(conn net.Conn, turn int) {
	defer conn.Close()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		var asked struct{ Call, Settle string }
		_ = json.Unmarshal(lines.Bytes(), &asked) // The shim's lines are sound.
		s.mu.Lock()
		if turn == s.turn {
			s.lines++
			fmt.Fprint(conn, s.answer(cmp.Or(asked.Call, asked.Settle), asked.Call != ""))
		}
		s.mu.Unlock()
	}
}

func (s *swap) answer(id string, isCall bool) (line string) {
	const replied = `{"call":%q,"reply":{"ref":%q,"released":true,"remaining":9}}` + "\n"
	if s.store && strings.HasPrefix(id, "store:") {
		return fmt.Sprintf(`{"call":%q,"reply":{"ref":%q}}`+"\n", id, s.at.name)
	}
	isLost := strings.Contains(id, ":lost:")
	if isLost {
		s.heard++
	}
	if isLost && s.losing && !s.performs {
		return ""
	}
	reply, known := s.at.replies[id]
	if isCall && known && reply == "" {
		return ""
	}
	if isCall {
		reply = fmt.Sprintf(replied, id, s.at.name+id)
	}
	if s.at.replies[id] = reply; isCall && isLost {
		s.doses++
	}
	if isLost && s.losing {
		return ""
	}
	return cmp.Or(reply, fmt.Sprintf(`{"call":%q,"void":true}`+"\n", id))
}

func (s *swap) change(to *database, endsConnections bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.turn, s.at, s.losing, s.lines, s.heard = s.turn+1, to, false, 0, 0
	if endsConnections {
		for _, conn := range s.connections {
			conn.Close()
		}
	}
}

func (s *swap) counts() (heard, doses int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.heard, s.doses
}

// needsNobody says whether the doubt must clear once the controller that had the call is there.
func (s *swap) needsNobody() bool { return s.performs || s.store || s.before == "an answer" }

func allSwaps() (swaps []*swap) {
	for _, before := range []string{"nothing", "an answer", "another's answer"} {
		for _, successor := range []string{"itself", "the other", "a copy"} {
			for flags := range 8 {
				s := &swap{before: before, successor: successor, store: flags&1 != 0, performs: flags&2 != 0, ends: flags&4 != 0}
				if successor == "a copy" && !s.store {
					continue // The operator has given their word that there is none.
				}
				s.hospital, s.at = fmt.Sprint("h", 900+len(swaps)), &database{"first", map[string]string{}}
				swaps = append(swaps, s)
			}
		}
	}
	return swaps
}

// lose sends the order, and returns the controller that has its call and the one that is to follow.
func (s *swap) lose(c *cell) (recipient, successor *database) {
	other := &database{"second", map[string]string{}}
	if s.before != "nothing" {
		c.caller.place("a1", s.order("earlier"))
	}
	if recipient = s.at; s.before == "another's answer" {
		recipient, other = other, recipient
		s.change(recipient, true)
		eventually(c.t, s.wasChallenged)
	}
	s.mu.Lock()
	successor = map[string]*database{"itself": recipient, "the other": other, "a copy": {"copy", maps.Clone(recipient.replies)}}[s.successor]
	s.losing = true
	s.mu.Unlock()
	c.caller.put("a1", s.order("lost"), "Prefer", "wait=0")
	return recipient, successor
}

// awaitVerdict waits until the order is dispensed, or else until its doubt is left to a person.
func (s *swap) awaitVerdict(c *cell, clears bool) {
	eventually(c.t, func() error {
		heard, doses := s.counts()
		if doses > 1 {
			c.t.Fatalf("%s: %d doses left", s, doses)
		}
		got := c.caller.get("a1", s.order("lost"))
		if got.record().State == client.Dispensed != clears {
			return fmt.Errorf("%s: the order is %s", s, got)
		}
		if !clears && (heard == 0 || !s.isLeftToAPerson(c)) {
			return fmt.Errorf("%s: the doubt is not left to a person", s)
		}
		return nil
	})
}

func (s *swap) isLeftToAPerson(c *cell) bool {
	var doubts []struct {
		Hospital       string
		AddressChanged bool `json:"address_changed"`
	}
	must(c.t, json.Unmarshal([]byte(c.mustRun("doubts", "--system", "cabinet", "--json")), &doubts))
	for _, doubt := range doubts {
		if doubt.Hospital == s.hospital {
			return doubt.AddressChanged
		}
	}
	return false
}

// Each story has an instance of its own, and they go in step, since they share a shim.
func TestTwoControllersAtOneAddressNeverBothReleaseADose(t *testing.T) {
	for name, killsShim := range map[string]bool{"the shim lives": false, "the shim dies at each step": true} {
		t.Run(name, func(t *testing.T) {
			swaps := allSwaps()
			c := startCell(t, func(d *config.Deployment) {
				cabinet, _ := d.System("cabinet") // Every deployment has one.
				own := *cabinet
				for _, s := range swaps {
					own.Instance, own.Tenants, own.Address, own.Standin, own.Store = s.hospital, []string{s.hospital}, s.listen(t), nil, &s.store
					d.Systems = append(d.Systems, own)
				}
				d.Timing.Silence.Duration, d.Timing.Call.Duration = time.Second, 3*time.Second
			})
			changeAll := func(to map[*swap]*database) {
				if killsShim {
					c.kill("shim-cabinet")
					defer c.restart("shim-cabinet")
				}
				for _, s := range swaps {
					s.change(to[s], s.ends)
				}
			}
			recipients, successors := map[*swap]*database{}, map[*swap]*database{}
			for _, s := range swaps {
				recipients[s], successors[s] = s.lose(c)
			}
			for _, s := range swaps {
				eventually(t, s.hasHeard)
			}
			changeAll(successors)
			for _, s := range swaps {
				s.awaitVerdict(c, s.successor == "itself" && s.needsNobody())
			}
			changeAll(recipients)
			for _, s := range swaps {
				s.change(recipients[s], true) // A connection that is owed nothing would stay, and its doubt would rest.
			}
			for _, s := range swaps {
				s.awaitVerdict(c, s.needsNobody())
			}
		})
	}
}

func (s *swap) hasHeard() error {
	if heard, _ := s.counts(); heard == 0 {
		return fmt.Errorf("%s: the call has not come", s)
	}
	return nil
}

func (s *swap) wasChallenged() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines == 0 {
		return fmt.Errorf("%s: the new controller has been asked nothing", s)
	}
	return nil
}
