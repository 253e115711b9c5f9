package replica

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/wire"
)

// ErrUndecodable means that bytes which are intact make no sense to this build. Every
// replica may hold the same bytes, so it says nothing against this one's disk.
var ErrUndecodable = errors.New("this build can't decode what its disk holds intact")

// shunElections gives the others time to elect a leader, who overwrites the bad entry.
const shunElections = 3

// shuns reports whether to ignore a peer's Raft message, because it or a recent one
// had an entry that can't be decoded. Once committed, such an entry would stop every
// replica for good. Refusing only the entry would not do: its leader would send it for
// ever, and keep the lead by its heartbeats. The items of sections stop nobody, and are not looked at.
//
// It also refuses entries that this machine must not store, since they take its name.
func (r *Replica) shuns(peer *peer, m *raftpb.Message) bool {
	var holders *wire.Holders
	undecodable := func(entry *raftpb.Entry) bool {
		decoded, err := r.inspector.Decode(entry.Data)
		holders = cmp.Or(decoded.GetHolders(), holders)
		return err != nil
	}
	if slices.ContainsFunc(m.Entries, undecodable) {
		r.Logger.Errorf("replica %d sent an entry that can't be decoded, and is ignored for a moment", m.GetFrom())
		peer.shunnedUntil = r.now + shunElections*r.Election
	}
	return r.now < peer.shunnedUntil || len(m.Entries) > 0 && r.refuses(ouster{holders, m.GetTerm()})
}
