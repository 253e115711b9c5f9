package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/latency"
	"larchfield.example/unidose/internal/core/wire"
)

// A marker proves only that a disk has what its own machine wrote. If the name has since been
// given to another machine, the first knows nothing of what the second has promised. So each
// name's lives are numbered, and only the latest counts. spec/lives.pml is the model.
//
// A suspect claims a new life, above any that three peers know of. It counts for nothing until
// three trusted peers, or all four, have synced that life and repeated it. Any majority that an
// earlier life could join then has one of those in it. Every message lists the latest lives that
// its sender knows of, so that one tells the others, and they ignore the earlier life. That life
// hears of it too, and turns suspect.
//
// So that a disk which hangs after a power cut holds nobody up, the last of the four need not have synced it,
// if that one has no marker and speaks after the other three. Should it crash and forget, it must rejoin
// before it counts, and one of those three then tells it again.
//
// A process that only crashed keeps its life.
type lives struct {
	// known has the latest life of each peer, and this replica's own, by id.
	known, synced lifeList
}

type lifeList [Size + 1]uint64

const (
	// A claim is higher than the last life by at least one step. Chance keeps two claims apart.
	lifeStep = 1 << 20
	// maxClockLife keeps a clock that is centuries ahead from using up the plausible lives.
	maxClockLife = 1 << 55
)

// A claim is a suspect's progress toward a new life.
type claim struct {
	// rival is the latest life of this name that has been heard of, if it is not this replica's.
	rival uint64
	// It stands once enough peers have repeated it.
	made, stands bool
	// told says whose lists have been heard. repeated says who has repeated the claim, and
	// backed who has done so while trusted.
	told, repeated, backed peerSet
	// repeatedUS is the stamp of the moment when the latest of them first repeated it.
	repeatedUS int64
}

type peerSet [Size + 1]bool

func (s peerSet) count() (count int) {
	for _, in := range s {
		if in {
			count++
		}
	}
	return count
}

func newLives(saved []uint64) (l lives) {
	copy(l.known[1:], saved)
	l.synced = l.known
	return l
}

// livesToTell leaves out a claim that is not yet synced. After a power cut, the replica
// would take that for another machine's.
func (r *Replica) livesToTell() []uint64 {
	list := r.lives.known
	list[r.ID] = r.lives.synced[r.ID]
	return list[1:]
}

// isEarlierLife reports whether the peer that sent the list has been replaced.
func (r *Replica) isEarlierLife(id uint64, list []uint64) bool {
	return len(list) == Size && list[id-1] < r.lives.known[id]
}

// hearLives takes a peer's list.
func (r *Replica) hearLives(from uint64, list []uint64) {
	if len(list) != Size || !plausible(slices.Max(list)) {
		return
	}
	for id := range r.others() {
		if life := list[id-1]; life > r.lives.known[id] {
			r.lives.known[id], r.log.dirty = life, true
			r.forgetEarlierLife(id)
		}
	}
	if rival := list[r.ID-1]; rival > max(r.lives.known[r.ID], r.trust.claim.rival) {
		if r.trust.trusted || r.trust.claim.made {
			r.turnSuspect()
		}
		r.trust.claim.rival, r.trust.loss, r.log.dirty = rival, cmp.Or(r.trust.loss, RolledBack), true
	}
	if c := &r.trust.claim; !r.trust.trusted && !c.made {
		if c.told[from] = true; c.told.count() >= quorum {
			r.claimLife()
		}
	}
}

// claimLife also goes by the clock, to pass any earlier claim that only an absent replica has heard.
// That one would otherwise turn this replica suspect when it returns. Safety needs no right clock.
func (r *Replica) claimLife() {
	c, clock := &r.trust.claim, uint64(min(max(0, r.clockUS), maxClockLife))
	r.lives.known[r.ID] = max(max(r.lives.known[r.ID], c.rival)+lifeStep+r.random.Uint64N(lifeStep), clock)
	c.made, r.log.dirty = true, true
}

// takeVouchedLife is for a disk that may be a copy, whose first machine could come back. No three
// peers may be there to repeat it, so it counts at once. It rises by less than a step, so that a
// wrong vouch displaces no life that was claimed.
func (r *Replica) takeVouchedLife() {
	r.lives.known[r.ID] += 1 + r.random.Uint64N(lifeStep-1)
	r.log.dirty = true
}

// heardLife is what a replica may say of a peer's life before it has synced it.
func (r *Replica) heardLife(id uint64) uint64 {
	if !r.trust.unmarked {
		return 0
	}
	return r.lives.known[id]
}

// takeRepeat reports whether a heartbeat repeats this suspect's claim, and notes it if so.
func (r *Replica) takeRepeat(from uint64, heartbeat *wire.Heartbeat) bool {
	c, life := &r.trust.claim, r.lives.known[r.ID]
	switch {
	case !c.made:
		return false
	case heartbeat.RepeatsLife == life:
		if !c.repeated[from] {
			c.repeated[from], c.repeatedUS = true, latency.Stamp(r.now)
		}
		c.backed[from] = c.backed[from] || heartbeat.Trusted
		c.stands = c.stands || c.backed.count() >= quorum || c.repeated.count() == Size-1
		return true
	case heartbeat.HeardLife == life && !c.repeated[from] && c.repeated.count() == Size-2 && heartbeat.AfterStampUs > c.repeatedUS:
		c.stands = true
		return true
	}
	return false
}

// forgetEarlierLife stops counting whatever a peer has said, since it may have been replaced by then.
func (r *Replica) forgetEarlierLife(id uint64) {
	r.peers[id].heartbeat, r.learner.synced[id] = nil, entryID{}
	r.trust.answered[id], r.trust.claim.repeated[id], r.trust.claim.backed[id] = false, false, false
	r.node.ForgetPromises(id)
}

// turnSuspect makes the replica as it would be if it had just started on an old disk. Its
// incarnation is new, or one of its earlier proposals would make it trusted again.
func (r *Replica) turnSuspect() {
	r.node.StepDown()
	r.node.Withdraw()
	r.drainRaft()
	r.cancelAll()
	r.withholdAll()
	r.trust = trust{round: 1, loss: r.trust.loss, unmarked: r.trust.unmarked, trustedOn: r.trustedOn()}
	r.Incarnation, r.joined, r.learner.synced = r.random.Uint64(), false, [Size + 1]entryID{}

	// What has yet to leave was promised by the earlier life, and would pass for the next one's.
	forPeer := func(m *raftpb.Message) bool { return m.GetTo() != r.ID }
	r.log.held = slices.DeleteFunc(r.log.held, forPeer)
	if write := r.log.writing; write != nil {
		write.held, write.vouched = slices.DeleteFunc(write.held, forPeer), entryID{}
	}
	for _, peer := range r.others() {
		peer.raft, peer.out, peer.knowsUs = nil, nil, false
	}
}
