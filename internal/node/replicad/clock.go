package replicad

import (
	"log/slog"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

// A stopwatch gives the time since it started, including any that the machine spent
// suspended. Go's monotonic clock stops then, so the core would take the wall clock's
// progress for a jump, and the cell's time would be left behind.
type stopwatch struct {
	started time.Time
	// suspendedBefore is the machine's total at the start, and suspended what it has added.
	suspendedBefore, suspended time.Duration
	// wallLead is how far the wall clock had outrun the monotonic one when that was read.
	wallLead time.Duration
}

func startStopwatch() *stopwatch {
	return &stopwatch{started: time.Now(), suspendedBefore: timeSuspended()}
}

// read asks the kernel only after the wall clock has jumped, since every event reads it.
func (s *stopwatch) read() (elapsed time.Duration, wall time.Time) {
	now := time.Now()
	awake := now.Sub(s.started)
	if lead := now.Round(0).Sub(s.started) - awake; (lead - s.wallLead).Abs() > 10*time.Millisecond {
		s.wallLead, s.suspended = lead, max(s.suspended, timeSuspended()-s.suspendedBefore)
	}
	return awake + s.suspended, now
}

// logClocks names each replica whose clock has gone wrong, or come right.
func (n *Node) logClocks(was, is [replica.Size]bool) {
	for i, member := range n.cell.Replicas {
		if was[i] == is[i] {
			continue
		}
		if offsetMS, _ := n.core.Engine().ClockOffset(uint64(i + 1)); is[i] {
			slog.Warn("a clock disagrees with the cell's time", "replica", member.Name, "offset", time.Duration(offsetMS)*time.Millisecond)
		} else {
			slog.Info("a clock agrees with the cell's time again", "replica", member.Name)
		}
	}
}
