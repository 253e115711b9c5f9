// Copy to: internal/core/replica

package replica

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// Three replicas are heard. The third's clocks are right, and its link has taken 1.8 s each way since it was first heard.
// That link mends just as the counters of the leader and the second jump by 3 s. The other two cases are controls.
func TestTwoCountersThatJumpAsALinkMendsAgeNothing(t *testing.T) {
	const slow, jump = 1800 * time.Millisecond, 3 * time.Second
	t.Run("the link mends", func(t *testing.T) { wantNothingAged(t, slow, 0, 0) })
	t.Run("they jump", func(t *testing.T) { wantNothingAged(t, 0, 0, jump) })
	t.Run("both", func(t *testing.T) { wantNothingAged(t, slow, 0, jump) })
}

// The cell only keeps time, so it needs no application.
type (
	idleRules struct{ engine.Rules }
	blankDisk struct{}
)

func (idleRules) Calls() []engine.CallSpec    { return nil }
func (blankDisk) Get(string) ([]byte, error)  { return nil, nil }
func (blankDisk) Next(string) (string, error) { return "", nil }

func wantNothingAged(t *testing.T, delayBefore, delayAfter, jump time.Duration) {
	const turn = 20 * time.Second
	e, err := engine.Restore("a", idleRules{}, blankDisk{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	r := &Replica{Config: Config{ID: 1, Boot: 1, Election: 400 * time.Millisecond}, engine: e}
	wall := func(at time.Duration) time.Time { return time.Date(2027, 1, 4, 8, 0, 0, 0, time.UTC).Add(at) }
	wrong := func(at time.Duration) time.Duration {
		if at >= turn {
			return at + jump
		}
		return at
	}
	hear := func(id int, uptime, sent, stamped time.Duration) {
		p := &r.peers[id]
		p.heartbeat = &wire.Heartbeat{Boot: 1, ClockMs: wall(sent).UnixMilli(), UptimeMs: uptime.Milliseconds(), AfterStampUs: wrong(stamped).Microseconds(), HearsYou: true}
		p.knowsUs, p.heartbeatAt = true, r.now
		r.noteUptime(p, p.heartbeat)
	}
	settings := &wire.Settings{WindowMs: 86_400_000, DeadlineMs: 30_000, RetentionMs: 7 * 86_400_000, MaxInFlight: 1000, CallTicks: 30}
	var most time.Duration
	for now := 10 * time.Second; now < 30*time.Second; now += 100 * time.Millisecond {
		r.now, r.clockUS = wrong(now), wall(now).UnixMicro()
		delay := delayBefore
		if now >= turn {
			delay = delayAfter
		}
		if now == turn && jump > 0 {
			r.resumedAt = r.now // The leader takes its jump for a pause.
		}
		hear(2, wrong(now), now, now)
		hear(3, now-delay, now-delay, now-2*delay)
		if entry := (&wire.Entry{Settings: settings}); r.addTick(entry) {
			e.Begin(entry)
			e.End()
			if now >= turn && e.Halt() != "" {
				t.Fatalf("at %v the cell is halted: %s", now, e.Halt())
			}
			most = max(most, time.UnixMilli(e.WindowStartMS(e.NowMS())).Sub(wall(now-24*time.Hour)))
		}
	}
	if most > 500*time.Millisecond {
		t.Errorf("a dose's day would end %v early", most)
	}
}
