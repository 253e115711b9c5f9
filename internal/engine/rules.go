package engine

import "unidose/internal/wire"

// Rules say what tasks mean. Like the engine, they must be deterministic.
type Rules interface {
	// Systems lists the outside systems. Elsewhere a system is its index here.
	Systems() []System
	// Start decodes a request, which never changes, so the program may point into it.
	Start(request []byte) (Program, error)
}

// System describes an outside system.
type System struct {
	Name string
	// Harmless means that a call changes nothing that matters, so a task may
	// still fail after making it.
	Harmless bool
	// InOrder means that its calls about one place must keep position order. Any
	// other calls commute.
	InOrder bool
}

// Program is the rules at work on one request.
type Program interface {
	// Date returns the request with the cell's time as its date, or nil if it has a
	// date already. The dated request is the one that is admitted.
	Date(nowMS int64) (request []byte)
	Plan() Plan
	// Same reports whether another request under the same id is a resend.
	Same(other Program) bool
	// Understands reports whether a reply can be acted on. One that can't puts
	// its call in doubt. The program must not keep the bytes.
	Understands(system int, reply []byte) bool
	// Run takes the task from the top as far as it can go. It is called again
	// whenever that may be further, so its steps must bear repeating.
	Run(task *Task) Outcome
	// Adopt puts in the store what the task left in another cell's, going by its
	// record. Here that counts as done at the position given.
	Adopt(record *wire.Task, position uint64, store Store)
	// Agree reports whether the true reply bears out the one that was believed.
	Agree(system int, believed, truth []byte) bool
	// Amend makes the store hold, once, what the incident shows that the task did
	// and its record lacks. It reports whether there is any such thing.
	Amend(incident *wire.Incident, store Store) bool
	// Forget removes what the task left in the store, now that its record expires.
	Forget(store Store)
}

// Plan declares, at admission, every lane that a task may need.
type Plan struct {
	// DatedNS is when the request says that it was made.
	DatedNS int64
	// Validity is when the request may be admitted.
	Validity Validity
	// Subject names the lane of the tasks that touch the same stored state, and
	// Tag the part of that state which this task may change.
	Subject, Tag string
	// Place names the lanes, one at each InOrder system, of the task's calls.
	Place string
}

// Outcome is how a task ends. The zero value, Waiting, says that it hasn't.
type Outcome struct{ Result, Reason string }

// Waiting is what Run returns when it can go no further for now.
var Waiting Outcome

// Failed is the result of a task that the engine gave up on. It never has made,
// and never will make, any call but a harmless one.
const Failed = "failed"
