package migrate

import (
	"errors"
	"fmt"
)

// from7 converts format 7 to format 11.
var from7 = []func(*disk) error{
	refuseFenced,
	dropStranded,
	dropTimebase,
	padHashes,
	dateBindings,
	noteStays,
	rankEntries,
}

// These fields have the same numbers in formats 7 and 11.
const (
	stateNow     = 2
	stateTasks   = 9
	stateTenants = 12
	stateParking = 30
	taskCalls    = 11
)

var errStranded = errors.New("a restore has left tasks that wait for a person, so settle those that `doubts` lists first")

// dropStranded removes the marks of the tasks that were in flight when a fence was lifted, whose numbers mean
// something else in format 11. A call that is still marked may have been made, and format 11 would make it.
func dropStranded(d *disk) error {
	const stranded, displacedAbove, overlooksDisplaced = 50, 111, 112
	const parkingQueues, queueHead, queueLive, queueStranded = 1, 2, 4, 5
	unmark := func(task *message) (changed bool, err error) {
		for _, call := range task.children(taskCalls) {
			if call.has(stranded) {
				return false, errStranded
			}
		}
		return task.remove(stranded, displacedAbove, overlooksDisplaced), nil
	}
	for _, task := range d.state.children(stateTasks) {
		if task.has(stranded) { // It may not even fail by itself.
			return errStranded
		}
	}
	for _, queue := range d.state.child(stateParking).children(parkingQueues) {
		if queue.uint(queueStranded) > max(queue.uint(queueHead), queue.uint(queueLive)) {
			return errStranded
		}
	}
	return d.table.Scan("q", func(key string, parked []byte) error {
		task := decode(parked)
		if changed, err := unmark(task); !changed {
			return err
		}
		encoded, err := task.encode()
		return errors.Join(err, d.table.Set(key, encoded))
	})
}

// dropTimebase leaves the cell with no uptimes, so it measures the stop by the wall clocks, as after a reboot.
func dropTimebase(d *disk) error {
	const stateTimekeeping, timebase, monotonic = 40, 1, 2
	d.state.child(stateTimekeeping).remove(timebase, monotonic)
	return nil
}

// padHashes gives each entry of the open page a hash of zero, which stands for one that is not known.
func padHashes(d *disk) error {
	const stateLineage, index, hashes = 50, 2, 6
	const hashesPerPage, hashBytes = 256, 4
	if lineage := d.state.child(stateLineage); lineage.uint(index) > 0 {
		lineage.setBytes(hashes, make([]byte, ((lineage.uint(index)-1)%hashesPerPage+1)*hashBytes))
	}
	return nil
}

// dateBindings gives each call that is out the latest time at which it can have been bound.
func dateBindings(d *disk) error {
	const callBinding, bound = 6, 130
	for _, task := range d.state.children(stateTasks) {
		for _, call := range task.children(taskCalls) {
			call.child(callBinding).setUint(bound, d.state.uint(stateNow))
		}
	}
	return nil
}

// noteStays fills in what format 11 remembers of a tenant's moves, as far as its last one shows that.
func noteStays(d *disk) error {
	const tenancyHome, awaited, stay, received = 1, 11, 14, 15
	const homeTenant, homeCell, homeFrom, homeArrived, homeDepartures = 1, 2, 4, 5, 6
	const departureCell, departureVersion = 1, 2
	for _, tenancy := range d.state.children(stateTenants) {
		home := tenancy.child(tenancyHome)
		if tenancy.has(awaited) {
			return fmt.Errorf("cell %s has lost the records of %s, so copy them again with `move` first", d.cell, home.text(homeTenant))
		}
		arrived := home.uint(homeArrived)
		if arrived > 0 {
			departure := home.addChild(homeDepartures)
			departure.setBytes(departureCell, []byte(home.text(homeFrom)))
			departure.setUint(departureVersion, arrived)
		}
		if home.text(homeCell) == d.cell {
			tenancy.setUint(stay, arrived+1)
			tenancy.setUint(received, arrived)
		}
	}
	return nil
}

// rankEntries gives each entry of a history a rank, so that those of one position stay in their order. It does that as
// the next step reads them, since to store each tag's part under a key of its own, as format 11 does, would take minutes.
func rankEntries(d *disk) error {
	const historyEntries, entryRank = 1, 7
	d.scanHistories = func(table Table, visit func(key string, part []byte) error) error {
		return table.Scan("h", func(key string, whole []byte) error {
			history := decode(whole)
			for rank, entry := range history.children(historyEntries) {
				entry.setUint(entryRank, uint64(rank))
			}
			ranked, err := history.encode()
			if err != nil {
				return err
			}
			return visit(key, ranked)
		})
	}
	return nil
}
