package shim

import (
	"math/rand/v2"
	"testing"

	"larchfield.example/unidose/internal/core/wire/batch"
)

func TestATallyHasEachReplicasLatestWordHoweverItsVotesCome(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		tally, words := &tally{next: 1}, map[uint64]*[cellSize + 1]byte{}
		for range 200 {
			id, first := 1+random.Uint64N(cellSize), tally.next+random.Uint64N(2)*random.Uint64N(12)
			var votes []byte
			for number := range 1 + random.Uint64N(6) {
				if number += first; words[number] == nil {
					words[number] = new([cellSize + 1]byte)
				}
				words[number][id] = "aaaaaabc"[random.IntN(8)]
				votes = append(batch.BeginItem(votes, 1), words[number][id])
			}
			tally.cast(id, first, votes, 0)
			clear(votes)
			for passWinner(t, tally, words[tally.next]) {
			}
		}
		if tally.next < 20 {
			t.Errorf("seed %d got only to number %d", seed, tally.next)
		}
	}
}

func passWinner(t *testing.T, tally *tally, words *[cellSize + 1]byte) bool {
	if (tally.front() == nil) != (words == nil) {
		t.Fatalf("number %d has the votes %q and the ballot %v", tally.next, words, tally.front())
	}
	if words == nil {
		return false
	}
	voters := map[byte]replicaSet{}
	for id, word := range words {
		voters[word] |= 1 << id
	}
	a, b, c := voters['a'], voters['b'], voters['c']
	won, others := tally.front().winner()
	if (won != nil) != (a.isQuorum() || b.isQuorum() || c.isQuorum()) || won != nil && (won.by != voters[won.vote[0]] || others != (a|b|c)&^won.by) {
		t.Fatalf("of the votes %q, %v won against %b", words, won, others)
	}
	if won != nil {
		tally.pass()
	}
	return won != nil
}

func TestAMachineThatHoldsTwoNamesInTurnHasOneVote(t *testing.T) {
	tally, vote := &tally{next: 1}, append(batch.BeginItem(nil, 1), 'a')
	tally.cast(1, 1, vote, 0)
	tally.withdraw(1)
	tally.cast(2, 1, vote, 0)
	tally.cast(3, 1, vote, 0)
	if won, _ := tally.front().winner(); won != nil {
		t.Fatal("a vote that was withdrawn made the third")
	}
	tally.cast(1, 1, vote, 0)
	if won, _ := tally.front().winner(); won == nil {
		t.Fatal("the name's next holder has no vote")
	}
}
