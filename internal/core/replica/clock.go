package replica

import (
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A timebase is a monotonic clock that outlives any one process. The first leader to
// find none starts one, every replica keeps in step with its leader's, and so a new
// leader can say how much time has passed since the last one's last tick.
//
// A replica learns it only from heartbeats. A tick in the log may be days old, and would
// make a restarted cell believe that no time had passed. The engine is what turns the
// readings into the cell's time: see engine/clock.go.
type timebase struct {
	// id is zero until the replica has one.
	id uint64
	// origin is its reading when this replica started.
	origin time.Duration
}

func (r *Replica) monotonicMS() int64 { return (r.timebase.origin + r.now).Milliseconds() }

// followTimebase keeps this replica's timebase in step with a peer's. A reading is always
// behind by the time that its heartbeat took to arrive. So the highest recent one is the
// best, and the cell's time can only err on the slow side.
func (r *Replica) followTimebase(from uint64, heartbeat *wire.Heartbeat) {
	if heartbeat.Timebase == 0 {
		return
	}
	ours, theirs := &r.timebase, timebase{heartbeat.Timebase, time.Duration(heartbeat.MonotonicMs)*time.Millisecond - r.now}
	fromLeader := from == r.status.Lead
	switch {
	case ours.id == 0, fromLeader && ours.id != theirs.id:
		*ours = theirs
	case fromLeader:
		// Giving way a little at each heartbeat keeps a fast machine from running ahead.
		ours.origin = max(ours.origin-r.heartbeatInterval()/10, theirs.origin)
	case r.status.Lead == 0 && ours.id == theirs.id:
		ours.origin = max(ours.origin, theirs.origin)
	}
}

// addTick makes the entry a tick. It reports false unless three replicas have given
// their wall clocks lately, since the engine can judge nothing by fewer.
func (r *Replica) addTick(entry *wire.Entry) bool {
	clocks, heard := make([]int64, Size), 1
	clocks[r.ID-1] = max(1, r.clockUS/1000)
	for id, peer := range r.heard() {
		if peer.knowsUs && peer.heartbeatAt >= r.drowsyUntil {
			clocks[id-1] = max(1, peer.heartbeat.ClockMs+(r.now-peer.heartbeatAt).Milliseconds())
			heard++
		}
	}
	if heard < quorum {
		return false
	}
	if r.timebase.id == 0 {
		r.timebase, r.heartbeatAt = timebase{id: max(1, r.Incarnation)}, r.now
	}
	entry.Timebase, entry.TickMs, entry.ClocksMs = r.timebase.id, max(1, r.monotonicMS()), clocks
	return true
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
