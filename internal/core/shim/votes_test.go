package shim_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
	"larchfield.example/unidose/internal/core/wire/wiretest"
)

func TestTwoVotesForwardNothingHoweverOftenTheyAreCast(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 1, 2)
	r.wait(10 * silence)
	r.wantForwarded()
	r.vote(1, "dose", 3)
	r.wantForwarded("dose")
}

func TestLaterCopiesAreDropped(t *testing.T) {
	r := newRig(t)
	r.vote(1, "dose", 1, 2, 3, 4, 5)
	r.ReplicaLost(0, 1)
	r.vote(1, "dose", 1, 2, 3, 4, 5)
	r.wantForwarded("dose")
	if len(r.dissent) > 0 {
		t.Errorf("copies were taken for dissent: %v", r.dissent)
	}
}

func TestAReplicaVotingDifferentBytesIsOutvotedAndReported(t *testing.T) {
	for name, voters := range map[string][]uint64{"early": {4, 1, 2, 3}, "late": {1, 2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for _, id := range voters {
				vote := &batch.Vote{Call: "call", Request: []byte("one tablet")}
				if id == 4 {
					vote.Request = []byte("ten tablets")
				}
				message := r.news(id)
				setVotes(message, 1, vote)
				r.FromReplica(0, id, message)
				r.flush()
				if id == 2 {
					r.wantForwarded()
				}
			}
			r.wantForwarded("one tablet")
			if want := []shim.Dissent{{Replica: 4, Epoch: 1, Number: 1}}; !slices.Equal(r.dissent, want) {
				t.Errorf("the dissent is %v, want %v", r.dissent, want)
			}
		})
	}
}

func TestCallsGoInNumberOrderAndALostVoteIsAskedForAgain(t *testing.T) {
	r := newRig(t)
	r.vote(1, "first", 1, 2)
	r.vote(2, "second", 1, 2, 3)
	r.wait(heartbeat)
	r.wantForwarded()
	if !slices.ContainsFunc(r.sent, func(out shim.ToReplica) bool { return out.To == 3 && revoteFrom(out.Message) == 1 }) {
		t.Error("replica 3 was not asked to vote again")
	}
	r.vote(1, "first", 3)
	r.wantForwarded("first", "second")
}

func TestANewIncarnationForwardsNothingOfAnOldEpoch(t *testing.T) {
	old := newRig(t)
	old.vote(1, "dose", 1, 2, 3)

	r := startIncarnation(t, 2, old.epoch, nil)
	r.vote(1, "dose", 1, 2, 3, 4, 5)
	r.commitEpoch()
	r.wantForwarded()
	r.vote(1, "next", 1, 2, 3)
	r.wantForwarded("next")
}

// Whatever two replicas say, they can't have a call forwarded.
func FuzzFromReplica(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(wire.Marshal(wiretest.Absurd(rand.New(rand.NewPCG(seed, 0)), &wire.ToShim{}, "dose")), seed%2 == 0)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, knowsTheEpoch bool) {
		r := newRig(t)
		r.vote(1, "honest", 1, 2, 3)
		for _, id := range []uint64{4, 5, 4} {
			message := &wire.ToShim{}
			if message.UnmarshalVT(encoded) != nil {
				return
			}
			if knowsTheEpoch {
				for _, stream := range message.Streams {
					stream.Instance, stream.Epoch, stream.Nonce, stream.Open = 0, r.epoch.Number, r.epoch.Nonce, true
				}
			}
			r.FromReplica(0, id, message)
			r.wait(heartbeat)
		}
		r.wantForwarded("honest")
	})
}

func TestAWrongVoteDoesNotHideTheLossOfTheRightOne(t *testing.T) {
	r := newRig(t)
	r.vote(1, "right", 1, 2)
	r.vote(1, "wrong", 3)

	// Replica 3 restarts and votes rightly. That is lost, and its heartbeat says so.
	afterVoting := r.news(3)
	afterVoting.Streams[0].First, r.sent = 2, nil
	r.Advance(r.now + heartbeat)
	r.FromReplica(0, 3, afterVoting)
	r.flush()

	if !slices.ContainsFunc(r.sent, func(out shim.ToReplica) bool { return out.To == 3 && revoteFrom(out.Message) == 1 }) {
		t.Error("replica 3 was not asked to vote again")
	}
}

func TestAVoteForAnotherInstanceCountsForNothing(t *testing.T) {
	r := newRig(t)
	for id := uint64(1); id <= 3; id++ {
		message := r.news(id)
		setVotes(message, 1, &batch.Vote{Call: "dose", Request: []byte("dose")})
		message.Streams[0].Instance = 1
		r.FromReplica(0, id, message)
	}
	r.flush()
	r.wantForwarded()
}

func TestThreeVotesThatCannotBeReadEndTheEpoch(t *testing.T) {
	r := newRig(t)
	for id := uint64(1); id <= 3; id++ {
		message := r.news(id)
		message.Streams[0].First, message.Streams[0].Votes = 1, []byte{2, 0, 9}
		r.FromReplica(0, id, message)
	}
	r.wait(heartbeat)
	r.wantForwarded()
	r.wantClosedAfter(0)
}
