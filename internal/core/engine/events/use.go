package events

import (
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/engine/planning"
)

// Readers drop repeats by an event's id. So an event that a restored cell tells again must have the id that it had,
// and a task that takes an id again after the retention must have another. An event's use makes that difference.
//
// It is made only of what a restore gets back. A task has the cell and the number in the id of its first answered
// call that changes something, or else of its last answered one, since the action logs have those ids. With no
// such call it has its admission. No log brings back a fact or a task that failed, but a resend may, so those have their own date.

func (l *Log) useOf(task *Task) uint64 {
	if task.IsFact || task.Result == planning.Failed && l.dateOf(task.Request) != 0 {
		return l.useByDate(task.Request)
	}
	return l.use(task.AdmittedMS, xxhash.Sum64String(task.Cell)+task.Number)
}

func (l *Log) useByDate(request []byte) uint64 {
	datedNS := l.dateOf(request)
	return l.use(datedNS/int64(time.Millisecond), uint64(datedNS))
}

// use gives none to what a cell of format 13 may have told with none. A backup of that format
// does not say when its cell was lost, so that is all until the restored cell serves.
func (l *Log) use(dateMS int64, use uint64) uint64 {
	if *l.plainThroughMS == math.MaxInt64 && !l.now.IsFenced() {
		*l.plainThroughMS = l.now.MS() - 1
	}
	if dateMS <= *l.plainThroughMS {
		return 0
	}
	return use
}
