package migrate

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAConvertedCellTakesNoDateForOlderThanItIs(t *testing.T) {
	const stoppedMS, minute, hour, uptimeMS = 1_800_000_000_000, 60_000, 3_600_000, 5000
	leads := func(k *message, leadsMS ...int64) {
		for _, leadMS := range leadsMS {
			k.addChild(4).setUint(3, protowire.EncodeZigZag(leadMS))
		}
	}
	correction := func(k *message, slewed uint64) {
		made := k.addChild(6)
		made.setUint(1, stoppedMS-2*hour)
		made.setUint(2, stoppedMS-hour)
		made.setUint(110, slewed)
	}
	for name, test := range map[string]struct {
		old func(k *message)
		// lagMS is how far the old time was behind, and shelterMS how much older than it is a date of three hours ago looked.
		lagMS, shelterMS int64
	}{
		"right clocks":          {func(k *message) { leads(k, 0, 20, 30, 20, hour) }, 0, 0},
		"a correction":          {func(k *message) { correction(k, 0) }, 0, hour},
		"a slewed correction":   {func(k *message) { correction(k, 1) }, 0, hour / 1000},
		"a freeze":              {func(k *message) { leads(k, 15*minute, 15*minute, 15*minute, 0, 0) }, 15 * minute, 15 * minute},
		"a slow machine's debt": {func(k *message) { leads(k, 0, 2*hour/3, 2*hour/3, 0, 0); k.setUint(8, 2*hour/3) }, 2 * hour / 3, 2 * hour / 3},
	} {
		// Machines that have not rebooted measure a stop of any length.
		for boot, stopMS := range map[uint64]int64{7: 5 * hour, 8: 10 * minute} {
			converted, err := Convert(11, "a", nil, made(func(state *message) {
				state.setUint(stateNow, stoppedMS)
				k := state.addChild(40)
				for range 5 {
					uptime := k.addChild(1)
					uptime.set(&field{number: 1, kind: protowire.Fixed64Type, scalar: 7})
					uptime.setUint(2, protowire.EncodeZigZag(uptimeMS))
				}
				test.old(k)
			}), mapTable{})
			var state wire.EngineState
			if err != nil || state.UnmarshalVT(converted) != nil || len(state.Timekeeping.ProtoReflect().GetUnknown()) > 0 {
				t.Fatalf("%s became %x, with %v", name, converted, err)
			}
			clock, trueMS := celltime.Clock{Timekeeping: state.Timekeeping}, stoppedMS+test.lagMS+stopMS
			nowMS, _ := clock.Tick(state.NowMs, slices.Repeat([]*wire.ClockReading{{WallMs: trueMS, Boot: boot, UptimeMs: uptimeMS + stopMS}}, 5))
			agoMS := trueMS - stoppedMS + 3*hour
			unmeasuredMS := map[uint64]int64{8: stopMS}[boot]
			if shelterMS := nowMS - agoMS - clock.Before(nowMS, agoMS-test.shelterMS-unmeasuredMS); clock.Halted() || nowMS != trueMS || shelterMS != 0 {
				t.Errorf("%s, boot %d: the cell is %v and %d ms ahead, and its window is off by %d ms", name, boot, clock.State, nowMS-trueMS, shelterMS)
			}
		}
	}
}
