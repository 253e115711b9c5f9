package replica

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAFastClockDoesNotSpeakForAPeerThatWasOutOfTouch(t *testing.T) {
	const ms = time.Millisecond
	for name, deaf := range map[string]bool{"silent": false, "deaf": true} {
		t.Run(name, func(t *testing.T) {
			r, p := &Replica{Config: Config{Election: 400 * ms}}, &peer{knowsUs: true}
			// The peer's clock is right, and this replica's runs twice as fast.
			hear := func(at, after time.Duration) {
				r.now = at
				r.noteUptime(p, &wire.Heartbeat{UptimeMs: (at / 2).Milliseconds(), AfterStampUs: after.Microseconds(), HearsYou: !deaf || at-after <= r.Election})
			}
			errorMS := func() int64 { return r.uptimeMS(r.now) + p.uptime.leadMS - (r.now / 2).Milliseconds() }

			hear(1000*ms, 990*ms)
			for at := 1100 * ms; deaf && at < 3000*ms; at += 100 * ms {
				hear(at, 990*ms)
			}
			hear(3000*ms, 990*ms)
			if r.toldTheTime(p) && errorMS() > maxUnvouchedMS {
				t.Errorf("a tick would put the peer's uptime %d ms ahead", errorMS())
			}
			hear(3100*ms, 3050*ms)
			if !r.toldTheTime(p) || errorMS() > 50 {
				t.Errorf("after a round trip, told is %v and the error is %d ms", r.toldTheTime(p), errorMS())
			}
		})
	}
}

func TestAPeerWhoseLinkHasTurnedSlowTellsTheTimeAfterOneRoundTrip(t *testing.T) {
	const delay = 900 * time.Millisecond
	r, p := &Replica{Config: Config{Election: 400 * time.Millisecond}, now: time.Second}, &peer{knowsUs: true}
	r.noteUptime(p, &wire.Heartbeat{UptimeMs: 1000, AfterStampUs: r.now.Microseconds(), HearsYou: true})
	for r.now = 2 * time.Second; r.now <= 2*time.Second+2*delay; r.now += 100 * time.Millisecond {
		r.noteUptime(p, &wire.Heartbeat{UptimeMs: (r.now - delay).Milliseconds(), AfterStampUs: (r.now - 2*delay).Microseconds(), HearsYou: true})
	}
	if !r.toldTheTime(p) || p.uptime.leadMS != 0 {
		t.Errorf("told is %v, and the lead is %d ms", r.toldTheTime(p), p.uptime.leadMS)
	}
}

func TestAFastClockDoesNotSpeakForAPeerThatHasYetToFindItselfDeaf(t *testing.T) {
	const ms = time.Millisecond
	r, p := &Replica{Config: Config{Election: 3 * time.Second}}, &peer{knowsUs: true}
	// The peer's clock is right, and this replica's runs twice as fast.
	for now := time.Second; now < time.Second+r.Election; now += 25 * ms {
		r.now = 2 * now
		r.noteUptime(p, &wire.Heartbeat{UptimeMs: now.Milliseconds(), AfterStampUs: (2 * time.Second).Microseconds(), HearsYou: true})
		if aheadMS := r.uptimeMS(r.now) + p.uptime.leadMS - now.Milliseconds(); r.toldTheTime(p) && aheadMS > maxUnvouchedMS {
			t.Fatalf("a tick would put the peer's uptime %d ms ahead", aheadMS)
		}
	}
}

// The round trip stays as long as it was, but the heartbeat's part of it has gone.
func TestALeadThatRisesWithinItsDoubtTakesThatMuchOffTheDoubt(t *testing.T) {
	const trip = 1800 * time.Millisecond
	r, p := &Replica{Config: Config{Election: 400 * time.Millisecond}}, &peer{knowsUs: true}
	for _, delay := range []time.Duration{trip / 2, 0} {
		r.now += 2 * time.Second
		r.noteUptime(p, &wire.Heartbeat{UptimeMs: (r.now - delay).Milliseconds(), AfterStampUs: (r.now - trip).Microseconds(), HearsYou: true})
	}
	if u := p.uptime; u.leadMS != 0 || u.doubtMS != 900 {
		t.Errorf("the lead has risen from -900 to %d ms, and its doubt has gone from 1800 to %d ms", u.leadMS, u.doubtMS)
	}
}

// Either the heartbeats have waited, or this replica's counter has gained.
func TestATickSaysHowLongAWallClockMayHaveWaitedAndDoesNotAddThat(t *testing.T) {
	const ms = time.Millisecond
	r := &Replica{Config: Config{ID: 1, Election: 400 * ms}}
	hearAll(r, 1000*ms, 1000*ms, 1000*ms)
	hearAll(r, 1350*ms, 1050*ms, 1025*ms)
	r.now += 10 * ms
	var tick wire.Entry
	if !r.addTick(&tick) || tick.ClocksMs[1] != 6060 || tick.Uptimes[1].UnvouchedMs != 300 {
		t.Errorf("the tick is %v", &tick)
	}
}

func TestAHeartbeatThatWasOvertakenTellsNoTime(t *testing.T) {
	const ms = time.Millisecond
	r := &Replica{Config: Config{ID: 1, Election: 400 * ms}}
	hearAll(r, 3000*ms, 3000*ms, 2990*ms)
	hearAll(r, 3010*ms, 1200*ms, 1190*ms)
	var tick wire.Entry
	if !r.addTick(&tick) || tick.ClocksMs[1] != 8010 {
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

// Its doubt would be as long as this process has run. When that fell, the engine would take the time since for a mended link.
func TestAHeartbeatThatAnswersNoStampTellsNoTime(t *testing.T) {
	const ms = time.Millisecond
	r := &Replica{Config: Config{ID: 1, Election: 400 * ms}}
	var tick wire.Entry
	if hearAll(r, 3500*ms, 3500*ms, 0); r.addTick(&tick) {
		t.Errorf("the tick is %v", &tick)
	}
	if hearAll(r, 3550*ms, 3550*ms, 3545*ms); !r.addTick(&tick) || tick.Uptimes[1].DoubtMs > 5 {
		t.Errorf("after a round trip the tick is %v", &tick)
	}
}
