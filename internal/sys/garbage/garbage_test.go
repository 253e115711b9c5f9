package garbage

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestTheLimitRisesWithTheLiveHeapAndFallsAgain(t *testing.T) {
	const least = 32 << 20
	await := func(what string, holds func(limit int64) bool) {
		for tries := 0; !holds(debug.SetMemoryLimit(-1)); tries++ {
			if runtime.GC(); tries == 1000 {
				t.Fatalf("the limit is %d, and has not %s", debug.SetMemoryLimit(-1), what)
			}
			time.Sleep(time.Millisecond)
		}
	}
	followLiveHeap(limit{least: least})
	live := make([]byte, least)
	await("risen", func(limit int64) bool { return limit > 2*least })
	Exempt(least)
	await("left out what is exempt", func(limit int64) bool { return limit < least*3/2 })
	Exempt(-least)
	await("risen again", func(limit int64) bool { return limit > 2*least })
	runtime.KeepAlive(live)
	await("fallen", func(limit int64) bool { return limit == least })
}

func TestALargeHeapEarnsRoomByItsPointers(t *testing.T) {
	for _, c := range []struct{ liveMiB, withPointersMiB, wantMiB uint64 }{{40, 2, 60}, {400, 40, 128}, {400, 300, 450}, {2000, 40, 500}} {
		if got := roomBeside(c.liveMiB<<20, c.withPointersMiB<<20) >> 20; got != c.wantMiB {
			t.Errorf("%+v got %d MiB", c, got)
		}
	}
}
