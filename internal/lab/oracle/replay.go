package oracle

import (
	"math/rand/v2"
	"runtime/debug"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/sim"
)

// One in so many entries is followed by each of these.
const (
	entriesPerSearch = 32
	entriesPerSave   = 16
	entriesPerWrite  = 24
)

// writesPerRestore is drawn for each log, since a restore would hide what only a long life gets wrong.
var writesPerRestore = [...]int{1, 8, 1 << 30}

// A player stands in for a replica, and gives one log to one engine.
type player struct {
	witness
	cell    string
	decoder wire.EntryDecoder
	seqs    [replica.Size + 1]uint64
	// unwritten has the writes of each Save that has not reached the disk, and saved is the last one's state.
	unwritten [][]engine.Write
	saved     []byte
}

func replay(rules engine.Rules, q Question, log int) (facts []Fact) {
	entries, random := q.Logs[log].Entries, rand.New(rand.NewPCG(q.Seed, uint64(log)))
	oneIn := func(n int) bool { return random.IntN(n) == 0 }
	perRestore := writesPerRestore[random.IntN(len(writesPerRestore))]

	p := &player{witness: newWitness(rules, sim.NewDisk(), log), cell: q.Logs[log].Cell}
	defer func() {
		if failure := recover(); failure != nil {
			p.say(aboutFailure, textf("%v\n%s", failure, debug.Stack()))
		}
		facts = p.facts
	}()
	p.restore()
	for p.entry = range entries {
		p.apply(entries[p.entry])
		p.glance()
		if oneIn(entriesPerSave) {
			p.save()
		}
		if oneIn(entriesPerWrite) {
			if p.write(); oneIn(perRestore) {
				p.save()
				p.write()
				p.restore()
			}
		}
		if oneIn(entriesPerSearch) || q.Closely {
			p.search()
		}
		must(p.engine.Err())
	}
	p.search()
	return p.facts
}

// must ends a replay.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (p *player) apply(encoded []byte) {
	e := p.engine
	entry, err := p.decoder.Decode(encoded)
	must(err)
	e.Begin(entry)
	e.HashEntry(encoded)
	for _, proposal := range entry.Proposals {
		if proposal.Replica > replica.Size || proposal.Seq <= p.seqs[proposal.Replica] {
			continue
		}
		p.seqs[proposal.Replica] = proposal.Seq
		if left := e.ApplySections(proposal.Sections, p.takeReceipt); left.Refusals+len(left.Unplaced) > 0 {
			p.say("leftovers", textf("%+v", left))
		}
	}
	for _, ended := range e.End() {
		p.say("admission that ended", textf("%d", ended.Admission))
		p.say("its record", p.record(ended.Record))
	}
}

func (p *player) save() {
	saved, writes := p.engine.Save()
	p.saved, p.unwritten = saved, append(p.unwritten, writes)
}

func (p *player) write() {
	for _, writes := range p.unwritten {
		p.disk.Write(writes)
		p.engine.Saved()
	}
	p.unwritten = nil
}

func (p *player) restore() {
	restored, err := engine.Restore(p.cell, p.rules, p.disk, p.saved)
	must(err)
	p.engine = restored
}
