// Copy to: internal/core/replica

package replica

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// The peer's clock is right, and their link takes 0.9 s each way. This replica's clock runs twice as fast, from the start or after 4 s.
func TestAFastClockDoesNotSpeakForAPeerOverASlowLink(t *testing.T) {
	for _, fastFrom := range []time.Duration{0, 4 * time.Second} {
		t.Run(fastFrom.String(), func(t *testing.T) { hearOverASlowLink(t, fastFrom) })
	}
}

func hearOverASlowLink(t *testing.T, fastFrom time.Duration) {
	const delay = 900 * time.Millisecond
	r, p := &Replica{Config: Config{Election: 400 * time.Millisecond}}, &peer{knowsUs: true}
	ours := func(at time.Duration) time.Duration { return at + max(0, at-fastFrom) }
	for now := 2 * time.Second; now < 10*time.Second; now += 50 * time.Millisecond {
		r.now = ours(now)
		r.noteUptime(p, &wire.Heartbeat{UptimeMs: (now - delay).Milliseconds(), AfterStampUs: ours(now - 2*delay).Microseconds(), HearsYou: true})
		if aheadMS := r.uptimeMS(r.now) + p.uptime.leadMS - now.Milliseconds(); r.toldTheTime(p) && aheadMS > 500 {
			t.Fatalf("a tick would put the peer's uptime %d ms ahead", aheadMS)
		}
	}
}
