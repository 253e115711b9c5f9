package replica_test

import (
	"io"
	stdlog "log"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy/pharmacytest"
)

func TestAVoteGoesOnlyToTheIncarnationThatAskedForIt(t *testing.T) {
	const candidate, askingIncarnation = 2, 7
	for heardIncarnation, want := range map[uint64]bool{askingIncarnation: true, askingIncarnation + 1: false} {
		voter, err := replica.New(replica.Config{
			ID: 1, Rules: pharmacytest.Rules, Incarnation: 1, Election: time.Second,
			Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
		}, replica.Saved{Head: &wire.LogHead{}})
		if err != nil {
			t.Fatal(err)
		}
		if err := voter.Vouch(); err != nil {
			t.Fatal(err)
		}
		ask := &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(uint64(candidate)), To: &voter.ID, Term: new(uint64(1))}
		asked, _ := proto.Marshal(ask) // It has no field that can fail.
		voter.FromPeer(candidate, &wire.PeerMessage{Incarnation: askingIncarnation, Raft: [][]byte{asked}})
		voter.Flush()

		// The voter hears from the candidate again while its vote is being synced.
		voter.FromPeer(candidate, &wire.PeerMessage{Incarnation: heardIncarnation})
		voter.LogWritten()

		voted := false
		for _, out := range voter.Flush().Peers {
			for _, encoded := range out.Message.Raft {
				m := &raftpb.Message{}
				voted = voted || proto.Unmarshal(encoded, m) == nil && m.GetType() == raftpb.MsgVoteResp
			}
		}
		if voted != want {
			t.Errorf("incarnation %d asked, and incarnation %d got the vote: %v", askingIncarnation, heardIncarnation, voted)
		}
	}
}
