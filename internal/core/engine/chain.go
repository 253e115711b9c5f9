package engine

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/wire"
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

type chainRound struct {
	number uint64
	tasks  int
}

func (c chains) find(round *wire.Round) (index int, found bool) {
	return slices.BinarySearchFunc(c[round.Chain], round.Number, func(r chainRound, number uint64) int { return cmp.Compare(r.number, number) })
}

// count adds the task to its rounds (+1), or takes it out (-1).
func (c chains) count(t *Task, sign int) {
	for _, round := range [...]*wire.Round{t.PlacedRound, t.UnplacedRound} {
		if round == nil {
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

func (c chains) placeOf(round *wire.Round) place {
	if round == nil {
		return place{}
	}
	earlier, _ := c.find(round)
	return place{round.Chain, round.Number, earlier + 1}
}

func (t *Task) placed() place   { return t.engine.chains.placeOf(t.PlacedRound) }
func (t *Task) unplaced() place { return t.engine.chains.placeOf(t.UnplacedRound) }

func (p place) next() place { return place{p.chain, p.round + 1, p.depth + 1} }

func (p place) orLater(other place) place {
	if other.depth > p.depth {
		return other
	}
	return p
}

// roundAt starts a chain if the place needs one and has none.
func (e *Engine) roundAt(p place) *wire.Round {
	if p.round == 0 {
		return nil
	}
	if p.chain == 0 {
		e.state.LastChain++
		p.chain = e.state.LastChain
	}
	return &wire.Round{Chain: p.chain, Number: p.round}
}

func (t *Task) takeRounds(placed, unplaced place) {
	e := t.engine
	e.chains.count(t, -1)
	t.PlacedRound, t.UnplacedRound = e.roundAt(placed), e.roundAt(unplaced)
	e.chains.count(t, +1)
}

// An outlook is what a task finds ahead of it in its lanes.
type outlook struct {
	// placed is its place behind the tasks that have a position.
	placed place
	// reserved is the latest place among those that have none, and opens says that it may have to wait for one of them.
	reserved place
	opens    bool
}

// addPlaced and addReserved are told whether the task waits until the other is done, or goes beside it.
func (o *outlook) addPlaced(ahead *claim, waits bool) {
	switch {
	case ahead == nil:
	case waits:
		o.placed = o.placed.orLater(ahead.task.placed().next())
	default:
		o.placed = o.placed.orLater(ahead.task.placed())
	}
}

func (o *outlook) addReserved(older *claim, waits bool) {
	if older != nil {
		o.placed, o.reserved, o.opens = o.placed.orLater(older.task.placed()), o.reserved.orLater(older.task.unplaced()), o.opens || waits
	}
}

// unplaced is a new task's place among those that have no position.
func (o *outlook) unplaced() place {
	if o.opens {
		return o.reserved.next()
	}
	return o.reserved
}

// placeInChain comes just before a task that has taken its position joins its lanes.
func (t *Task) placeInChain() {
	if t.engine.state.Settings.GetTotal() {
		return
	}
	var wait outlook
	for i := range t.claims {
		if c := &t.claims[i]; c.lane != nil {
			wait.addPlaced(c.lane.lastWith(c.tag), true)
		}
	}
	for i := range t.calls {
		if call := &t.calls[i]; call.claim.lane != nil {
			wait.addPlaced(call.claim.lane.last, call.instance.IsStepped())
		}
	}
	t.takeRounds(wait.placed, place{})
}

// chainBehind is for a wait that could not be foreseen, because the other task's claim has another tag.
func (t *Task) chainBehind(ahead *Task) {
	t.takeRounds(t.placed().orLater(ahead.placed().next()), place{})
}

// chainWork leaves room for rounds that wait for the slowest of several calls.
var chainWork = allowance{percent: 42, ratio: 1}

// isChainTooLong allows a new task as many rounds as a lane that goes one at a time has calls, and fewer if
// the systems are slow or have a backlog, or the deadline is short.
func (e *Engine) isChainTooLong(tenant string, wait outlook) bool {
	rounds := wait.placed.depth + wait.unplaced().depth
	if rounds == 0 {
		return false
	}
	return rounds > maxSteppedLane || e.areTooManyRounds(tenant, chainWork, rounds, 0, e.loneRoundUS(tenant))
}
