package replica_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/wiretest"
)

// tellOthers gives a message from replica 5 to each of the others.
func (c *cell) tellOthers(encoded []byte, m *raftpb.Message) {
	for id := uint64(1); id < replica.Size; id++ {
		message := &wire.PeerMessage{}
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		m.From, m.To = new(uint64(replica.Size)), &id
		addressed, _ := proto.Marshal(m)
		message.Raft = append(message.Raft, addressed)
		c.replicas[id].FromPeer(replica.Size, message)
	}
}

func TestATermThatWouldOverflowIsIgnored(t *testing.T) {
	c := newCell(t)
	c.tellOthers(nil, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(math.MaxUint64))})
	c.run(3 * time.Second)
	c.wantServing()
}

func TestASeqThatWouldOverflowIsIgnored(t *testing.T) {
	c := newCell(t)
	for id := uint64(1); id <= replica.Size; id++ {
		peer := id%replica.Size + 1
		c.replicas[id].FromPeer(peer, &wire.PeerMessage{Incarnation: 100 + peer, Proposals: []*wire.Proposal{{Replica: peer, Seq: math.MaxUint64}}})
	}
	c.run(time.Second)
	for id, r := range c.replicas[1:] {
		open := &wire.OpenEpoch{System: "cabinet", Number: uint64(id + 1), Nonce: wire.NonceOf(1), Secret: 1, Shim: "shim"}
		r.FromShim("shim", "cabinet", &wire.FromShim{Reports: []*wire.Report{{Sections: wire.SectionsOf(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: open}})}}})
		c.run(200 * time.Millisecond)
		if r.Engine().Epoch("cabinet").Number != open.Number {
			t.Fatalf("the proposals of replica %d no longer take effect", id+1)
		}
	}
}

// A peer that lies can make a replica stop, which no promise covers, but not panic.
func FuzzFromPeer(f *testing.F) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, _ := proto.Marshal(wiretest.Absurd(random, &raftpb.Message{}))
		f.Add(wire.Marshal(wiretest.Absurd(random, &wire.PeerMessage{}, "cabinet")), m)
	}
	f.Fuzz(func(t *testing.T, encoded, encodedRaft []byte) {
		m := &raftpb.Message{}
		if proto.Unmarshal(encodedRaft, m) != nil {
			return
		}
		c := newCell(t)
		c.tellOthers(encoded, m)
		c.run(2 * time.Second)
	})
}

// Nothing that a shim says stops a replica, or touches another system.
func FuzzFromShim(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(wire.Marshal(wiretest.Absurd(rand.New(rand.NewPCG(seed, 0)), &wire.FromShim{}, "cabinet", "billing")))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		message := &wire.FromShim{}
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		c := newCell(t)
		c.replicas[1].FromShim("shim-cabinet", "cabinet", message)
		c.run(2 * time.Second)
		c.wantServing()
		if e := c.replicas[1].Engine(); e.LastPosition() != 0 || e.Epoch("billing").Number != 0 {
			t.Fatalf("the cabinet's shim overstepped with %v", message)
		}
	})
}
