package shim

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// Where each call needs a socket to itself, a shim tells each cell how many calls it may have
// out. A call can still find no socket free: one may close, or cells may grow busy together
// before they hear of each other. The connector then hands the call back, and it is void.

// window is the cell's share of the sockets, or zero if calls need none. A cell may have all
// that the others are not using, and is sure of an equal share among those that are busy.
func (st *stream) window() uint32 {
	in := st.instance
	if in.Sockets == 0 || len(in.streams) == 1 {
		return uint32(in.Sockets)
	}
	var others []*stream
	taken := 0
	for call := range in.outside.current.unanswered.all() {
		if call.stream == st || in.shim.now-call.sentAt > in.Call {
			continue
		}
		if taken++; !slices.Contains(others, call.stream) {
			others = append(others, call.stream)
		}
	}
	return uint32(max(1, in.Sockets/(len(others)+1), in.Sockets-taken))
}

// SureWindow is the least that a cell's window can shrink to. A cell admits its tasks by this,
// since the others may grow busy while those wait.
func SureWindow(sockets, cells int) uint32 { return uint32(min(sockets, max(1, sockets/cells))) }

func (in *instance) sureWindow() uint32 {
	return SureWindow(in.Sockets, cmp.Or(len(in.Cells), len(in.streams)))
}

func (st *stream) handBack(t ticket, call string, report *wire.Unsent) {
	report.System, report.Instance, report.Call = st.instance.shim.System, st.instance.ID, call
	report.Nonce, report.Secret, report.Number = wire.NonceOf(t.secret), t.secret, t.number
	st.cell.outbox.add(&wire.Command{Kind: &wire.Command_Unsent{Unsent: report}})
}

// Unsent takes back a vote that was forwarded on that connection, and of which no byte has been or
// will be written. A question or a follow-up is only forgotten: it says nothing of its call.
func (s *Shim) Unsent(number uint64, vote *batch.Vote) { s.takeBack(number, vote, &wire.Unsent{}) }

// Declined takes back a call whose exchange has ended with no reply, and tells its cell the report.
// Unlike Unsent, it shows that the connection works.
func (s *Shim) Declined(number uint64, vote *batch.Vote, report *wire.Unsent) {
	if conn, call := s.find(number, vote.Call); call != nil {
		conn.unheard = 0
		if report.Rejected { // To ask again would be no use.
			conn.answerChallenges(call, nil)
		}
	}
	s.takeBack(number, vote, report)
}

func (s *Shim) takeBack(number uint64, vote *batch.Vote, report *wire.Unsent) {
	conn, call := s.find(number, vote.Call)
	switch {
	case call == nil:
		return
	case len(vote.Request) == 0:
		call.questions = max(call.questions-1, 0)
	case vote.FollowsUp():
		call.followUps = max(call.followUps-1, 0)
	case call.made():
		call.stream.handBack(call.ticket, vote.Call, report)
		call.ticket = ticket{}
	}
	if call.sentAt >= conn.unheardSince {
		conn.unheard = max(0, conn.unheard-1)
	}
	if !call.made() && !call.askedAbout() {
		conn.unanswered.remove(call, &s.spareCalls)
	}
}
