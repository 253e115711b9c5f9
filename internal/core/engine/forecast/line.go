package forecast

import (
	"github.com/tidwall/btree"

	"larchfield.example/unidose/internal/core/engine/tenants"
	"larchfield.example/unidose/internal/core/fair"
)

// Under total ordering, a task that waits for a stored value stalls every task behind it. So the
// line moves in rounds. The tasks of one round run side by side, and the first that must wait for
// one of them opens the next. In lanes there are many such lines, which chain.go tells apart.
//
// A wait for a claim with the same tag is foreseen at admission. Which other tags a task will read
// shows only when it does, so until then it counts as recent tasks have turned out.

// foundSamples is how many tasks that takes in.
const foundSamples = 256

// isLineTooLong reports whether a new task of the tenant would wait for too many rounds.
func (f *Forecaster) isLineTooLong(tenant *tenants.Load) bool {
	// A task that has yet to read is among those whose calls are only planned. But a call that
	// is made in the round stays planned for as long as its task waits in the line.
	unread := 0
	for _, in := range tenant.Route {
		if !in.Health.InRound {
			unread = max(unread, in.Of.Planned)
		}
	}
	likely := func(tasks int) int { return int(int64(tasks) * *f.foundRoundsPPM / million) }
	held := f.line.Held(tenant.Name) + likely(min(unread, tenant.Tasks))
	return f.areTooManyRounds(tenant, likelyWork, f.line.Total()+likely(unread), held, f.roundUS(tenant))
}

// roundUS is half as long again as a lone task's round, since it may have to wait for the slowest of many calls.
func (f *Forecaster) roundUS(tenant *tenants.Load) int64 { return f.loneRoundUS(tenant) * 3 / 2 }

// loneRoundUS is a turn of each system that tasks call while they hold a value, or of the slowest
// system until one has been seen to be.
func (f *Forecaster) loneRoundUS(tenant *tenants.Load) int64 {
	var sum, slowest int64
	for _, in := range tenant.Route {
		if slowest = max(slowest, f.turnUS(in)); in.Health.InRound {
			sum += f.turnUS(in)
		}
	}
	if sum == 0 {
		sum = slowest
	}
	return sum
}

// A line has the tasks that open a round, by their numbers and by their tenants.
type line struct {
	openers btree.Set[uint64]
	fair.Share
}

// OpenRound is for a task that must wait for one of the round before.
func (f *Forecaster) OpenRound(tenant string, number uint64) {
	f.line.openers.Insert(number)
	f.line.Take(tenant)
}

// CloseRound is for such a task that lets go of its claims.
func (f *Forecaster) CloseRound(tenant string, number uint64) {
	f.line.openers.Delete(number)
	f.line.Release(tenant)
}

// HasRoundBetween reports whether some task between those two opens a round.
func (f *Forecaster) HasRoundBetween(earlier, later uint64) bool {
	next := f.line.openers.Iter()
	return next.Seek(earlier+1) && next.Key() < later
}

// NoteFoundRound is for a round that was not foreseen at admission.
func (f *Forecaster) NoteFoundRound() {
	*f.foundRoundsPPM = min(*f.foundRoundsPPM+million/foundSamples, million)
}

// NoteServed is for each task that lets go of its claims, and has not failed.
func (f *Forecaster) NoteServed() {
	*f.foundRoundsPPM -= (*f.foundRoundsPPM + foundSamples - 1) / foundSamples
}
