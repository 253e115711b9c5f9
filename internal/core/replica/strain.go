package replica

import "time"

// When the processors or a shared disk can hardly keep up, entries only queue behind each other, and each
// adds to the work. So the beat stretches to a share of the time that they are found to queue for.

const (
	strainShare      = 2
	maxStretchedBeat = 16 * time.Millisecond
)

// strain is how much longer a leader's entries take, until it has applied them, than its disks and network account for.
// It is the queue at the third quickest engine, if that is longer.
type strain struct {
	level time.Duration
	// timed is the index of the entry that was made at since, or zero.
	timed uint64
	since time.Duration
}

func (s *strain) noteEntry(index uint64, now time.Duration) {
	if s.timed == 0 {
		s.timed, s.since = index, now
	}
}

// measureStrain lets it fall at once and rise slowly, so that one stall does not slow what follows it.
func (r *Replica) measureStrain() {
	if s := &r.leader.strain; s.timed != 0 && r.applier.index >= s.timed {
		atPeers := r.controller.unconfirmed.waited(r.now) - 2*r.leastCost
		queued := min(max(r.now-s.since-r.leastCost, atPeers, 0), strainShare*maxStretchedBeat)
		s.level, s.timed = min(queued, s.level+s.level/4+time.Millisecond), 0
	}
}

func (s *strain) beat() time.Duration { return s.level / strainShare }
