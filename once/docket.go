package once

import (
	"cmp"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/wire"
)

// Docket is a table of standing terms, by key, such as a payer's mandates. Each has two parts.
//
// Clients set its terms, of type T, with [Docket.Revise]. That calls no outside system and waits for no task. It has
// its place in the serial order, so a task goes by the terms that held at its own.
//
// Tasks keep its tally, of type U, such as how much has been paid under it. They take turns, as at a [State].
//
// Dockets lie on the disk, and move with their tenant. Each is forgotten a retention after its [Standing.Ends].
type Docket[T, U any] struct {
	// state is the name that its claims have.
	state string
	rules DocketRules[T]
}

// DocketRules must be deterministic, as [App.Run] must.
type DocketRules[T any] struct {
	// Merge takes a client's change into the Terms, which are zero if there are none yet. A change may come twice, or
	// after a later one. An error refuses it with a [*ConflictError], and the client is shown its text.
	Merge func(into Filed[T], change *T) error
	// Judge says what terms mean to the library.
	Judge func(Filed[T]) Standing
	// Match may be nil. One table may have it, if senders number its dockets as they do tasks: see [Docket.Withdraw]. It says
	// whether a change means a docket that has a [Standing.Subject]. Merge must refuse one that does not.
	// The cancellation of an id that has such a docket and no task comes to Merge as a zero change, which it may refuse.
	Match func(into Filed[T], change *T) Match
	// Spares, which is optional, reports whether a [Narrow] cut-off of that name passes over the tasks under those terms.
	Spares func(terms *T, cutOff string) bool
}

// Standing is what a docket's terms mean to the library.
type Standing struct {
	// Stopped says that the rules let no task act under them. A change that leaves them so cancels each task that
	// claims the docket, as [Server.Cancel] would.
	Stopped bool
	// Ends is when the docket's retention begins, and Lasts how long after the change, if that is later.
	Ends  time.Time
	Lasts time.Duration
	// Subject is whom or what they are about. The trail is searched by it.
	Subject string
}

// Filed is a docket's terms. They are zero if it has none.
type Filed[T any] struct {
	Terms *T
	// RestoredAt is zero unless a cell that has had the tenant was restored. No action log shows a change, so
	// any that is dated before then may have been lost. None that is dated later has been.
	RestoredAt time.Time
	// Subject is that of [Standing.Subject], or for a task its own. A cut-off cancels the tasks under terms that it leaves Stopped.
	Subject Subject
}

// Tallied is a docket's tally. It is zero if no task has set one.
type Tallied[U any] struct {
	Tally *U
	// Amended has the admission of each task that [Docket.Amend] was called for.
	Amended []time.Time
}

// AnyDocket is a [Docket] of any types.
type AnyDocket interface {
	table() string
	hasNamesakes() bool
	judge(*wire.DocketReading) (stops bool, subject string)
	revise(change []byte, of *wire.DocketReading, now time.Time) (docket.Verdict, error)
	spares(of *wire.DocketReading, cutOff string) bool
}

// NewDocket declares a table, which [App.Dockets] must list. T and U are stored as a [State]'s values are.
func NewDocket[T, U any](name string, rules DocketRules[T]) *Docket[T, U] {
	mustBeName(name)
	mustBeStorable[T]()
	mustBeStorable[U]()
	if rules.Merge == nil || rules.Judge == nil {
		panic("once: the docket " + name + " needs Merge and Judge")
	}
	return &Docket[T, U]{docket.Mark + name, rules}
}

func (d *Docket[T, U]) table() string { return d.state }

func (a *App[R]) docketNames() (names []string) {
	for _, d := range a.Dockets {
		names = append(names, d.table()[len(docket.Mark):])
	}
	return names
}

func (d *Docket[T, U]) hasNamesakes() bool { return d.rules.Match != nil }

func (a *App[R]) namesakes() (state string) {
	if i := slices.IndexFunc(a.Dockets, AnyDocket.hasNamesakes); i >= 0 {
		return a.Dockets[i].table()
	}
	return ""
}

func (d *Docket[T, U]) claimOf(key string) engine.Claim {
	return engine.Claim{State: d.state, Key: key}
}

// Claim declares that the task may read the key's terms, and get or set its tally.
func (d *Docket[T, U]) Claim(plan *Plan, key string) { plan.claim(d.claimOf(key)) }

// Terms returns those that held at the task's place in the serial order. It waits for no other task.
func (d *Docket[T, U]) Terms(t *Task, key string) (Filed[T], error) {
	filed, err := readPart(t, d.claimOf(key), t.task.Terms, filedIn[T])
	filed.Subject = t.Subject()
	return filed, err
}

// Tally returns [ErrNotYet] until the earlier tasks that claim the key are done with it. Call it before SetTally.
func (d *Docket[T, U]) Tally(t *Task, key string) (Tallied[U], error) {
	return readPart(t, d.claimOf(key), t.task.Tally, talliedIn[U])
}

func readPart[P any](t *Task, claim engine.Claim, step func(int) ([]byte, bool), decode func(*wire.DocketReading) (P, error)) (part P, err error) {
	index, ok := t.claimed(claim, false)
	if !ok {
		return part, ErrNotYet
	}
	encoded, ready := step(index)
	if !ready {
		return part, ErrNotYet
	}
	reading := blank[wire.DocketReading](t)
	if err = reading.UnmarshalVTUnsafe(t.copies.bytes(encoded)); err == nil {
		part, err = decode(reading)
	}
	if err != nil {
		t.task.Misused("the rules can't read a stored value of " + claim.State)
		return part, ErrNotYet
	}
	return part, nil
}

func filedIn[T any](reading *wire.DocketReading) (filed Filed[T], err error) {
	if reading.RestoredMs != 0 {
		filed.RestoredAt = time.UnixMilli(reading.RestoredMs).UTC()
	}
	filed.Subject = subjectOf(reading.Subject)
	filed.Terms, err = decodeOrZero[T](reading.Terms)
	return filed, err
}

func talliedIn[U any](reading *wire.DocketReading) (tallied Tallied[U], err error) {
	for _, ms := range reading.AmendedMs {
		tallied.Amended = append(tallied.Amended, time.UnixMilli(ms).UTC())
	}
	tallied.Tally, err = decodeOrZero[U](reading.Tally)
	return tallied, err
}

func decodeOrZero[V any](encoded []byte) (*V, error) {
	value := new(V)
	if len(encoded) == 0 {
		return value, nil
	}
	return value, decodeWhole(encoded, value)
}

// SetTally replaces the key's tally. Other tasks see it once this one has succeeded or committed.
// It keeps a docket that has no terms, as after a restore, for as long as Judge says of zero terms.
func (d *Docket[T, U]) SetTally(t *Task, key string, under Filed[T], tally *U) {
	index, ok := t.claimed(d.claimOf(key), false)
	if !ok {
		return
	}
	encoded, err := encodeIn(t.workspace().text[:0], tally)
	if err != nil {
		t.task.Misused("a tally of " + d.state + " can't be encoded so that it is read back unchanged, or takes over 32 KiB")
	}
	keptFromMS := d.rules.Judge(under).keptFromMS(t.AdmittedAt())
	t.task.Change(engine.Change{Claim: index, Value: docket.TallyChange(encoded, keptFromMS)})
}

func (s Standing) keptFromMS(now time.Time) int64 {
	return max(s.Ends.UnixMilli(), now.Add(s.Lasts).UnixMilli())
}

// Amend notes that an incident's task did what its tally lacks. It counts only once however often the proof is given.
func (d *Docket[T, U]) Amend(incident *Incident, key string) {
	index := incident.plan.plan.Find(d.claimOf(key), false)
	if index < 0 {
		panic("once: " + d.state + " can't be amended: Plan did not claim that key")
	}
	incident.changes = append(incident.changes, engine.Change{Claim: index})
}

const faultyChange = "the application can't take this change: it has a fault, which its operator can see"

func (d *Docket[T, U]) revise(encoded []byte, of *wire.DocketReading, now time.Time) (verdict docket.Verdict, err error) {
	filed, err := filedIn[T](of)
	change, changeErr := decodeOrZero[T](encoded)
	if err = cmp.Or(err, changeErr); err != nil {
		return verdict, err
	}
	if d.hasNamesakes() {
		before := d.rules.Judge(filed)
		if verdict.Was, verdict.KeptFromMS = before.Subject, before.keptFromMS(now); verdict.Was != "" {
			verdict.Match = d.rules.Match(filed, change)
		} else {
			filed.Subject = subjectOf(of.Named)
		}
	}
	if refusal := d.rules.Merge(filed, change); refusal != nil {
		text := cmp.Or(refusal.Error(), "the change is refused")
		verdict.Refusal = text[:min(len(text), maxRefusalBytes)]
		return verdict, nil
	}
	standing := d.rules.Judge(filed)
	verdict.KeptFromMS, verdict.Stops, verdict.Subject = standing.keptFromMS(now), standing.Stopped, standing.Subject
	verdict.Terms, err = encode(filed.Terms)
	return verdict, err
}

func (r *rules[R]) Stops(state string, of *wire.DocketReading) (stops bool) {
	if i := slices.IndexFunc(r.Dockets, func(d AnyDocket) bool { return d.table() == state }); i >= 0 {
		stops, _ = r.Dockets[i].judge(of)
	}
	return stops
}

func (r *rules[R]) Revise(state string, change []byte, of *wire.DocketReading, nowMS int64) (verdict docket.Verdict) {
	defer contain("a docket's rules", nil)
	verdict.Refusal = faultyChange // It stands if they panic.
	i := slices.IndexFunc(r.Dockets, func(d AnyDocket) bool { return d.table() == state })
	if i < 0 {
		panic("once: " + state + " is not in App.Dockets")
	}
	revised, err := r.Dockets[i].revise(slices.Clone(change), of, time.UnixMilli(nowMS).UTC())
	if err != nil {
		panic("once: the terms of " + state + " can't be read, or stored in 32 KiB")
	}
	return revised
}
