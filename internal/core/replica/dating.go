package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/wire"
)

// Nothing on a leader's own machine shows that it was frozen, and that the time in its entries is old. Only
// those who commit an entry can tell. So each entry says how many before it are uncommitted, and the engine holds
// their tasks undated. If the committers find the time old, a tick of fresh readings dates those anew. See engine/dating.go.
//
//   - Every message reads its sender's counter. A freeze shows in the acknowledgments, as time that the leader's has lost.
//   - Every message says how much of the log its sender got while that was new. A new leader, who has seen no
//     acknowledgment, dates anew what three replicas got late. The rest may have been committed at once, and acted on.

// maxLoss is how much time may go missing before a date is taken to be old.
const maxLoss = 3 * TickInterval

type dating struct {
	// reading is this machine's in the last tick of the log.
	reading *wire.ClockReading
	// timely is the last entry that this replica got while its time was new, as far as it knows.
	timely uint64
	// final is the last entry whose dates this replica has made final.
	final uint64
	// thawedAt is when it last found that its machine had been frozen.
	thawedAt time.Duration
}

// A peerDating is what a peer's last message said, and the most that its counter is taken to be ahead of this replica's time.
type peerDating struct {
	uptimeMS int64
	timely   uint64
	// leadAt is zero until lead is known.
	lead, leadAt time.Duration
}

// leadBy slackens as time passes, so a counter that only runs fast shows no freeze. The readings that have queued during one come all at once.
func (p *peerDating) leadBy(now time.Duration) time.Duration {
	return p.lead + min(now-p.leadAt, maxLoss)
}

// boundLead takes a reading that was made between those two times.
func (p *peerDating) boundLead(uptimeMS int64, after, now time.Duration) {
	lead := time.Duration(uptimeMS)*time.Millisecond - after
	if p.leadAt != 0 {
		lead = min(lead, p.leadBy(now))
	}
	p.lead, p.leadAt = lead, now
}

// watchForFreeze must see a peer's last message before an entry is made that counts on it.
func (r *Replica) watchForFreeze(p *peerDating) {
	leastLead := time.Duration(p.uptimeMS)*time.Millisecond - r.now
	if p.leadAt == 0 || leastLead <= p.leadBy(r.now)+maxLoss {
		return
	}
	d := &r.dating
	d.thawedAt, r.leader.thawed, r.leader.tickAt = r.now, r.leader.begun, 0
	if d.final != 0 {
		d.timely = min(d.timely, d.final)
	}
	for _, other := range r.others() {
		other.dating.leadAt = 0
	}
}

// noteStored is given the entries that join the log.
func (r *Replica) noteStored(entries []*raftpb.Entry) {
	d := &r.dating
	for _, entry := range entries {
		if d.timely = min(d.timely, entry.GetIndex()-1); len(entry.Data) == 0 {
			continue
		}
		if clocks := wire.ClocksOf(entry.Data); len(clocks) == Size {
			d.reading = clocks[r.ID-1]
		}
		if !r.leading() {
			d.final = 0
		}
		if entry.GetTerm() == r.status.GetTerm() && r.isNew(d.reading) {
			d.timely = entry.GetIndex()
		}
	}
}

func (r *Replica) isNew(reading *wire.ClockReading) bool {
	ageMS := r.uptimeMS(r.now) - reading.GetUptimeMs() - reading.GetDoubtMs()
	return reading.GetBoot() == r.Boot && ageMS <= (TickInterval+maxLoss).Milliseconds()
}

// timelyClaim is what it tells its peers. One that has lost entries may have got those on time, and helped to commit them, so it claims none late.
func (r *Replica) timelyClaim() uint64 {
	if r.trust.loss != "" {
		return math.MaxUint64
	}
	return r.dating.timely
}

// addDating completes an entry that is about to be appended. It returns the last entry whose dates that makes final.
func (r *Replica) addDating(entry *wire.Entry) (final uint64) {
	last, isTick := r.log.last().index, entry.TickMs != 0
	switch {
	case r.leader.thawed:
		final, entry.Thawed = r.dating.final, isTick
	case !r.leader.begun:
		final = r.timelyForMost(entry.Clocks)
		entry.Thawed = isTick && r.countAfter(final) > 0
	default:
		final = r.status.GetCommit()
		entry.Undated = last + 1 - final
		return final
	}
	if !entry.Thawed {
		final = min(final, r.status.GetCommit())
	}
	entry.Undated = r.countAfter(final) + 1
	return final
}

// countAfter counts the entries as the engine does, without the empty one with which Raft begins each term.
func (r *Replica) countAfter(index uint64) (count uint64) {
	for _, entry := range r.log.slice(max(index, r.log.base().index)+1, r.log.last().index) {
		if len(entry.Data) > 0 {
			count++
		}
	}
	return count
}

// timelyForMost returns the entry after which three of the replicas in a tick got nothing while it was new.
func (r *Replica) timelyForMost(clocks []*wire.ClockReading) uint64 {
	timely := []uint64{r.dating.timely}
	for id, peer := range r.others() {
		if clocks != nil && clocks[id-1].WallMs > 0 {
			timely = append(timely, min(peer.dating.timely, r.log.last().index))
		}
	}
	if slices.Sort(timely); len(timely) < quorum {
		return 0
	}
	return timely[quorum-1]
}
