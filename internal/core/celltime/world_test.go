package celltime_test

import (
	"flag"
	"slices"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/wire"
)

var searchSeeds = flag.Int("search-seeds", 40, "how many histories each search plays")

// A world has five machines, a cell's clock, and the true time.
type world struct {
	celltime.Clock
	nowMS, trueMS int64
	// serverMS is how far ahead the time server is.
	serverMS int64
	machines [5]struct {
		// wallMS and counterMS are how far ahead its two clocks are, and delayMS is what its link takes each way.
		wallMS, counterMS, delayMS int64
		boot                       uint64
		down                       bool
	}
}

func blankWorld() *world {
	return &world{Clock: celltime.Clock{Timekeeping: &wire.Timekeeping{}}, trueMS: 1_800_000_000_000}
}

func newWorld() *world {
	w := blankWorld()
	w.tick(0)
	return w
}

func (w *world) tick(afterMS int64) {
	w.trueMS += afterMS
	var readings []*wire.ClockReading
	for _, m := range w.machines {
		if saidMS := w.trueMS - m.delayMS; m.down {
			readings = append(readings, &wire.ClockReading{})
		} else {
			uptimeMS := saidMS + m.counterMS - 1_000_000*int64(m.boot)
			readings = append(readings, &wire.ClockReading{WallMs: saidMS + m.wallMS, Boot: m.boot, UptimeMs: uptimeMS, DoubtMs: 2 * m.delayMS})
		}
	}
	w.nowMS, _ = w.Tick(w.nowMS, readings)
}

func (w *world) onlyDown(machines ...int) {
	for i := range w.machines {
		w.machines[i].down = slices.Contains(machines, i)
	}
}

func (w *world) rebootAll() {
	for i := range w.machines {
		w.machines[i].boot++
	}
}

// mostWallsMS is how far ahead three of the wall clocks of the machines that are up are, at least.
func (w *world) mostWallsMS() int64 {
	var walls []int64
	for _, m := range w.machines {
		if !m.down {
			walls = append(walls, m.wallMS)
		}
	}
	slices.Sort(walls)
	return walls[len(walls)-3]
}
