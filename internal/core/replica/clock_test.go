package replica

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/archive"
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
func (idleRules) Version() uint32             { return 0 }
func (idleRules) Versions() *wire.Versions    { return nil }
func (blankDisk) Get(string) ([]byte, error)  { return nil, nil }
func (blankDisk) Next(string) (string, error) { return "", nil }
func (blankDisk) Archive() *archive.Version   { return &archive.Version{} }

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
			most = max(most, time.UnixMilli(e.WindowStartMS("")).Sub(wall(now-24*time.Hour)))
		}
	}
	if most > 500*time.Millisecond {
		t.Errorf("a dose's day would end %v early", most)
	}
}

// The peer's clock is right, and their link takes 0.9 s each way. This replica's clock runs twice as fast, from the start or after 4 s.
func TestAFastClockDoesNotSpeakForAPeerOverASlowLink(t *testing.T) {
	for _, fastFrom := range []time.Duration{0, 4 * time.Second} {
		t.Run(fastFrom.String(), func(t *testing.T) { hearOverASlowLink(t, fastFrom) })
	}
}

func hearOverASlowLink(t *testing.T, fastFrom time.Duration) {
	const delay = 900 * time.Millisecond
	r := &Replica{Config: Config{ID: 1, Election: 400 * time.Millisecond}}
	ours := func(at time.Duration) time.Duration { return at + max(0, at-fastFrom) }
	for now := 2 * time.Second; now < 10*time.Second; now += 50 * time.Millisecond {
		r.now = ours(now)
		saidMS := (now - delay).Milliseconds()
		for id := 2; id <= Size; id++ {
			p := &r.peers[id]
			p.heartbeat = &wire.Heartbeat{ClockMs: saidMS, UptimeMs: saidMS, AfterStampUs: ours(now - 2*delay).Microseconds(), HearsYou: true}
			p.knowsUs, p.heartbeatAt = true, r.now
			r.noteUptime(p, p.heartbeat)
		}
		entry := &wire.Entry{}
		if !r.addTick(entry) {
			t.Fatalf("there is no tick at %v", now)
		}
		if got := entry.Clocks[1]; got.UptimeMs != saidMS || got.WallMs != saidMS || got.DoubtMs < delay.Milliseconds() {
			t.Fatalf("the peer said %d a link's delay ago, and the tick has %v", saidMS, got)
		}
	}
}

func TestAHeartbeatThatWasOvertakenTellsNoTime(t *testing.T) {
	const ms = time.Millisecond
	r := &Replica{Config: Config{ID: 1, Election: 400 * ms}}
	hearAll(r, 3000*ms, 3000*ms, 2990*ms)
	hearAll(r, 3010*ms, 1200*ms, 1190*ms)
	var tick wire.Entry
	if !r.addTick(&tick) || tick.Clocks[1].WallMs != 8000 {
		t.Errorf("the tick is %v", &tick)
	}
}

// hearAll has every peer's heartbeat come at one time. Their wall clocks are 5 s ahead of their uptimes.
func hearAll(r *Replica, at, sent, after time.Duration) {
	r.now = at
	for _, p := range r.others() {
		p.heartbeat = &wire.Heartbeat{ClockMs: 5000 + sent.Milliseconds(), UptimeMs: sent.Milliseconds(), AfterStampUs: after.Microseconds(), HearsYou: true}
		p.knowsUs, p.heartbeatAt = true, at
		r.noteUptime(p, p.heartbeat)
	}
}

// Its doubt would be as long as this process has run.
func TestAHeartbeatThatAnswersNoStampTellsNoTime(t *testing.T) {
	const ms = time.Millisecond
	r := &Replica{Config: Config{ID: 1, Election: 400 * ms}}
	var tick wire.Entry
	if hearAll(r, 3500*ms, 3500*ms, 0); r.addTick(&tick) {
		t.Errorf("the tick is %v", &tick)
	}
	if hearAll(r, 3550*ms, 3550*ms, 3545*ms); !r.addTick(&tick) || tick.Clocks[1].DoubtMs > 5 {
		t.Errorf("after a round trip the tick is %v", &tick)
	}
}

func TestALeaderWaitsForAFourthClockOnlyIfTheFirstThreeAreApart(t *testing.T) {
	const ms = time.Millisecond
	for lead, waits := range map[time.Duration]bool{0: false, 150 * ms: false, time.Second: true, -time.Second: true} {
		r := &Replica{Config: Config{ID: 1, Election: 400 * ms}}
		for _, at := range []time.Duration{1000 * ms, 1200 * ms} {
			hearAll(r, at, at, at-ms)
			r.peers[4].heartbeat, r.peers[5].heartbeat, r.clockUS = nil, nil, (5*time.Second + at + lead).Microseconds()
			if ticked := r.addTick(&wire.Entry{}); ticked == (waits && at == 1000*ms) {
				t.Errorf("with a lead of %v, at %v, ticked is %v", lead, at, ticked)
			}
		}
	}
}
