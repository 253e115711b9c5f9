package pace

import (
	"testing"
	"time"
)

func TestABeatFollowsTheLoadAndHoldsNothingAfterARest(t *testing.T) {
	b, now := ForEntries(), time.Duration(0)
	for _, load := range []struct {
		bytesPerSecond time.Duration
		want           time.Duration
	}{{0, b.least}, {100 << 20, b.most}, {15 << 19, (b.least + b.most) / 2}, {0, b.least}} {
		if now += b.most; b.Wait(now) != 0 {
			t.Errorf("after a rest, a message waits %v", b.Wait(now))
		}
		var beat time.Duration
		for range 3000 {
			b.Sent(now, int(load.bytesPerSecond*beat/time.Second))
			beat = b.Wait(now)
			now += beat
		}
		if (beat - load.want).Abs() > load.want/20 {
			t.Errorf("at %d bytes a second the beat is %v, not %v", load.bytesPerSecond, beat, load.want)
		}
	}
}
