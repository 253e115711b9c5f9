package workload

import (
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/correction"
)

// Op is what a client asks for.
type Op string

// Submit sends a request, Cancel stops it, Get asks for its record, and Read is Workload.Read.
// To submit under the id of an override is to ask for that.
const (
	Submit Op = "submit"
	Cancel Op = "cancel"
	Get    Op = "get"
	Read   Op = "read"
	// Revise sends a change from Workload.Revise, and ReadDocket asks for its docket.
	Revise     Op = "revise"
	ReadDocket Op = "read docket"
)

// Attempt is one exchange between a client and a replica.
type Attempt struct {
	Op             Op
	Request        Request
	StartUS, EndUS int64
	// HTTP is the status that a door would have given, or 0 where no answer came.
	HTTP int
	// Record is the encoded wire.Task in the answer, and Answer the result of a Read.
	Record []byte
	Answer any
	// Docket is the reading of the Claim that the Answer shows, if it shows one.
	Claim  engine.Claim
	Docket *wire.DocketReading
}

// A Revision is a change of a docket, with the time at which it was first sent.
type Revision struct {
	*wire.Revise
	SentUS int64
}

// Evidence is what one run leaves behind.
type Evidence struct {
	Attempts []Attempt
	// Revisions are in the order in which they were first sent.
	Revisions []Revision
	// Actions has each system's log.
	Actions map[string][]outside.Action
	// Records has the encoded wire.Task of the tasks that ended, even if no client saw it.
	Records [][]byte
	// Stored reads the final state. It is nil unless Records has every task that was admitted.
	Stored func(tenant string, claim engine.Claim) ([]byte, error)
	// End is the true time at which the run ended.
	End time.Time

	Window, Retention, Ahead time.Duration
	// Total says that the cells used total ordering.
	Total bool
	// Repeatable names the systems whose read-only calls may have been made again.
	Repeatable []string
	// Supply is what the outside systems were told to start with.
	Supply int
	// WrongBy is how far a cell's time was off, if it had an excuse. Longer and Shorter
	// are how far from the window a history's entry may then have counted.
	WrongBy, Longer, Shorter time.Duration
	// Corrections age no entry of a history.
	Corrections correction.Spans
}
