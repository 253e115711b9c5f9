package sim

import (
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOnlyAGainThatCouldBeADebtExcusesACorrection(t *testing.T) {
	const gain = time.Minute
	for name, test := range map[string]struct {
		before, after []int
		stop, want    time.Duration
	}{
		"it gains among three, and leaves":       {[]int{0, 1, 2}, []int{2, 3, 4}, 2 * gain, gain},
		"the stop is a little shorter than that": {[]int{0, 1, 2}, []int{2, 3, 4}, gain - time.Second, gain - time.Second},
		"the stop is far shorter":                {[]int{0, 1, 2}, []int{2, 3, 4}, gain / 2, 0},
		"it stays":                               {[]int{0, 1, 2}, []int{0, 3, 4}, 2 * gain, 0},
		"it gains among four":                    {[]int{0, 1, 2, 3}, []int{2, 3, 4}, 2 * gain, 0},
	} {
		var h hiddenTime
		tick := func(at, gained time.Duration, heard []int) {
			entry := &wire.Entry{TickMs: at.Milliseconds(), ClocksMs: make([]int64, replica.Size)}
			for i := range replica.Size {
				if entry.Uptimes = append(entry.Uptimes, &wire.Uptime{Boot: 1}); slices.Contains(heard, i) {
					entry.ClocksMs[i] = 1
				}
			}
			entry.Uptimes[0].LeadMs = gained.Milliseconds()
			h.note(entry, func(i int) time.Duration { return [replica.Size]time.Duration{gained}[i] })
		}
		tick(time.Second, 0, []int{0, 1, 2, 3, 4})
		tick(2*time.Second, gain, test.before)
		tick(2*time.Second+test.stop, gain, test.after)
		if h.unspent != test.want {
			t.Errorf("if %s, %v is excused and not %v", name, h.unspent, test.want)
		}
	}
}
