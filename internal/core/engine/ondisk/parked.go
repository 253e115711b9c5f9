package ondisk

import (
	"encoding/binary"

	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/trail"
	"larchfield.example/unidose/internal/core/wire"
)

// A queue may have millions of tasks, and one that is parked again goes to its back. So that a list can
// choose among them without reading them, each has a stub: the time of its admission, and below that the
// lower half of its mark. Stubs are written a block at a time, and a queue's first block may begin late.

func ParkedKey(tenant string, place uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("q"+tenant+"/"), place))
}

const (
	StubBytes     = 8
	StubsPerBlock = 512
	StubMarkBits  = 16
)

func StubsKey(tenant string, place uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("Q"+tenant+"/"), place/StubsPerBlock))
}

// indexParked is for the task at that place, which follows the last. It only ever appends to the open block
// of stubs, so a View may share that.
func IndexParked(set func(key string, value []byte), queue *wire.ParkedQueue, place uint64, task *wire.Task, plan *planning.Plan, hasItsID bool) {
	if hasItsID {
		set(ParkedIDKey(task.Tenant, task.Id), binary.AppendUvarint(nil, place))
	}
	queue.Stubs = binary.BigEndian.AppendUint64(queue.Stubs, RankOf(task.AdmittedMs)<<StubMarkBits|uint64(trail.SubjectMark(plan.Subject)))
	if (place+1)%StubsPerBlock == 0 {
		set(StubsKey(queue.Tenant, place), queue.Stubs)
		queue.Stubs = nil
	}
}

// owedAtMS is when a task that was left behind was last known to be owed. Its retention begins then.
// If it began later, the copy could outlive the true record and the logs, and its call be made again.
func OwedAtMS(task *wire.Task) int64 { return max(task.AdmittedMs, task.LeftMs) }
