package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/confirm"
	"larchfield.example/unidose/internal/core/wire"
)

// Every message to a peer carries the sender's new digests, and the latest that it knows three to share.
// That is too slow for a replica whose clients are waiting. So it says so, and its peers then send it a
// message after each job. One that hears too few peers has the leader find the three for it.

const (
	// maxDigestsTold bounds those in one message. A job has more entries only while its replica catches up.
	maxDigestsTold = 128
	// wishMemory covers a request's way into the log, and the pause before a busy client's next.
	wishMemory = 200 * time.Millisecond
)

type confirmation struct {
	confirm.Tally
	// awaitsUntil is wishMemory after a client last came or waited here.
	awaitsUntil time.Duration
	// with is by the peer's id.
	with [Size + 1]exchange
}

// An exchange is what a peer has last asked for, and what it has been sent.
type exchange struct {
	wish, toldWish           wire.Wish
	toldIndex, toldConfirmed uint64
}

// digestOfAll covers what has been decided, the log that it was decided from, and all of the state as of the last checkpoint.
func (p *progress) digestOfAll(decisions uint64) uint64 { return decisions ^ p.mark.chain ^ p.chained }

func (r *Replica) hearDigests(id uint64, message *wire.PeerMessage) {
	c := &r.confirmation
	c.with[id].wish = message.Wish
	c.HearStart(id, message.DecidedAfter)
	c.Hear(id, message.DigestsEnd, message.Digests)
	c.HearConfirmed(confirm.Digest{Index: message.ConfirmedIndex, Value: message.ConfirmedDigest})
}

// hastenDigests makes a message for each peer that waits for our digests, or has yet to hear that we wait for its own.
func (r *Replica) hastenDigests() {
	c := &r.confirmation
	if r.hasWaitingClients() || r.relaysDigests() {
		r.awaitDigests()
	}
	for id, peer := range r.heard() {
		if r.wishOf(id) > c.with[id].toldWish || r.owesDigests(&c.with[id]) {
			peer.outgoing()
		}
	}
}

func (r *Replica) awaitDigests() { r.confirmation.awaitsUntil = r.now + wishMemory }

func (r *Replica) hasWaitingClients() bool {
	return len(r.held.queue)+r.clients.watching.Len()+len(r.clients.reading) > 0
}

func (r *Replica) relaysDigests() bool {
	for id := range r.heard() {
		if r.confirmation.with[id].wish == wire.Wish_CONFIRMED_DIGESTS {
			return r.leading()
		}
	}
	return false
}

// wishOf is what this replica wants of that peer.
func (r *Replica) wishOf(id uint64) wire.Wish {
	if r.now >= r.confirmation.awaitsUntil {
		return wire.Wish_NO_HASTE
	}
	if id == r.status.Lead && r.witnesses() < quorum-1 {
		return wire.Wish_CONFIRMED_DIGESTS
	}
	return wire.Wish_OWN_DIGESTS
}

// witnesses counts the peers whose digests can reach this replica at once.
func (r *Replica) witnesses() (count int) {
	for _, peer := range r.heard() {
		if peer.heartbeat.Ready && peer.heartbeat.HearsYou {
			count++
		}
	}
	return count
}

func (r *Replica) owesDigests(e *exchange) bool {
	switch {
	case !r.trust.trusted:
		return false
	case e.wish == wire.Wish_CONFIRMED_DIGESTS:
		return e.toldConfirmed < r.confirmation.Confirmed().Index
	}
	return e.wish == wire.Wish_OWN_DIGESTS && e.toldIndex < r.applier.index
}

// addDigests fills in a message that is about to leave. A suspect confirms nothing, since it keeps no note: see takeover.go.
func (r *Replica) addDigests(id uint64, out *wire.PeerMessage) {
	c, e := &r.confirmation, &r.confirmation.with[id]
	out.Wish = r.wishOf(id)
	if e.toldWish = out.Wish; !r.trust.trusted {
		return
	}
	untold, confirmed := r.applier.index-e.toldIndex, c.Confirmed()
	// The last is told again, in case it was lost.
	out.Digests, out.DigestsEnd = c.Latest(min(max(untold, 1), maxDigestsTold)), r.applier.index
	out.DecidedAfter = c.Start()
	out.ConfirmedIndex, out.ConfirmedDigest = confirmed.Index, confirmed.Value
	e.toldIndex, e.toldConfirmed = r.applier.index, confirmed.Index
}
