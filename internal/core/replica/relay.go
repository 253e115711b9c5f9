package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/etcdraft"
)

// Suspects elect nobody who lacks the longest log that they have heard of. If that log's disk hangs,
// its own replica can't be elected either, and in Raft only a leader hands entries on. So such a
// replica relays them. That commits nothing, and replaces nothing: a suspect only gets a longer
// log, which one of the five has already. spec/rejoin.pml has the step.

// relayEntries addresses to each suspect the next entries that it lacks.
func (r *Replica) relayEntries() {
	if r.status.Lead != raft.None || r.SyncTime() < r.Election {
		return
	}
	for _, peer := range r.heard() {
		theirs := entryID{peer.heartbeat.LastTerm, peer.heartbeat.LastIndex}
		if peer.heartbeat.Trusted || !r.log.goesOnFrom(theirs) {
			continue
		}
		entries, err := r.log.Entries(theirs.index+1, r.log.last().index+1, catchUpBytesPerTurn)
		must(err)
		peer.outgoing().Relayed, err = proto.Marshal(&raftpb.Message{LogTerm: &theirs.term, Index: &theirs.index, Entries: entries})
		must(err)
	}
}

// goesOnFrom reports whether the log has that entry, and a later one.
func (l *log) goesOnFrom(id entryID) bool {
	term, err := l.Term(id.index)
	return err == nil && term == id.term && id != l.last()
}

// takeRelayed takes entries only if they follow this replica's last, and it needs them to be elected.
func (r *Replica) takeRelayed(from uint64, encoded []byte) {
	m := &raftpb.Message{}
	if len(encoded) == 0 || proto.Unmarshal(encoded, m) != nil {
		return
	}
	r.drainRaft()
	m.Type, m.From = raftpb.MsgApp.Enum(), &from
	switch last := r.log.last(); {
	case r.trust.floor == nil, r.trust.mayCampaign(last):
	case last != entryID{m.GetLogTerm(), m.GetIndex()}:
	case !etcdraft.Defuse(m, last.index), r.shuns(&r.peers[from], m):
	default:
		r.node.Extend(last.term, last.index, m.Entries)
	}
}
