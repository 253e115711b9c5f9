package migrate

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// convertTime rewrites what a cell knows of its clocks. Format 11 let its time lag behind the wall
// clocks, and format 12 does not. So the lag is made up here as a correction, or the first tick would age every entry by it.
func convertTime(d *disk) error {
	const stateTimekeeping, oldUptimes, oldGap, oldCorrections, gapFounding = 40, 1, 3, 6, 2
	const state, byWalls, machines, corrections = 10, 1, 11, 16
	k, nowMS := d.state.child(stateTimekeeping), int64(d.state.uint(stateNow))
	if nowMS != 0 && k.uint(oldGap) != gapFounding {
		k.setUint(state, byWalls)
		shelter := func(lengthMS, throughMS int64) {
			const length, through = 1, 2
			added := k.addChild(corrections)
			added.setUint(length, uint64(lengthMS))
			added.setUint(through, uint64(throughMS))
		}
		for _, correction := range k.children(oldCorrections) {
			const from, to, slewed = 1, 2, 110
			lengthMS := int64(correction.uint(to) - correction.uint(from))
			if correction.uint(slewed) != 0 {
				lengthMS /= 1000 // The rest of it passed.
			}
			if lengthMS > 0 {
				shelter(lengthMS, int64(correction.uint(to)))
			}
		}
		if lagMS := oldLagMS(k); lagMS > 0 {
			nowMS += lagMS
			shelter(lagMS, nowMS)
			d.state.setUint(stateNow, uint64(nowMS))
		}
		for _, uptime := range k.children(oldUptimes) {
			convertUptime(uptime, k.addChild(machines), nowMS)
		}
	}
	k.remove(1, 2, 3, 4, 5, 6, 8, 9)
	return nil
}

// oldLagMS is how far the time may have been behind when the cell last served: by what most wall
// clocks then led it, or by what a slow machine had held back. Under a second, a reading's delay explains it.
func oldLagMS(k *message) int64 {
	const clocks, leadBeforeGap, overruled, owed = 4, 3, 4, 8
	const leastMS, haltsAtMS = 1000, 3_600_000
	var leads []int64
	for _, clock := range k.children(clocks) {
		leadMS := protowire.DecodeZigZag(clock.uint(leadBeforeGap))
		if clock.uint(overruled) != 0 || leadMS > haltsAtMS {
			leadMS = 0 // The new model halts for such clocks too, until an operator has chosen.
		}
		leads = append(leads, leadMS)
	}
	slices.Sort(leads)
	lagMS := int64(0)
	if len(leads) > 0 {
		// A debt is only as true as some clock bears out.
		lagMS = max(leads[len(leads)/2], min(int64(k.uint(owed)), leads[len(leads)-1]))
	}
	if lagMS < leastMS {
		return 0
	}
	return lagMS
}

// convertUptime lets a machine that has not rebooted measure the stop for the upgrade, however long that is.
func convertUptime(old, machine *message, nowMS int64) {
	const oldBoot, oldExpected, oldUnknown = 1, 2, 3
	const set, boot, holdoverBase, steadyBase = 1, 2, 3, 4
	if old.uint(oldUnknown) != 0 || !old.has(oldBoot) {
		return
	}
	base := protowire.EncodeZigZag(nowMS - protowire.DecodeZigZag(old.uint(oldExpected)))
	machine.setUint(set, 1)
	machine.set(&field{number: boot, kind: protowire.Fixed64Type, scalar: old.uint(oldBoot)})
	machine.setUint(holdoverBase, base)
	machine.setUint(steadyBase, base)
}
