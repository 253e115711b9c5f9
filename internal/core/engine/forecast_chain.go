package engine

import (
	"cmp"
	"slices"
)

// In lanes, a task that waits for a stored value stalls those behind it in the lanes of its calls, and they
// stall others in turn. So tasks go in rounds here too, but in many chains side by side. A task is in the
// round of the call just ahead of its own, or in the next if such calls go one at a time, and in a later
// round than a task whose value it waits for. It joins the chain in which that makes it wait longest.
//
// Tasks may take their positions in any order. So those that have none yet are also in chains of their own,
// where each that may have to wait for another opens a round. A new task waits for the rounds of both kinds.

// chains has, for each chain, the rounds that still have a task, in order.
type chains map[uint64][]chainRound

// A round is one of a chain. A task that waits for nothing has the zero value.
type round struct{ chain, number uint64 }

// exists is false of the zero value.
func (r round) exists() bool { return r.number != 0 }

// rounds are those of one task, among the tasks that have a position and among those that have none.
type rounds struct{ placed, unplaced round }

type chainRound struct {
	number uint64
	tasks  int
}

func (c chains) find(round round) (index int, found bool) {
	return slices.BinarySearchFunc(c[round.chain], round.number, func(r chainRound, number uint64) int { return cmp.Compare(r.number, number) })
}

// count adds a task to its rounds (+1), or takes it out (-1).
func (c chains) count(r *rounds, sign int) {
	if r.placed.exists() || r.unplaced.exists() {
		c.countRounds(r, sign)
	}
}

func (c chains) countRounds(r *rounds, sign int) {
	for _, round := range [...]round{r.placed, r.unplaced} {
		if !round.exists() {
			continue
		}
		rounds := c[round.chain]
		i, found := c.find(round)
		if !found {
			rounds = slices.Insert(rounds, i, chainRound{number: round.number})
		}
		if rounds[i].tasks += sign; rounds[i].tasks == 0 {
			rounds = slices.Delete(rounds, i, i+1)
		}
		if c[round.chain] = rounds; len(rounds) == 0 {
			delete(c, round.chain)
		}
	}
}

// A place is a round of a chain. Round zero waits for nothing, and so needs no chain. Most tasks are in it.
type place struct {
	chain, round uint64
	// depth counts the chain's rounds up to this one, but for those that are over.
	depth int
}

func (c chains) placeOf(round round) place {
	if !round.exists() {
		return place{}
	}
	earlier, _ := c.find(round)
	return place{round.chain, round.number, earlier + 1}
}

func (p place) next() place { return place{p.chain, p.round + 1, p.depth + 1} }

func (p place) orLater(other place) place {
	if other.depth > p.depth {
		return other
	}
	return p
}

// roundAt starts a chain if the place needs one and has none.
func (f *forecaster) roundAt(p place) round {
	if p.round == 0 {
		return round{}
	}
	if p.chain == 0 {
		*f.lastChain++
		p.chain = *f.lastChain
	}
	return round{p.chain, p.round}
}

// An outlook is what a task finds ahead of it in its lanes.
type outlook struct {
	// placed is its place behind the tasks that have a position.
	placed place
	// reserved is the latest place among those that have none, and opens says that it may have to wait for one of them.
	reserved place
	opens    bool
	// awaited is the number of such a task, and crosses says that there is another, in another lane.
	awaited uint64
	crosses bool
}

// unplaced is a new task's place among those that have no position.
func (o *outlook) unplaced() place {
	if o.opens {
		return o.reserved.next()
	}
	return o.reserved
}

// chainWork leaves room for rounds that wait for the slowest of several calls.
var chainWork = allowance{percent: 42, ratio: 1}

// isChainTooLong allows a new task as many rounds as a lane that goes one at a time has calls, and fewer if
// the systems are slow or have a backlog, or the deadline is short.
func (f *forecaster) isChainTooLong(tenant *tenantLoad, wait outlook) bool {
	rounds := wait.placed.depth + f.unplacedRounds(tenant, wait)
	if rounds == 0 {
		return false
	}
	return rounds > maxRounds || f.areTooManyRounds(tenant, chainWork, rounds, 0, f.loneRoundUS(tenant))
}

// maxRounds leaves the last of them well within the deadline.
const maxRounds = 64

// seePlaced takes in a task ahead that has a position. It is told whether the new one waits until that is done, or goes beside it.
func (f *forecaster) seePlaced(o *outlook, ahead *rounds, waits bool) {
	at := f.chains.placeOf(ahead.placed)
	if waits {
		at = at.next()
	}
	o.placed = o.placed.orLater(at)
}

// seeReserved is seePlaced for the task with that number, which has no position.
func (f *forecaster) seeReserved(o *outlook, older *rounds, number uint64, waits bool) {
	o.placed, o.reserved = o.placed.orLater(f.chains.placeOf(older.placed)), o.reserved.orLater(f.chains.placeOf(older.unplaced))
	if waits {
		o.crosses = o.crosses || o.opens && o.awaited != number
		o.opens, o.awaited = true, number
	}
}

func (f *forecaster) takeRounds(r *rounds, placed, unplaced place) {
	f.chains.count(r, -1)
	r.placed, r.unplaced = f.roundAt(placed), f.roundAt(unplaced)
	f.chains.count(r, +1)
}

// joinChains follows the admission of a task with that outlook.
func (f *forecaster) joinChains(r *rounds, wait outlook) {
	f.takeRounds(r, wait.placed, wait.unplaced())
	f.noteCrossing(r, wait)
}

// rejoinChains is for a task that was saved with those rounds.
func (f *forecaster) rejoinChains(r *rounds) { f.chains.count(r, +1) }

// takePosition is for a task that has just taken its own, and has that outlook.
func (f *forecaster) takePosition(r *rounds, wait outlook) { f.takeRounds(r, wait.placed, place{}) }

// chainBehind is for a wait that could not be foreseen, because the other task's claim has another tag.
func (f *forecaster) chainBehind(r, ahead *rounds) {
	f.takeRounds(r, f.chains.placeOf(r.placed).orLater(f.chains.placeOf(ahead.placed).next()), place{})
}

// leaveChains is for a task that lets go of its claims.
func (f *forecaster) leaveChains(r *rounds) { f.takeRounds(r, place{}, place{}) }
