package replica_test

import (
	"io"
	stdlog "log"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine/enginetest"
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
		}, replica.Saved{Head: &wire.LogHead{}, Disk: enginetest.Disk{}})
		if err != nil {
			t.Fatal(err)
		}
		if err := voter.Vouch(replica.Word{}); err != nil {
			t.Fatal(err)
		}
		voter.Flush()
		voter.LogWritten()
		ask := &raftpb.Message{Type: raftpb.MsgVote.Enum(), From: new(uint64(candidate)), To: &voter.ID, Term: new(voter.Status().Term + 1)}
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

func TestAPeersDigestIsComparedOnlyIfItIsFromTheSameHistory(t *testing.T) {
	const leader, peer, stretch, lostStretch = 2, 3, 5, 9
	for peersStretch, wantStop := range map[uint64]bool{stretch: true, lostStretch: false} {
		r, err := replica.New(replica.Config{
			ID: 1, Rules: pharmacytest.Rules, Build: 2, Incarnation: 1, Election: time.Second,
			Logger: &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
		}, replica.Saved{Head: &wire.LogHead{}, Disk: enginetest.Disk{}})
		if err != nil {
			t.Fatal(err)
		}
		one := new(uint64(1))
		committed, _ := proto.Marshal(&raftpb.Message{ // It has no field that can fail.
			Type: raftpb.MsgApp.Enum(), From: new(uint64(leader)), To: &r.ID, Term: one, Commit: one,
			Entries: []*raftpb.Entry{{Term: one, Index: one, Data: wire.EncodeEntry(&wire.Entry{Build: 1, Stretch: stretch})}},
		})
		r.FromPeer(leader, &wire.PeerMessage{Raft: [][]byte{committed}})
		r.FromPeer(peer, &wire.PeerMessage{Stretch: peersStretch, Index: 1, Decided: &wire.Digest{Index: 1, Value: 42}})

		if job := r.Flush().Job; job != nil {
			job.Run()
			r.JobDone()
		}
		if stop := r.Flush().Stop; (stop != nil) != wantStop {
			t.Errorf("with a wrong digest from stretch %d, it stopped with %v", peersStretch, stop)
		}
	}
}
