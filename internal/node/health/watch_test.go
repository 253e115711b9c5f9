package health

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestManyAskersShareOneLookAndAStuckCoreIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		looks, disk := 0, make(chan struct{}, 1)
		watch := NewWatch(func() *int {
			looks++
			<-disk
			return new(looks)
		})
		expect := func(want int) {
			t.Helper()
			if got, err := watch.Read(); err != nil || *got != want {
				t.Fatalf("after %d looks: %v, want the reading of look %d", looks, err, want)
			}
		}
		disk <- struct{}{}
		expect(1)
		expect(1)

		time.Sleep(time.Second)
		for range 3 {
			if _, err := watch.Read(); !errors.Is(err, ErrStuck) {
				t.Fatalf("a stuck core gave %v", err)
			}
		}
		disk <- struct{}{}
		expect(2)
	})
}
