// Package confirm finds how far three replicas have decided the log alike.
//
// A digest is a running hash, so two replicas that have the same one after an entry have decided every
// earlier entry alike too, as far back as their checkpoints. Any digest may therefore be lost: a later one does its work.
package confirm

import "larchfield.example/unidose/internal/core/etcdraft"

// kept bounds the digests that are remembered of each replica. It is a few seconds of the busiest log.
const kept = 4096

// otherDeciders make a majority with the replica itself.
const otherDeciders = etcdraft.Size / 2

// A Digest is what a replica had decided after the entry with that index.
type Digest struct{ Index, Value uint64 }

// A Tally is one replica's comparison of its own digests with its peers'.
type Tally struct {
	// own has a value for each of the latest entries, up to the index last.
	own  []uint64
	last uint64
	// start is the entry of the checkpoint that it began with.
	start uint64
	// peers is by id. relayed has the digests that some peer has found three to share.
	peers   [etcdraft.Size + 1]witness
	relayed witness
}

type witness struct {
	// agreed is the latest of its digests that was the same as ours.
	agreed Digest
	// start is as in its own Tally, and agreedStart what that was for agreed.
	start, agreedStart uint64
	// ahead has those of entries that we have yet to decide, in order.
	ahead []Digest
}

// Restart says that the replica has taken its state from a checkpoint of that entry. It has then decided nothing.
func (t *Tally) Restart(index uint64) { *t = Tally{last: index, start: index} }

// Start returns the entry after which the replica has decided for itself. It may have copied the state before that from a peer.
func (t *Tally) Start() uint64 { return t.start }

// HearStart takes a peer's Start, before the digests that come with it.
func (t *Tally) HearStart(id, start uint64) {
	if w := &t.peers[id]; w.start != start {
		w.start, w.ahead = start, nil
	}
}

// Decide takes the replica's own digests of the next entries.
func (t *Tally) Decide(values []uint64) {
	t.own, t.last = append(t.own, values...), t.last+uint64(len(values))
	for id := range t.peers {
		t.catchUp(&t.peers[id])
	}
	t.catchUp(&t.relayed)
	t.own = t.own[max(0, len(t.own)-kept):]
}

// Hear takes a peer's digests of consecutive entries, up to the index last.
func (t *Tally) Hear(id, last uint64, values []uint64) {
	for i, value := range values {
		t.take(&t.peers[id], Digest{last - uint64(len(values)-1-i), value})
	}
}

// HearConfirmed takes a peer's Confirmed.
func (t *Tally) HearConfirmed(shared Digest) { t.take(&t.relayed, shared) }

// Confirmed is the latest of the replica's own digests whose entry three replicas are known to have decided alike, or zero.
func (t *Tally) Confirmed() Digest {
	latest := t.relayed.agreed
	for id := range t.peers {
		if agreed := t.peers[id].agreed; agreed.Index > latest.Index && t.deciders(agreed.Index) >= otherDeciders {
			latest = agreed
		}
	}
	return latest
}

// deciders counts the peers that have decided that entry themselves, and as this replica has.
func (t *Tally) deciders(index uint64) (count int) {
	for id := range t.peers {
		if w := &t.peers[id]; w.agreedStart < index && index <= w.agreed.Index {
			count++
		}
	}
	return count
}

// Latest returns up to so many of the replica's own digests, ending with the last. They never change.
func (t *Tally) Latest(count uint64) []uint64 {
	return t.own[uint64(len(t.own))-min(count, uint64(len(t.own))):]
}

func (t *Tally) take(w *witness, theirs Digest) {
	if theirs.Index <= t.last {
		t.compare(w, theirs)
		return
	}
	// A peer that restarts goes back in the log.
	for len(w.ahead) > 0 && w.ahead[len(w.ahead)-1].Index >= theirs.Index {
		w.ahead = w.ahead[:len(w.ahead)-1]
	}
	if len(w.ahead) < kept {
		w.ahead = append(w.ahead, theirs)
	}
}

func (t *Tally) catchUp(w *witness) {
	for len(w.ahead) > 0 && w.ahead[0].Index <= t.last {
		t.compare(w, w.ahead[0])
		w.ahead = w.ahead[1:]
	}
}

func (t *Tally) compare(w *witness, theirs Digest) {
	age := t.last - theirs.Index
	if theirs.Index <= w.agreed.Index || age >= uint64(len(t.own)) {
		return
	}
	if t.own[uint64(len(t.own)-1)-age] == theirs.Value {
		w.agreed, w.agreedStart = theirs, w.start
	}
}
