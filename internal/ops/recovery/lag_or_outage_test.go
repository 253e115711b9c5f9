package recovery_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// releaseAndReboot has a cell release a dose while its machines are behind by lag, as they are if they were resumed with
// their memory. They are then off for a while, and come back with right clocks. It returns when the dose left.
func (w *ward) releaseAndReboot(lag, off time.Duration, beforeTheReboot func()) (left time.Time) {
	w.Stamps = false // A stamp is by the true time here, and the leader's would be as far behind as its clock.
	order := w.Order("o", "bob", "saline")
	w.Now, w.MonotonicError = w.Now.Add(lag), -lag
	w.TickWith(time.Second, slices.Repeat(et.Clocks{-lag}, 5))
	w.Offer(order)
	w.answer("formulary", et.Free)
	w.finish()
	left = w.Now
	beforeTheReboot()
	w.MonotonicError = 0 // A new boot's uptime may begin anywhere.
	w.Outage(off, make(et.Clocks, 5))
	w.confirm(w.Now, false)
	return left
}

// This is the proof in journal/bugs/N197-reboot-while-behind.md. The saved state has a hash of every entry.
func TestOnlyTheActionLogsTellALagBeforeARebootFromALongerOutage(t *testing.T) {
	const lost = 10 * time.Hour
	resumed, off := newWard(t), newWard(t)
	leftLate := resumed.releaseAndReboot(lost, time.Minute, func() {})
	leftEarly := off.releaseAndReboot(0, lost+time.Minute, func() {})
	a, _ := resumed.Backup().Save()
	b, _ := off.Backup().Save()
	if !bytes.Equal(a, b) || !reflect.DeepEqual(resumed.Disk, off.Disk) || !resumed.Now.Equal(off.Now) {
		t.Fatal("the two cells can be told apart")
	}
	if leftLate.Sub(leftEarly) != lost || slices.Equal(resumed.logs["cabinet"], off.logs["cabinet"]) {
		t.Errorf("the doses left at %v and %v, and the cabinets' logs are %q and %q", leftLate, leftEarly, resumed.logs["cabinet"], off.logs["cabinet"])
	}
}

// It counts for longer by the minute of the reboot, which no counter has measured.
func TestADoseOfAResumedCellCountsForAWholeDayWhetherItsTimeIsConfirmedBeforeARebootOrAfter(t *testing.T) {
	for _, lost := range []time.Duration{20 * time.Minute, 10 * time.Hour} {
		for _, confirmedBefore := range []bool{true, false} {
			w := newWard(t)
			left := w.releaseAndReboot(lost, time.Minute, func() {
				if confirmedBefore {
					w.TickWith(time.Second, make(et.Clocks, 5))
					w.confirm(w.Now, false)
				}
			})
			w.Tick(100 * time.Millisecond) // The cell learns the counters of the new boot.
			w.wantCountsFor("bob", left.Add(24*time.Hour+time.Minute).Sub(w.Now))
		}
	}
}
