package instances

import (
	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// Cast adds a vote to the open epoch.
func (p *Pool) Cast(in *Instance, vote batch.Vote) {
	p.CastSummed(in, &vote, xxhash.Sum64String(vote.Call), xxhash.Sum64(vote.Request))
}

// CastSummed is cast for a caller that has those hashes.
func (p *Pool) CastSummed(in *Instance, vote *batch.Vote, idSum, requestSum uint64) {
	p.table.Assert(in.Open && !p.now.IsHalted(), "a vote is cast only in an open epoch of a cell that is not halted")
	in.AddVote(*vote)
	p.announce(in)
	p.Stir(in)
	p.table.Digest.AddNumber(idSum)
	p.table.Digest.AddNumber(requestSum)
}

// AnnounceEpoch goes with its opening or its end.
func (p *Pool) AnnounceEpoch(in *Instance) {
	p.epochChanges++
	p.announce(in)
}

func (p *Pool) announce(in *Instance) {
	if !in.news {
		in.news, p.news = true, append(p.news, in)
	}
}

func (p *Pool) forgetNews() {
	for _, in := range p.news {
		in.news = false
	}
	p.news = p.news[:0]
}
