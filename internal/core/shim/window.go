package shim

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// Where each call needs a socket to itself, a shim tells each cell how many calls it may have
// out. A call can still find no socket free: one may close, or cells may grow busy together
// before they hear of each other. The connector then hands the call back, and it is void.

// window is the cell's share of the sockets, or zero if calls need none. A cell may have all
// that the others are not using, and is sure of an equal share among those that are busy.
func (c *cell) window() uint32 {
	s := c.shim
	if s.Sockets == 0 || len(s.cells) == 1 {
		return uint32(s.Sockets)
	}
	others, taken, unanswered := map[*cell]bool{}, 0, s.outside.current.unanswered
	for _, id := range slices.Sorted(maps.Keys(unanswered)) {
		if call := unanswered[id]; call.cell != c && s.now-call.sentAt <= s.Call {
			others[call.cell] = true
			taken++
		}
	}
	return uint32(max(1, s.Sockets/(len(others)+1), s.Sockets-taken))
}

// SureWindow is the least that a cell's window can shrink to. A cell admits its tasks by this,
// since the others may grow busy while those wait.
func SureWindow(sockets, cells int) uint32 { return uint32(min(sockets, max(1, sockets/cells))) }

// A ticket is what it takes to hand back one vote for a call.
type ticket struct {
	vote           *batch.Vote
	secret, number uint64
}

func (c *cell) handBack(t ticket, report *wire.Unsent) {
	report.System, report.Nonce, report.Secret, report.Number, report.Call = c.shim.System, wire.NonceOf(t.secret), t.secret, t.number, t.vote.Call
	c.outbox.add(&wire.Command{Kind: &wire.Command_Unsent{Unsent: report}})
}

// Unsent takes back a vote that was forwarded on that connection, and of which no byte has
// been or will be written. A question is only forgotten: it says nothing of its call.
func (s *Shim) Unsent(number uint64, vote *batch.Vote) { s.takeBack(number, vote, &wire.Unsent{}) }

// Declined takes back a call whose exchange has ended with no reply, and tells its cell the report.
// Unlike Unsent, it shows that the connection works.
func (s *Shim) Declined(number uint64, vote *batch.Vote, report *wire.Unsent) {
	if conn, _, asked := s.outside.find(number, vote.Call); asked {
		conn.unheard = 0
	}
	s.takeBack(number, vote, report)
}

func (s *Shim) takeBack(number uint64, vote *batch.Vote, report *wire.Unsent) {
	conn, call, asked := s.outside.find(number, vote.Call)
	if !asked {
		return
	}
	if vote.IsQuestion() {
		call.questions--
	} else if t := call.ticket; t.vote == vote {
		call.cell.handBack(t, report)
		call.ticket = ticket{}
	}
	if call.sentAt >= conn.unheardSince {
		conn.unheard = max(0, conn.unheard-1)
	}
	if call.questions == 0 && call.ticket.vote == nil {
		delete(conn.unanswered, vote.Call)
	} else {
		conn.unanswered[vote.Call] = call
	}
}
