package engine

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
)

// expiriesPerTick is for a quiet cell. A busy one also expires a record for each
// that it adds, which spreads the work evenly.
const expiriesPerTick = 64

// RecordPrefix begins the Disk's key of every record, and no other.
const RecordPrefix = 'r'

// Records are stored by slot, and found through a small index by name. That way
// the bulk of the data is written in key order, which costs the disk least.
func slotKey(slot uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{RecordPrefix}, slot))
}

// SlotOf returns the slot of a record's key. The engine fills the slots in order, empties
// them in order, and never changes a record, so a Disk may keep records in a plain queue.
func SlotOf(key string) (slot uint64, ok bool) {
	const keyBytes = 1 + 8
	if len(key) != keyBytes || key[0] != RecordPrefix || key[1] != 0 { // No cell fills 2^56 slots.
		return 0, false
	}
	return binary.BigEndian.Uint64([]byte(key[1:])), true
}

// supersededKey is set while the record under that key has lost its id to a later task.
func supersededKey(slotKey string) string { return "x" + slotKey }

func indexKey(tenant, id string) string { return "i" + tenant + "/" + id }

// named returns the task in flight with that index key, or nil.
func (e *Engine) named(key string) *Task {
	return e.byName.find(key, func(task *Task) bool { return task.key == key })
}

// locate returns the task in flight with that index key, or else the key's value.
func (e *Engine) locate(key string) (running *Task, at []byte) {
	if running = e.named(key); running != nil {
		return running, nil
	}
	return nil, e.table.get(key)
}

// CallsOf yields a task's calls with their names. A record may be older than the build, so
// only its own names say which call is which.
func CallsOf(task *wire.Task) iter.Seq2[string, *wire.Call] {
	return func(yield func(string, *wire.Call) bool) {
		name, rest := "", task.CallNames
		for _, call := range task.Calls {
			if name, rest, _ = strings.Cut(rest, " "); !yield(name, call) {
				return
			}
		}
	}
}

// NamesItsCalls reports whether a task has one name for each of its calls.
func NamesItsCalls(task *wire.Task) bool {
	if task.CallNames == "" {
		return len(task.Calls) == 0
	}
	return len(task.Calls) == strings.Count(task.CallNames, " ")+1
}

// end turns a decided task into a record.
func (e *Engine) end(task *Task) {
	e.assert(task.Result != "" && !task.HoldsClaims, "a task ends only once it is decided and holds nothing")
	task.EndedMs, task.Resumed = e.state.NowMs, 0
	e.recentEnds.add(task, e.state.NowMs)
	e.countEnd(task)
	e.ended = append(e.ended, Ended{task.number, e.file(task.key, task.mark, &task.Task)})
	e.remove(task)
}

// remove takes a task that holds nothing out of flight.
func (e *Engine) remove(task *Task) {
	e.tasks.Delete(task.number)
	e.unwake(task) // In a halt it would still be queued when its memory goes to another task.
	e.byName.remove(&task.named)
	e.share.Release(task.Tenant)
	e.endedTasks = append(e.endedTasks, task)
}

// file puts a record in the next slot and under its index key, and returns it encoded.
func (e *Engine) file(key string, mark mark, record *wire.Task) []byte {
	encoded := wire.Marshal(record)
	e.state.LastSlot++
	slot := slotKey(e.state.LastSlot)
	e.table.set(slot, encoded)
	if isOvertaking(record) {
		slot = string(overtakingPrefix) + slot
	}
	e.table.set(key, []byte(slot))
	e.state.Trail.RecordMarks = recordMarks.add(e.table, e.state.Trail.RecordMarks, e.state.LastSlot, mark)
	if record.Overriding != nil {
		e.keepFirst(record)
	}
	return encoded
}

func (e *Engine) storedRecord(key string) []byte {
	slot := e.table.get(key)
	if !leadsToRecord(slot) {
		return nil
	}
	return e.table.get(string(slot))
}

// decodeRecord returns a nil program, and sets Err, if the record is damaged. The record points
// into the table's bytes, which must not be changed or appended to.
func (e *Engine) decodeRecord(encoded []byte) (*wire.Task, Program) {
	record := &wire.Task{}
	if err := record.UnmarshalVTUnsafe(encoded); err != nil || encoded == nil {
		e.table.fail(fmt.Errorf("a record is missing or damaged: %v", err))
		return record, nil
	}
	return record, programOf(e.rules, record)
}

// programOf is for a task that was admitted, perhaps by another build. If these rules can't plan
// it, that must harm no other task.
func programOf(rules Rules, task *wire.Task) Program {
	program, _ := rules.Start(task.Request)
	return program
}

// dateMS is the date of a record's request, rounded up. If that is unknown, it is the latest that could have been admitted.
func (e *Engine) dateMS(record *wire.Task, program Program) int64 {
	if isOvertaking(record) || program.Plan().Unknown {
		return record.AdmittedMs + e.state.Settings.GetAheadMs()
	}
	return (program.Plan().DatedNS + nsPerMS - 1) / nsPerMS
}

// keptFromMS is when a record's retention begins, or zero if it has no end. A cancellation
// speaks for a whole retention of its own.
func keptFromMS(record *wire.Task) int64 {
	if record.EndedMs == 0 {
		return 0
	}
	return max(record.EndedMs, record.Cancellation.GetAtMs(), record.KeptFromMs)
}

// expire forgets up to limit records that are past their retention.
func (e *Engine) expire(limit int) {
	state := e.state
	// A restored cell's retention may be out of date, until the replay that checks it has begun.
	if state.RollCall != nil || state.Fence != nil && state.Replay.GetRun() == 0 {
		return
	}
	for ; limit > 0 && state.ExpiredSlot < state.LastSlot; limit-- {
		slot := slotKey(state.ExpiredSlot + 1)
		if e.oldest.program == nil {
			if e.oldest.record, e.oldest.program = e.decodeRecord(e.table.get(slot)); e.oldest.program == nil {
				return
			}
		}
		record := e.oldest.record
		if cmp.Or(keptFromMS(record), owedAtMS(record)) > e.expiredMS() { // See leaveBehind for one that has no end.
			return
		}
		e.pruneHistories(record.Tenant, e.oldest.program.Plan())
		e.forgetHeard(record)
		if superseded := supersededKey(slot); e.table.get(superseded) != nil {
			e.table.set(superseded, nil)
		} else if key := indexKey(record.Tenant, record.Id); !record.Parked || string(e.table.get(key)) == slot {
			e.table.set(key, nil)
		}
		e.table.set(slot, nil)
		state.ExpiredSlot++
		state.GoneMs = max(state.GoneMs, record.EndedMs)
		recordMarks.expired(e.table, state.ExpiredSlot)
		forgottenMS := &state.ForgottenMs
		if tenant := e.tenancy(record.Tenant); record.Cell != e.cell && tenant != nil {
			forgottenMS = &tenant.ForgottenMs // Another cell's date gets no other tenant refused.
		}
		*forgottenMS = max(*forgottenMS, e.dateMS(record, e.oldest.program))
		e.oldest.program = nil
	}
}
