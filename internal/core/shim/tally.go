package shim

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/wire/batch"
)

const (
	// maxAhead bounds the votes that wait for a quorum. Those beyond it are asked for again.
	maxAhead = 1 << 16
	// remembered is about how many of a cell's forwarded calls a late vote can be checked against.
	remembered = 1 << 12
)

// A tally finds the votes that three replicas have cast. They stay as they were packed.
type tally struct {
	// next is the lowest number not yet forwarded.
	next uint64
	// runs has each replica's votes from that number on, in order. There may be gaps between runs.
	runs [cellSize + 1][]run
	// voted has the highest number that each replica says it has voted for.
	voted [cellSize + 1]uint64
	// sightings has when the numbers from next on were first known of.
	sightings []sighting
	// dissented keeps one wrong replica from flooding the log with reports.
	dissented replicaSet
}

// A run is packed votes, for the numbers from first to last.
type run struct {
	first, last uint64
	votes       []byte
}

type sighting struct {
	through uint64
	at      time.Duration
}

// cast takes a run that is not empty, and begins at next or later. It replaces the replica's earlier word.
func (t *tally) cast(id uint64, fresh run, now time.Duration) {
	if n := len(t.sightings); n == 0 || t.sightings[n-1].through < fresh.last {
		t.sightings = append(t.sightings, sighting{fresh.last, now})
	}
	fresh.votes = t.keep(fresh)
	runs := t.runs[id]
	after := len(runs)
	for after > 0 && runs[after-1].first > fresh.last {
		after--
	}
	before := after
	for before > 0 && runs[before-1].first >= fresh.first {
		before--
	}
	if before > 0 {
		runs[before-1].last = min(runs[before-1].last, fresh.first-1)
	}
	t.runs[id] = slices.Replace(runs, before, after, fresh)
}

// keep returns a lasting copy of the run's votes. Mostly another replica's run is one already.
func (t *tally) keep(fresh run) []byte {
	for _, runs := range t.runs {
		i, found := slices.BinarySearchFunc(runs, fresh.first, func(r run, first uint64) int { return cmp.Compare(r.first, first) })
		if found && bytes.HasPrefix(runs[i].votes, fresh.votes) {
			return runs[i].votes[:len(fresh.votes)]
		}
	}
	return bytes.Clone(fresh.votes)
}

// A ballot has each replica's vote for one number, or nil, and the rest of its run.
type ballot struct{ votes, rests [cellSize + 1][]byte }

// read fills in the ballot for the next number.
func (t *tally) read(b *ballot) {
	for id := range t.runs {
		if runs := t.runs[id]; len(runs) > 0 && runs[0].first == t.next {
			b.votes[id], b.rests[id] = batch.CutItem(runs[0].votes)
		} else {
			b.votes[id] = nil
		}
	}
}

// pass goes on from the ballot that was read last.
func (t *tally) pass(b *ballot) {
	for id := range t.runs {
		switch runs := t.runs[id]; {
		case len(runs) == 0 || runs[0].first != t.next:
		case runs[0].last == t.next:
			t.runs[id] = dropFirst(runs)
		default:
			runs[0].first, runs[0].votes = t.next+1, b.rests[id]
		}
	}
	if t.sightings[0].through == t.next {
		t.sightings = dropFirst(t.sightings)
	}
	t.next++
}

// dropFirst keeps the room of a queue's last element, so that one which is mostly empty needs no more.
func dropFirst[T any](queue []T) []T {
	if clear(queue[:1]); len(queue) == 1 {
		return queue[:0]
	}
	return queue[1:]
}

func same(a, b []byte) bool { return a != nil && b != nil && bytes.Equal(a, b) }

// winner returns the vote that three replicas have cast, or nil, and those who cast another.
func (b *ballot) winner() (vote []byte, others replicaSet) {
	for first := 1; first <= cellSize; first++ {
		if vote = b.votes[first]; vote == nil {
			continue
		}
		matching := 0
		for id := 1; id <= cellSize; id++ {
			agrees := id == first || same(vote, b.votes[id])
			if others.set(uint64(id), !agrees && b.votes[id] != nil); agrees {
				matching++
			}
		}
		if matching >= quorum {
			return vote, others
		}
	}
	return nil, 0
}

// lostVote returns the number that is holding things up, if the replica has voted
// for it and the vote never came. Otherwise it returns zero. Where votes differ, a
// wrong one may be standing in for the lost vote of that replica's next incarnation.
func (t *tally) lostVote(id uint64) uint64 {
	if t.voted[id] < t.next {
		return 0
	}
	var b ballot
	t.read(&b)
	differs := func(other []byte) bool { return other != nil && !same(other, b.votes[id]) }
	if b.votes[id] == nil || slices.ContainsFunc(b.votes[:], differs) {
		return t.next
	}
	return 0
}

// recentVotes has the hashes of the votes that won lately, in any of a cell's epochs.
type recentVotes [remembered]struct{ key, hash uint64 }

// Nonces are random, so the keys of two epochs are far apart.
func (r *recentVotes) add(nonce, number uint64, vote []byte) {
	place := &r[(nonce+number)%remembered]
	place.key, place.hash = nonce+number, xxhash.Sum64(vote)
}

func (r *recentVotes) contradicts(nonce, number uint64, vote []byte) bool {
	place := &r[(nonce+number)%remembered]
	return place.key == nonce+number && place.hash != xxhash.Sum64(vote)
}
