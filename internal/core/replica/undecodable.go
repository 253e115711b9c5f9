package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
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
func (r *Replica) shuns(peer *peer, m *raftpb.Message) bool {
	undecodable := func(entry *raftpb.Entry) bool {
		_, err := r.inspector.Decode(entry.Data)
		return err != nil
	}
	if slices.ContainsFunc(m.Entries, undecodable) {
		r.Logger.Errorf("replica %d sent an entry that can't be decoded, and is ignored for a moment", m.GetFrom())
		peer.shunnedUntil = r.now + shunElections*r.Election
	}
	return r.now < peer.shunnedUntil
}
