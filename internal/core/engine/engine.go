// Package engine runs tasks side by side so that their results, and the calls
// they make to outside systems, are those of running them one at a time in
// position order.
//
// It is a deterministic state machine. Every replica feeds it the same
// committed entries and so reaches the same state and casts the same votes. It
// has no I/O, clock or goroutine, and knows nothing of what a task means: that
// is in its Rules.
package engine

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/expiry"
	"larchfield.example/unidose/internal/core/fair"
	"larchfield.example/unidose/internal/core/placement"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// Engine is one cell's replicated state. It is not safe for concurrent use.
type Engine struct {
	// Spread may be set at any time, and changes no result.
	Spread Spread

	cell  string
	rules Rules
	table *table
	// cohorts and histories keep their parts of the table and of the state.
	cohorts   *expiry.Queue
	histories *shelf.Shelf

	// state holds the scalars. Its epochs and tasks are kept elsewhere.
	state   *wire.EngineState
	systems []*system
	calls   []declaredCall
	// callNames is each new task's CallNames.
	callNames string
	// retired has the epochs of systems that only an earlier build called. A later one may
	// call them again, and their shims still remember.
	retired []*wire.Epoch
	stampUS int64

	admittedBefore uint64
	// past, directory, founding and tokens are kept in the table.
	past      past
	directory *directory
	founding  *placement.Founding
	tokens    tokens

	// Everything below follows from the saved state, and Restore rebuilds it.
	tasks  byAdmission
	byName nameIndex[Task]
	// awake has those instances by their indexes. stirred has those whose waiting tasks may be able to go on,
	// and news those that TakeNews will give.
	awake         btree.Map[int, *instance]
	stirred, news []*instance
	epochChanges  uint64
	lanes         nameIndex[laneSet]
	share         fair.Share
	rounds        rounds
	chains        chains
	// stuck counts the calls that resumed tasks can't make, because they have a fault.
	stuck fair.Share
	// paused has the calls whose tasks wait for their pauses to end.
	paused btree.Map[uint64, *call]
	// woken is sorted by number. wokenSpace is its memory, unless it is long.
	woken      []*Task
	wokenSpace [2 * tasksAtOnce]*Task
	// oldestEvent is the next to expire, once it has been read.
	oldestEvent *wire.Event
	ended       []Ended
	recentEnds  recentEnds

	// pass is that of the task that is running.
	pass      pass
	workspace any
	// endedTasks become spare after a Run, when nothing points to them.
	endedTasks []*Task
	spareTasks spares[Task]
	spareLanes spares[laneSet]
	// intake is for the proposal that is being applied.
	intake intake
	// scratch is for a key or an id that is only looked at.
	scratch []byte
	// warmed only keeps the compiler from dropping the reads in ahead.go.
	warmed    int
	saveParts [maxSaveParts]savePart
}

// Ended is a task's final record, or the one that it was parked with.
type Ended struct {
	Admission uint64
	// Record is an encoded wire.Task.
	Record []byte
}

// Begin starts an entry: it applies all that comes before the entry's commands.
func (e *Engine) Begin(entry *wire.Entry) {
	e.stampUS, e.admittedBefore = entry.StampUs, e.state.LastAdmission
	e.extendLineage(entry.Stretch)
	e.callRoll(entry.Stretch, entry.RollCall)
	if e.state.Settings == nil {
		e.state.Settings = entry.Settings
		e.takeFirstInstances(entry.Instances)
		e.takeFirstWindows(entry.FirstWindows)
		e.demandCharter(entry)
	}
	e.found(entry.Placement)
	if entry.TickMs != 0 {
		e.keepTime(entry)
	}
	e.takeComparison(entry.Comparison)
}

// Apply applies one command. Whatever it holds, it leaves the engine sound. It
// keeps no part of an Admit or a Reply, which may point into a large entry.
func (e *Engine) Apply(command *wire.Command) Receipt {
	return e.digested(e.apply(command))
}

func (e *Engine) digested(receipt Receipt) Receipt {
	e.table.digest.addNumber(receipt.Admission<<8 | uint64(receipt.Refusal))
	return receipt
}

func (e *Engine) apply(command *wire.Command) Receipt {
	if e.Bars(senderOf(command)) {
		return Receipt{Refusal: Barred}
	}
	switch kind := command.Kind.(type) {
	case *wire.Command_Admit:
		return e.admit(kind.Admit)
	case *wire.Command_Cancel:
		return e.cancel(kind.Cancel)
	case *wire.Command_Override:
		return e.override(kind.Override)
	case *wire.Command_Reply:
		return Receipt{Refusal: e.reply(kind.Reply)}
	case *wire.Command_BadReply:
		return Receipt{Refusal: e.badReply(kind.BadReply)}
	case *wire.Command_OpenEpoch:
		e.openEpoch(kind.OpenEpoch)
	case *wire.Command_CloseEpoch:
		e.closeEpoch(kind.CloseEpoch)
	case *wire.Command_Forwarded:
		e.forwarded(kind.Forwarded)
	case *wire.Command_Unsent:
		e.unsent(kind.Unsent)
	case *wire.Command_Resolve:
		return e.resolve(kind.Resolve)
	case *wire.Command_Evidence:
		return e.takeEvidence(kind.Evidence)
	case *wire.Command_Closure:
		return e.closeIncidents(kind.Closure)
	case *wire.Command_Events:
		e.takeEvents(kind.Events)
	case *wire.Command_Act:
		return e.act(kind.Act)
	case *wire.Command_Testimony:
		e.takeTestimony(kind.Testimony)
	case *wire.Command_Replay:
		return e.replayStep(kind.Replay)
	case *wire.Command_Move:
		return Receipt{Refusal: e.moveStep(kind.Move)}
	}
	return Receipt{}
}

// Run takes every task as far as it can go. Calls are numbered as it goes, so all
// replicas must call it after the same commands.
func (e *Engine) Run() {
	e.runWoken()
	for _, task := range e.endedTasks {
		e.spareTasks.keep(task)
	}
	clear(e.endedTasks)
	e.endedTasks = e.endedTasks[:0]
}

// End finishes an entry with a Run, and returns the tasks that ended or were parked in it.
// The slice is valid until the next Begin.
func (e *Engine) End() []Ended {
	e.Run()
	e.resumeParked()
	e.expire()
	ended := e.ended
	e.ended = e.ended[:0]
	return ended
}

// Err returns the first failure to read the disk, or broken invariant. After one,
// nothing that the engine says may be used.
func (e *Engine) Err() error { return e.table.failure() }

func (e *Engine) wake(task *Task) {
	if len(e.woken) == 0 {
		e.woken = e.wokenSpace[:0]
	}
	if !task.woken {
		i, _ := slices.BinarySearchFunc(e.woken, task, compareNumbers)
		task.woken, e.woken = true, slices.Insert(e.woken, i, task)
	}
}

// unwake takes time for each woken task ahead of this one, and mostly there is none.
func (e *Engine) unwake(task *Task) {
	if task.woken {
		copy(e.woken[1:], e.woken[:slices.Index(e.woken, task)])
		task.woken, e.woken = false, e.woken[1:]
	}
}

func compareNumbers(a, b *Task) int { return cmp.Compare(a.number, b.number) }

func (e *Engine) wakeAll() {
	for _, in := range e.directory.instances {
		e.stir(in)
	}
	for task := range e.tasks.all() {
		e.wake(task)
	}
}

// runWoken keeps running the task with the earliest admission among those that can
// go on. Running one that can't changes nothing, so what happens depends on the
// saved state alone and not on who was woken why. That is what lets a restored
// replica number its calls exactly as its peers do.
func (e *Engine) runWoken() {
	for e.runs() {
		var next *Task
		switch waiter, from := e.firstReady(); {
		case len(e.woken) > 0 && (from == nil || e.woken[0].number <= waiter):
			next = e.woken[0]
			e.unwake(next)
		case from != nil:
			from.Delete(waiter)
			next, _ = e.tasks.Get(waiter)
		default:
			return
		}
		next.resume()
	}
}
