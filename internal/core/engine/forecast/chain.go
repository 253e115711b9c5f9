package forecast

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/engine/tenants"
)

// In lanes, a task that waits for a stored value stalls those behind it in the lanes of its calls, and they
// stall others in turn. So tasks go in rounds here too, but in many chains side by side. A task is in the
// Round of the call just ahead of its own, or in the next if such calls go one at a time, and in a later
// Round than a task whose value it waits for. It joins the chain in which that makes it wait longest.
//
// Tasks may take their positions in any order. So those that have none yet are also in chains of their own,
// where each that may have to wait for another opens a round. A new task waits for the rounds of both kinds.

// chains has, for each chain, the rounds that still have a task, in order.
type chains map[uint64][]chainRound

// A Round is one of a chain. A task that waits for nothing has the zero value.
type Round struct{ Chain, Number uint64 }

// Exists is false of the zero value.
func (r Round) Exists() bool { return r.Number != 0 }

// Rounds are those of one task, among the tasks that have a position and among those that have none.
type Rounds struct{ Placed, Unplaced Round }

type chainRound struct {
	number uint64
	tasks  int
}

func (c chains) find(round Round) (index int, found bool) {
	return slices.BinarySearchFunc(c[round.Chain], round.Number, func(r chainRound, number uint64) int { return cmp.Compare(r.number, number) })
}

// count adds a task to its rounds (+1), or takes it out (-1).
func (c chains) count(r *Rounds, sign int) {
	if r.Placed.Exists() || r.Unplaced.Exists() {
		c.countRounds(r, sign)
	}
}

func (c chains) countRounds(r *Rounds, sign int) {
	for _, round := range [...]Round{r.Placed, r.Unplaced} {
		if !round.Exists() {
			continue
		}
		rounds := c[round.Chain]
		i, found := c.find(round)
		if !found {
			rounds = slices.Insert(rounds, i, chainRound{number: round.Number})
		}
		if rounds[i].tasks += sign; rounds[i].tasks == 0 {
			rounds = slices.Delete(rounds, i, i+1)
		}
		if c[round.Chain] = rounds; len(rounds) == 0 {
			delete(c, round.Chain)
		}
	}
}

// A place is a round of a chain. Round zero waits for nothing, and so needs no chain. Most tasks are in it.
type place struct {
	chain, round uint64
	// depth counts the chain's rounds up to this one, but for those that are over.
	depth int
}

func (c chains) placeOf(round Round) place {
	if !round.Exists() {
		return place{}
	}
	earlier, _ := c.find(round)
	return place{round.Chain, round.Number, earlier + 1}
}

func (p place) next() place { return place{p.chain, p.round + 1, p.depth + 1} }

func (p place) orLater(other place) place {
	if other.depth > p.depth {
		return other
	}
	return p
}

// roundAt starts a chain if the place needs one and has none.
func (f *Forecaster) roundAt(p place) Round {
	if p.round == 0 {
		return Round{}
	}
	if p.chain == 0 {
		*f.lastChain++
		p.chain = *f.lastChain
	}
	return Round{p.chain, p.round}
}

// An Outlook is what a task finds ahead of it in its lanes.
type Outlook struct {
	// Placed is its place behind the tasks that have a position.
	placed place
	// reserved is the latest place among those that have none, and opens says that it may have to wait for one of them.
	reserved place
	opens    bool
	// awaited is the number of such a task, and crosses says that there is another, in another lane.
	awaited uint64
	crosses bool
}

// Unplaced is a new task's place among those that have no position.
func (o *Outlook) unplaced() place {
	if o.opens {
		return o.reserved.next()
	}
	return o.reserved
}

// chainWork leaves room for rounds that wait for the slowest of several calls.
var chainWork = allowance{percent: 42, ratio: 1}

// IsChainTooLong allows a new task as many rounds as a lane that goes one at a time has calls, and fewer if
// the systems are slow or have a backlog, or the deadline is short.
func (f *Forecaster) IsChainTooLong(tenant *tenants.Load, wait Outlook) bool {
	rounds := wait.placed.depth + f.unplacedRounds(tenant, wait)
	if rounds == 0 {
		return false
	}
	return rounds > MaxRounds || f.areTooManyRounds(tenant, chainWork, rounds, 0, f.loneRoundUS(tenant))
}

// MaxRounds leaves the last of them well within the deadline.
const MaxRounds = 64

// SeePlaced takes in a task ahead that has a position. It is told whether the new one waits until that is done, or goes beside it.
func (f *Forecaster) SeePlaced(o *Outlook, ahead *Rounds, waits bool) {
	at := f.chains.placeOf(ahead.Placed)
	if waits {
		at = at.next()
	}
	o.placed = o.placed.orLater(at)
}

// SeeReserved is seePlaced for the task with that number, which has no position.
func (f *Forecaster) SeeReserved(o *Outlook, older *Rounds, number uint64, waits bool) {
	o.placed, o.reserved = o.placed.orLater(f.chains.placeOf(older.Placed)), o.reserved.orLater(f.chains.placeOf(older.Unplaced))
	if waits {
		o.crosses = o.crosses || o.opens && o.awaited != number
		o.opens, o.awaited = true, number
	}
}

func (f *Forecaster) takeRounds(r *Rounds, placed, unplaced place) {
	f.chains.count(r, -1)
	r.Placed, r.Unplaced = f.roundAt(placed), f.roundAt(unplaced)
	f.chains.count(r, +1)
}

// JoinChains follows the admission of a task with that outlook.
func (f *Forecaster) JoinChains(r *Rounds, wait Outlook) {
	f.takeRounds(r, wait.placed, wait.unplaced())
	f.noteCrossing(r, wait)
}

// RejoinChains is for a task that was saved with those rounds.
func (f *Forecaster) RejoinChains(r *Rounds) { f.chains.count(r, +1) }

// TakePosition is for a task that has just taken its own, and has that outlook.
func (f *Forecaster) TakePosition(r *Rounds, wait Outlook) { f.takeRounds(r, wait.placed, place{}) }

// ChainBehind is for a wait that could not be foreseen, because the other task's claim has another tag.
func (f *Forecaster) ChainBehind(r, ahead *Rounds) {
	f.takeRounds(r, f.chains.placeOf(r.Placed).orLater(f.chains.placeOf(ahead.Placed).next()), place{})
}

// LeaveChains is for a task that lets go of its claims.
func (f *Forecaster) LeaveChains(r *Rounds) { f.takeRounds(r, place{}, place{}) }
