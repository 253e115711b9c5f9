package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/invariant"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// maxTurn is how many calls one cell forwards to an instance before the others get their turn,
// so that one cell's backlog is not put ahead of them all.
const maxTurn = 256

// count takes a replica's votes in the epoch that is held.
func (st *stream) count(id uint64, said *wire.Stream) {
	if said.First == 0 {
		return
	}
	e, number := st.epoch, said.First
	// fresh begins with the vote for first, and the last tooFar bytes are left out of it.
	var fresh []byte
	var first uint64
	tooFar := 0
	for rest := said.Votes; len(rest) > 0; number++ {
		vote, after := batch.CutItem(rest)
		switch {
		case number < e.next:
			if st.cell.forwarded.contradicts(e.nonce, number, vote) {
				st.dissent(1<<id, number)
			}
		case number-e.next >= maxAhead:
		case fresh == nil:
			fresh, first, tooFar = rest, number, len(after)
		default:
			tooFar = len(after)
		}
		rest = after
	}
	if e.voted[id] = number - 1; fresh != nil {
		e.cast(id, first, fresh[:len(fresh)-tooFar], st.instance.shim.now)
	}
}

// forward sends on, in number order, each call that has its quorum. It reports whether it has left some for another turn.
func (st *stream) forward() (more bool) {
	in, e, s := st.instance, st.epoch, st.instance.shim
	if e == nil {
		return false
	}
	isPast := func(limitMS int64) bool { return limitMS != 0 && st.cell.nowMS >= limitMS }
	for turn := 0; e.front() != nil; turn++ {
		b := e.front()
		winner, others := b.winner()
		if winner == nil {
			break
		}
		// Sockets are renewed, and the end of an old one may be slow to arrive. So a call that is old enough
		// to be in doubt could reach its system after the restart that an operator relies on.
		tooOld := in.Sockets > 0 && s.now-b.at > in.Call
		call, sound := batch.ReadVote(winner.vote)
		if tooOld || !sound || isPast(call.StaleMs) {
			st.closeEpoch(true)
			return false
		}
		if turn == maxTurn && len(s.cells) > 1 {
			return true
		}
		number := e.next
		st.dissent(others, number)
		st.cell.forwarded.add(e.nonce, number, winner.vote)
		e.pass()
		st.send(number, &call, isPast(call.DeadlineMs))
	}
	return false
}

func (st *stream) send(number uint64, vote *batch.Vote, late bool) {
	in, e := st.instance, st.epoch
	st.catchUp()
	e.sent, e.sentAt = e.sent+1, in.shim.now
	invariant.Assert(number == e.sent, "an epoch's calls are forwarded once each, in order and with no gap")
	invariant.Assert(in.outside.current == e.connection, "an epoch's calls all go on one connection")
	if late || vote.IsQuestion() {
		e.uncoveredFor = maxUncoveredHeartbeats // It will have no reply in the short form.
	}
	switch t := (ticket{e.secret, number}); {
	case late && vote.IsQuestion(): // To leave it unsent says nothing of its attempt.
	case late:
		st.handBack(t, vote.Call, &wire.Unsent{Late: true})
	case vote.Challenge:
		st.beginChallenge(vote.Call)
	case len(vote.Request) == 0 && st.joinsEarlier(vote):
	case len(vote.Request) == 0 && vote.Apart && in.couldStopCalls(vote.Call):
		in.askApart(st, vote)
	default:
		in.write(st, vote, t).isQuiz = false
	}
}

// endBatch hands the shell what the instance has been given in this Flush.
func (in *instance) endBatch() {
	if s := in.shim; len(s.agreed.batch) > 0 {
		s.effects.Forward = append(s.effects.Forward, Batch{in.outside.current.number, s.agreed.take()})
	}
}

// agreed makes the votes of Batches, many to an allocation. The shell may keep them.
type agreed struct {
	// batch is the one that is being made. Later ones use the room after it.
	batch []*batch.Vote
	spare []batch.Vote
}

const votesAtOnce = 32

func (a *agreed) add(vote *batch.Vote) {
	if len(a.spare) == 0 {
		a.spare = make([]batch.Vote, votesAtOnce)
	}
	if len(a.batch) == cap(a.batch) {
		a.batch = slices.Grow(a.batch, votesAtOnce)
	}
	a.spare[0] = *vote
	a.batch, a.spare = append(a.batch, &a.spare[0]), a.spare[1:]
}

func (a *agreed) take() (votes []*batch.Vote) {
	votes, a.batch = slices.Clip(a.batch), a.batch[len(a.batch):]
	return votes
}

func (st *stream) dissent(voters replicaSet, number uint64) {
	e, s := st.epoch, st.instance.shim
	for id := uint64(1); voters&^e.dissented != 0; id++ {
		if voters&^e.dissented&(1<<id) != 0 {
			e.dissented.set(id, true)
			s.effects.Dissent = append(s.effects.Dissent, Dissent{st.cell.index, id, e.number, number})
		}
	}
}
