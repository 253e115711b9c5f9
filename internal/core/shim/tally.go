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
	// maxSpareBallots is the most room that a tally keeps while nothing waits.
	maxSpareBallots = 1 << 10
)

// A tally finds the votes that three replicas have cast. They stay as they were packed.
type tally struct {
	// next is the lowest number not yet forwarded.
	next uint64
	// voted has the highest number that each replica says it has voted for.
	voted [cellSize + 1]uint64
	// ballots[passed:] has one for each number from next on that has a vote, in order. There may be gaps.
	ballots []ballot
	passed  int
	// room saves a quiet instance a wait for memory.
	room [2]ballot
	// dissented keeps one wrong replica from flooding the log with reports.
	dissented replicaSet
}

// A ballot has the votes for one number.
type ballot struct {
	number uint64
	// at is when this number, or a higher, was first known of.
	at time.Duration
	choice
}

// A choice is a vote, and those whose latest word it is. Only a wrong replica gives it a rival.
type choice struct {
	vote  []byte
	by    replicaSet
	rival *choice
}

// cast takes packed votes whose numbers begin at next or later. They replace the replica's earlier word.
func (t *tally) cast(id, number uint64, votes []byte, now time.Duration) {
	i, _ := slices.BinarySearchFunc(t.ballots[t.passed:], number, func(b ballot, number uint64) int { return cmp.Compare(b.number, number) })
	for i += t.passed; len(votes) > 0; {
		if i < len(t.ballots) && t.ballots[i].number == number {
			var vote []byte
			vote, votes = batch.CutItem(votes)
			t.ballots[i].cast(id, vote)
			i, number = i+1, number+1
			continue
		}
		opened, length := t.open(i, id, number, votes, now)
		i, number, votes = i+opened, number+uint64(opened), votes[length:]
	}
}

// open begins a ballot for each of the first votes, up to the number of the one at that index. It
// returns how many those were, and their length.
func (t *tally) open(i int, id, number uint64, votes []byte, now time.Duration) (opened, length int) {
	most := uint64(maxAhead)
	if i < len(t.ballots) {
		most, now = t.ballots[i].number-number, t.ballots[i].at
	}
	rest := votes
	for ; len(rest) > 0 && uint64(opened) < most; opened++ {
		_, rest = batch.CutItem(rest)
	}
	length = len(votes) - len(rest)
	if t.ballots == nil {
		t.ballots = t.room[:0]
	}
	t.ballots = slices.Grow(t.ballots, opened)[:len(t.ballots)+opened]
	copy(t.ballots[i+opened:], t.ballots[i:])
	kept := bytes.Clone(votes[:length])
	for k := range opened {
		b := &t.ballots[i+k]
		*b = ballot{number: number + uint64(k), at: now, choice: choice{by: 1 << id}}
		b.vote, kept = batch.CutItem(kept)
	}
	return opened, length
}

func (b *ballot) cast(id uint64, vote []byte) {
	var chosen, unused *choice
	for c := &b.choice; c != nil; c = c.rival {
		if c.by.set(id, false); bytes.Equal(c.vote, vote) {
			chosen = c
		} else if c.by == 0 {
			unused = c
		}
	}
	if chosen == nil {
		if chosen = unused; chosen == nil {
			chosen = &choice{rival: b.rival}
			b.rival = chosen
		}
		chosen.vote = bytes.Clone(vote)
	}
	chosen.by.set(id, true)
}

// withdraw forgets the replica's votes that wait for a quorum.
func (t *tally) withdraw(id uint64) {
	t.voted[id] = 0
	for i := t.passed; i < len(t.ballots); i++ {
		for c := &t.ballots[i].choice; c != nil; c = c.rival {
			c.by.set(id, false)
		}
	}
}

// front returns the ballot for the next number, or nil.
func (t *tally) front() *ballot {
	if t.passed == len(t.ballots) || t.ballots[t.passed].number != t.next {
		return nil
	}
	return &t.ballots[t.passed]
}

// pass goes on from the front ballot.
func (t *tally) pass() {
	if t.next, t.passed = t.next+1, t.passed+1; 2*t.passed < len(t.ballots) {
		return
	}
	t.ballots, t.passed = slices.Delete(t.ballots, 0, t.passed), 0
	if len(t.ballots) == 0 && cap(t.ballots) > maxSpareBallots {
		t.ballots = nil
	}
}

// winner returns the choice of three replicas, or nil, and those who made another.
func (b *ballot) winner() (won *choice, others replicaSet) {
	for c := &b.choice; c != nil; c = c.rival {
		if c.by.isQuorum() {
			won = c
		} else {
			others |= c.by
		}
	}
	return won, others
}

// lostVote returns the number that is holding things up, if the replica has voted
// for it and the vote never came. Otherwise it returns zero. Where votes differ, a
// wrong one may be standing in for the lost vote of that replica's next incarnation.
func (t *tally) lostVote(id uint64) uint64 {
	if t.voted[id] < t.next {
		return 0
	}
	if b := t.front(); b != nil && b.isUnopposed(id) {
		return 0
	}
	return t.next
}

// isUnopposed reports whether the replica has a vote here, and no other replica a different one.
func (b *ballot) isUnopposed(id uint64) (voted bool) {
	for c := &b.choice; c != nil; c = c.rival {
		if c.by&(1<<id) != 0 {
			voted = true
		} else if c.by != 0 {
			return false
		}
	}
	return voted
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
