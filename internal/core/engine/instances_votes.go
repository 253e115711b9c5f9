package engine

import (
	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire/batch"
)

// cast adds a vote to the open epoch.
func (p *pool) cast(in *instance, vote batch.Vote) {
	p.castSummed(in, &vote, xxhash.Sum64String(vote.Call), xxhash.Sum64(vote.Request))
}

// castSummed is cast for a caller that has those hashes.
func (p *pool) castSummed(in *instance, vote *batch.Vote, idSum, requestSum uint64) {
	p.table.Assert(in.Open && !p.now.IsHalted(), "a vote is cast only in an open epoch of a cell that is not halted")
	in.AddVote(*vote)
	p.announce(in)
	p.stir(in)
	p.table.Digest.AddNumber(idSum)
	p.table.Digest.AddNumber(requestSum)
}

// announceEpoch goes with its opening or its end.
func (p *pool) announceEpoch(in *instance) {
	p.epochChanges++
	p.announce(in)
}

func (p *pool) announce(in *instance) {
	if !in.news {
		in.news, p.news = true, append(p.news, in)
	}
}

func (p *pool) forgetNews() {
	for _, in := range p.news {
		in.news = false
	}
	p.news = p.news[:0]
}
