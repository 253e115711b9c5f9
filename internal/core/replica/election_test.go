package replica_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAnElectionThatBeganOnSlowDisksIsSoonTriedAgainOnceTheyAreQuick(t *testing.T) {
	t.Parallel()
	c := newCell(t)
	setStuck := func(stuck bool) {
		for id := range c.stuck {
			c.stuck[id] = stuck
		}
	}
	leader := leaderOf(c)
	var left []*replica.Replica
	for n := range uint64(3) {
		left = append(left, c.replicas[(leader+n+1)%replica.Size+1])
	}
	term := left[0].Status().Term
	setStuck(true)
	c.run(15 * time.Second)
	c.stopped[leader], c.stopped[leader%replica.Size+1] = errors.New("killed"), errors.New("killed")
	c.garble = func(_ uint64, message *wire.PeerMessage) { message.Raft = slices.DeleteFunc(message.Raft, isVote) }
	for !slices.ContainsFunc(left, func(r *replica.Replica) bool { return r.Status().Term > term+2 }) {
		if c.now > 10*time.Minute {
			t.Fatal("three elections did not begin")
		}
		setStuck(c.now%(15*time.Second) != 0)
		c.run(10 * time.Millisecond)
	}

	setStuck(false)
	c.run(time.Second)
	c.garble = nil
	c.run(25 * time.Second)
	if status := left[0].Status(); !status.Serving {
		t.Fatalf("the three do not serve: %+v", status)
	}
}

func isVote(encoded []byte) bool {
	var message raftpb.Message
	return proto.Unmarshal(encoded, &message) == nil && message.GetType() == raftpb.MsgVoteResp
}
