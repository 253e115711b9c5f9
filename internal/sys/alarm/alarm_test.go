package alarm

import (
	"testing"
	"time"
)

func TestTheLastSettingCountsAndNeverRingsEarly(t *testing.T) {
	testAlarm(t, New)
	testAlarm(t, NewOnThread)
}

func testAlarm(t *testing.T, open func() (*Alarm, error)) {
	alarm, err := open()
	if err != nil {
		t.Fatal(err)
	}
	for _, d := range []time.Duration{-time.Second, 0, 5 * time.Millisecond} {
		alarm.Set(time.Hour)
		set := time.Now()
		alarm.Set(d)
		if !alarm.Wait() || time.Since(set) < d {
			t.Errorf("set for %v, it returned after %v", d, time.Since(set))
		}
	}
	go alarm.Close()
	if alarm.Wait() {
		t.Error("it rang without being set")
	}
}
