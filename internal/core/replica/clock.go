package replica

import (
	"cmp"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// The leader only measures: each tick has the wall clock and the uptime of every replica that
// it hears. The engine is what turns them into the cell's time: see engine/clock.go.

// maxReadingAge, beyond what the cell allows its links, is how old a reading may be for all that the
// leader knows. It is well below what the engine lets two clocks differ by.
const maxReadingAge = 4 * time.Second

// maxUnvouchedMS is how far this machine's clock may put a peer's ahead of what the peer has
// said, when the two have been out of touch.
const maxUnvouchedMS = 200

// An uptime is what a replica knows of a peer's monotonic clock.
type uptime struct {
	boot uint64
	// leadMS is how far it is ahead of this replica's. doubtMS is how much further it may be, by the
	// stamp that has reached it most quickly so far.
	leadMS, doubtMS int64
	// after is a time, by this replica's clock, before which the last reading was not taken.
	after time.Duration
	// heardAt is when that reading came. doubtedAt is when one left the lead in doubt, or zero.
	heardAt, doubtedAt time.Duration
	// saidMS and clockMS are what that reading said of the peer's two clocks.
	saidMS, clockMS int64
	// answeredMS is what it was when the peer first answered the stamp that after comes from.
	answeredMS int64
	// unvouched says that the lead puts it well ahead of the last reading, and no round trip is under way to check that.
	unvouched bool
}

func (r *Replica) uptimeMS(at time.Duration) int64 { return max(1, (r.Uptime + at).Milliseconds()) }

// noteUptimes waits for a Flush, whose time is no older than any message. The time at which a turn
// began may be, and a pause since then would pass for a lead of every peer's.
func (r *Replica) noteUptimes() {
	for _, peer := range r.others() {
		if peer.unnoted != nil {
			r.noteUptime(peer, peer.unnoted)
			peer.unnoted = nil
		}
	}
}

// noteUptime takes a reading that was made at some time between the stamp that the heartbeat
// answers and now. As long as the lead that is known fits that, it stands. So a heartbeat that
// was delayed does not hold the cell's time back, and this machine's clock speaks for
// another's only within one round trip.
func (r *Replica) noteUptime(p *peer, heartbeat *wire.Heartbeat) {
	after := min(max(0, time.Duration(heartbeat.AfterStampUs)*time.Microsecond), r.now)
	if u := p.uptime; u != nil && u.boot == heartbeat.Boot {
		if heartbeat.UptimeMs >= u.saidMS {
			after = max(after, u.after)
		} else if r.now-u.heardAt <= r.timeout() {
			return // A later heartbeat has overtaken it.
		}
	}
	leastMS, mostMS := heartbeat.UptimeMs-r.uptimeMS(r.now), heartbeat.UptimeMs-r.uptimeMS(after)
	if p.uptime == nil || p.uptime.boot != heartbeat.Boot {
		p.uptime = &uptime{boot: heartbeat.Boot, leadMS: leastMS, doubtMS: mostMS - leastMS}
	}
	u := p.uptime
	outOfTouch := !heartbeat.HearsYou || r.now-u.heardAt > r.timeout()
	if after != u.after {
		u.answeredMS = heartbeat.UptimeMs
	}
	utmostMS := min(u.leadMS+u.doubtMS, mostMS)
	u.leadMS, u.after, u.heardAt = min(max(u.leadMS, leastMS), mostMS), after, r.now
	u.doubtMS, u.saidMS, u.clockMS = max(0, utmostMS-u.leadMS), heartbeat.UptimeMs, heartbeat.ClockMs
	// A peer that has gone deaf says so only after its timeout, but its answers show it sooner.
	deaf := heartbeat.UptimeMs-u.answeredMS > max(maxUnvouchedMS, 2*p.gaps.Longest().Milliseconds())
	u.unvouched = deaf && u.leadMS-leastMS > maxUnvouchedMS
	if u.leadMS-leastMS <= maxUnvouchedMS {
		u.doubtedAt = 0
	} else if outOfTouch {
		// Either the heartbeat was delayed, or this machine has run fast. A new round trip will tell.
		u.doubtedAt = r.now
	}
}

// toldTheTime reports whether a peer's last heartbeat is recent for certain. One from before a
// pause of this process says nothing of how long that was, or whether it was a jump of our clock.
// One that answers no stamp may be as old as this process.
func (r *Replica) toldTheTime(p *peer) bool {
	return p.knowsUs && p.uptime.after > 0 && !p.uptime.unvouched && p.uptime.after >= max(r.resumedAt, p.uptime.doubtedAt) &&
		r.now-p.uptime.after <= r.timeout()+r.farTime()+maxReadingAge
}

// addTick makes the entry a tick. It reports false unless three replicas have given
// their clocks lately, since the engine can judge nothing by fewer.
func (r *Replica) addTick(entry *wire.Entry) bool {
	clocks, uptimes, heard := make([]int64, Size), make([]*wire.Uptime, Size), 1
	for i := range uptimes {
		uptimes[i] = &wire.Uptime{}
	}
	clocks[r.ID-1], uptimes[r.ID-1].Boot = max(1, r.clockUS/1000), r.Boot
	for id, peer := range r.heard() {
		if r.toldTheTime(peer) {
			clocks[id-1] = max(1, peer.uptime.clockMS+(r.now-peer.uptime.heardAt).Milliseconds())
			uptimes[id-1].Boot, uptimes[id-1].LeadMs = peer.uptime.boot, peer.uptime.leadMS
			uptimes[id-1].DoubtMs = peer.uptime.doubtMS
			uptimes[id-1].UnvouchedMs = r.uptimeMS(peer.uptime.heardAt) + peer.uptime.leadMS - peer.uptime.saidMS
			heard++
		}
	}
	if heard < quorum || heard == quorum && r.expectsMoreClocks() {
		return false
	}
	entry.TickMs, entry.Uptimes, entry.ClocksMs = r.uptimeMS(r.now), uptimes, clocks
	return true
}

// expectsMoreClocks is true just after a pause, if the last tick had more than three. The pause may have been a jump
// of this machine's counter. With one more such among the first three to answer, the engine would fail every waiting task.
// A new leader waits a little too. A slow machine among the first three would hold the time back, and let a late call leave.
func (r *Replica) expectsMoreClocks() bool {
	l := &r.leader
	l.clocksDue = cmp.Or(l.clocksDue, r.now+r.Election/2)
	if r.now >= r.resumedAt+r.timeout()+r.farTime() && (l.begun || r.now >= l.clocksDue) {
		return false
	}
	heard := 0
	for _, clock := range r.engine.Timekeeping().GetClocks() {
		if clock.Heard {
			heard++
		}
	}
	return heard > quorum
}

// mayBePast is false only if three wall clocks, this replica's among them, say that a time
// is still to come. Two could be the slow ones that left the cell's time behind.
func (r *Replica) mayBePast(timeUS int64) bool {
	toCome := 1
	for _, peer := range r.heard() {
		if peer.heartbeat.ClockMs*1000+(r.now-peer.heartbeatAt).Microseconds() < timeUS {
			toCome++
		}
	}
	return r.clockUS >= timeUS || toCome < quorum
}

// wrongClocks says whose wall clocks disagree with the cell's time, in the order of their ids.
func (r *Replica) wrongClocks() (wrong [Size]bool) {
	for i := range wrong {
		_, wrong[i] = r.engine.ClockOffset(uint64(i + 1))
	}
	return wrong
}
