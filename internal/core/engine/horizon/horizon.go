// Package horizon says how long a fenced cell must wait before it serves again.
//
// A cell admits no request that is dated more than its setting ahead after the present. So whatever a lost history
// admitted or cancelled is dated before its loss plus that. That time is the horizon. A cell that serves only from then
// on, and refuses each unknown request that is dated earlier, repeats none of them whatever the action logs lack.
package horizon

import (
	"cmp"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// clockErrorMS allows the lost cell's time and this one's to be 5 s wrong each.
const clockErrorMS = 10_000

// Tick counts the time that has passed under the fence, without any step of the clocks. It begins at the first
// tick at which the cell can tell the time, since that one brings a restored cell's time up from its backup's.
func Tick(h *wire.Horizon, passedMS int64, tellsTime bool) {
	if h.StoodMs != nil {
		*h.StoodMs += max(0, passedMS)
	} else if tellsTime {
		h.StoodMs = new(int64)
	}
}

// IsOutlived reports whether a lost history that was seen at that time went on after the fence was raised.
func IsOutlived(h *wire.Horizon, seenMS, nowMS int64) bool {
	return h.StoodMs != nil && seenMS > nowMS-*h.StoodMs
}

// At returns the horizon as it is told. The time is surely nowMS by the senders' clocks, and may be as late as latestMS.
func At(h *wire.Horizon, nowMS, latestMS int64) *wire.Horizon {
	return &wire.Horizon{Mark: h.Mark, AheadMs: h.AheadMs, NowMs: nowMS, FencedAtMs: latestMS - h.GetStoodMs()}
}

// EndMS returns the first whole second that no request of the lost history can be dated. That history was
// lost at lostAtMS, or if that is zero when the cell was fenced.
func EndMS(told *wire.Horizon, lostAtMS int64) int64 {
	lastMS := cmp.Or(lostAtMS, told.FencedAtMs) + told.AheadMs + clockErrorMS
	return lastMS/1000*1000 + 1000
}

// Wait returns how long it is until then, or zero.
func Wait(told *wire.Horizon, lostAtMS int64) time.Duration {
	return time.Duration(max(0, EndMS(told, lostAtMS)-told.NowMs)) * time.Millisecond
}

// WholeSeconds rounds a wait up, for a person.
func WholeSeconds(wait time.Duration) time.Duration {
	return (wait + time.Second - 1).Truncate(time.Second)
}
