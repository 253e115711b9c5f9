package replica_test

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

var undecodable = []byte{0xff}

func TestALeaderWhoseEntriesCannotBeDecodedIsReplaced(t *testing.T) {
	c := newCell(t)
	leader := c.replicas[1].Status().Leader
	c.garble = func(from uint64, message *wire.PeerMessage) {
		for i, encoded := range message.Raft {
			if m := (&raftpb.Message{}); from == leader && proto.Unmarshal(encoded, m) == nil && len(m.Entries) > 0 {
				m.Entries[0].Data = undecodable
				message.Raft[i], _ = proto.Marshal(m)
			}
		}
	}
	c.run(5 * time.Second)
	c.wantServing()
}

func TestAnUndecodableCheckpointIsNotTakenForDamage(t *testing.T) {
	_, err := replica.New(newCell(t).replicas[1].Config, replica.Saved{Checkpoint: &wire.Checkpoint{Engine: undecodable}, Disk: enginetest.Disk{}})
	if err == nil || errors.Is(err, replica.ErrDamaged) {
		t.Errorf("it started with the error %v", err)
	}
}

func TestALeaderWhoseEntriesAreSpoiledHasNoFollowersDiskSetAside(t *testing.T) {
	for _, at := range []int{1, 7} { // In the checksum's tag, and in the stamp.
		c := newCell(t)
		leader := c.replicas[1].Status().Leader
		c.garble = func(from uint64, message *wire.PeerMessage) {
			for i, encoded := range message.Raft {
				if m := (&raftpb.Message{}); from == leader && proto.Unmarshal(encoded, m) == nil && len(m.Entries) > 0 && len(m.Entries[0].Data) > at {
					m.Entries[0].Data[at] ^= 1
					message.Raft[i], _ = proto.Marshal(m)
				}
			}
		}
		c.run(5 * time.Second)
		c.wantServing()
	}
}
