// Package workload is how an application is plugged into the simulator. The simulator
// supplies the cells, the clients and the faults. A Workload supplies the requests, the
// outside systems and the verdict on what happened.
package workload

import (
	"math/rand/v2"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// Workload is shared by runs on many cores, so its functions must keep no state.
type Workload struct {
	App *app.Definition
	// Model makes a fresh one of the system. Supply is how much it should have of whatever
	// it gives out, so that it runs dry in some runs.
	Model func(system string, supply int) outside.Model
	// Draw makes the next request of the traffic.
	Draw func(Occasion) Request
	// Rival makes another request under the id of the first. It may decline.
	Rival func(first Request, of Occasion) (rival Request, ok bool)
	// Audit judges a run. It may return counts of what it has looked at.
	Audit func(Evidence) (counts map[string]int, err error)

	// Chain is how many of a task's calls, one after another, the next task may have to
	// wait for. A backlog is given that much longer to clear.
	Chain int
	// Undated says that a resend would be taken for a new request once its record has
	// expired. Records are then kept for good.
	Undated bool

	// The rest is optional. Each part lets the simulator make a stricter check.

	// Probe makes a request that needs every system, and succeeds if they all work.
	Probe func(Occasion) Request
	// Read is a client's read of the state that the request uses. It reports false if
	// it must wait for tasks up to the position.
	Read func(e *engine.Engine, of Request, position uint64) (answer any, ready bool, err error)
	// Revise makes the next change of a docket. Its request's ID is the docket's key. It needs the next two.
	Revise func(Occasion) (Request, *wire.Revise)
	// ShowDocket returns what a client is told of a reading.
	ShowDocket func(of Request, reading *wire.DocketReading) (answer any, unsettled bool, err error)
	// AfterReplay holds a docket against the attempts and the systems' whole logs. It is told if its cell is sure to have been restored, with no revision since.
	AfterReplay func(of Request, reading *wire.DocketReading, run Evidence, restored bool) error
	// Shortens returns by how much the rules shorten a history's window, for a task that goes by these terms of a docket.
	Shortens func(terms []byte) time.Duration
	// AuditsRepeats says that Audit heeds Evidence.Repeatable.
	AuditsRepeats bool
	// Found, unless nil, is given a fact's notes. It returns the id of the task that the fact has found for itself, or "".
	Found func(notes []byte) string
	// Favoured names the systems that faults strike twice as often.
	Favoured []string
	// Decisive names the call after which a task can no longer fail. Before they make
	// it, the rules must say with Expect which of the later calls they will make.
	Decisive string
	// Lie is the members of a JSON object that would be a false reply to any call.
	Lie string
	// Unusable are replies that are sound JSON, and that the rules must not act on.
	Unusable []UnusableReply
	// Guessing, which needs Decisive, adds a person who resolves doubts at random.
	Guessing *Guessing
}

// Occasion is all that a request may be drawn from.
type Occasion struct {
	Random *rand.Rand
	Now    time.Time
	// The request must have this ID, or its FactID, and one of these tenants.
	ID      string
	Tenants []string
	// A request is admitted if it is dated within Window before the cell's time and Ahead after it.
	Window, Ahead time.Duration
	Crowding
	// Earlier has the requests that have been drawn so far. It must not be changed.
	Earlier []Request
}

// Crowding says how much the requests of one run should collide.
type Crowding struct {
	// Subjects and Lanes are how many of each a tenant should have.
	Subjects, Lanes int
	// Hot is the share of all requests that should go to one lane.
	Hot float64
}

// Request is one that a client means to submit.
type Request struct {
	Tenant, ID string
	// Stored is the request in the form that the rules take.
	Stored []byte
	// Own is for the workload's own use.
	Own any
}

// UnusableReply is the members of a reply. TRUTH stands for those of the true one, and
// LIE for Workload.Lie.
type UnusableReply struct{ Name, Members string }

// Guessing tells the simulator what must come of a person's guesses. It should share no
// code with the rules. Throughout, an empty reply says that the call was not performed.
type Guessing struct {
	// Guess makes up a reply from the system.
	Guess func(random *rand.Rand, system string, truth []byte) string
	// Contradict reports whether two replies differ in a way that matters.
	Contradict func(a, b []byte) bool
	// AddsEntry reports whether that reply to the decisive call adds an entry to a history.
	AddsEntry func(reply []byte) bool
	// Entries counts the entries that the request's task has added.
	Entries func(e *engine.Engine, of Request) (int, error)
}
