package shim

import (
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

const (
	// A cell is told what has been forwarded after that many votes, or when votes that old are covered by no reply.
	maxUntoldVotes         = 256
	maxUncoveredHeartbeats = 10
)

// A stream is the calls of one cell to one instance.
type stream struct {
	instance *instance
	cell     *cell
	// offeredBy has the replicas that want this shim to hold it, and withdrawnBy those that have said otherwise.
	offeredBy, withdrawnBy replicaSet
	// latest is the furthest that any replica has seen its epochs get.
	latest struct {
		number, nonce uint64
		shim          string
		open          bool
	}
	// epoch is the one that this shim holds or is opening, or nil.
	epoch *epoch
	// opened is the number of the last that it tried to open, or zero.
	opened uint64
	// afterRestart is the number of the first epoch since the system last ended or refused a connection.
	afterRestart uint64
	// releasedMS is the latest end of a hold that it has heard of.
	releasedMS int64
	marking    marking
	// sighting is where its instance was last found among the cell's latest sightings.
	sighting int
}

// An epoch is the right to forward one numbered run of calls.
type epoch struct {
	number, nonce uint64
	// secret is what the nonce is made from. Only the replicas are shown it.
	secret uint64
	// connection is the only one on which its calls may go, and sent counts them.
	connection *connection
	sent       uint64
	// sentAt is when the last went, or else openedAt.
	openedAt, sentAt time.Duration
	tally
	// told is the last that the cell was told in so many words.
	told progress
	// covered is the highest number that the cell will know to be forwarded, from that or from a reply.
	// uncoveredFor counts the heartbeats for which it has stood still while there was more.
	covered      uint64
	uncoveredFor int
	news         toldNews
	challenge    challenge
}

type progress struct {
	through uint64
	window  uint32
}

func (e *epoch) atRest() bool { return e.covered == e.sent && slices.Max(e.voted[:]) < e.next }

// hear takes what a replica says of the stream.
func (st *stream) hear(id uint64, said *wire.Stream) {
	st.offeredBy.set(id, !said.Withdrawn && !st.cell.links[id].tooEarly)
	st.withdrawnBy.set(id, said.Withdrawn)
	if latest := &st.latest; said.Epoch > latest.number || said.Epoch == latest.number && !said.Open {
		latest.number, latest.nonce, latest.shim, latest.open = said.Epoch, said.Nonce, strings.Clone(said.Shim), said.Open
		st.cell.memory.epoch = max(st.cell.memory.epoch, said.Epoch)
	}
	if said.ReleasedMs > st.releasedMS { // The system's power may have been cycled, which no socket shows.
		st.releasedMS = said.ReleasedMs
		st.instance.startAfresh()
	}
	if st.epoch != nil && said.Open && said.Nonce == st.epoch.nonce {
		st.count(id, said)
	}
	st.instance.stir()
}

// withdrawn reports whether the configuration, or three replicas, say that this shim is not to hold it.
func (st *stream) withdrawn() bool {
	in := st.instance
	allowed := len(in.Cells) == 0 || slices.Contains(in.Cells, in.shim.Cells[st.cell.index])
	return in.dropped || !allowed || st.withdrawnBy.isQuorum()
}

// tendEpoch closes an epoch that can't go on, and opens one when none is open.
func (st *stream) tendEpoch() {
	s, latest := st.instance.shim, &st.latest
	able := !s.leaving && st.instance.outside.current != nil && !st.withdrawn()
	if e := st.epoch; e != nil {
		superseded := latest.number > e.number || latest.number == e.number && (latest.nonce != e.nonce || !latest.open)
		if able && !superseded {
			return
		}
		st.closeEpoch(true)
	}
	if !able || !st.cell.ready || !st.offeredBy.isQuorum() {
		return
	}
	// An epoch in our name that we didn't open belongs to our previous incarnation.
	vacant := !latest.open || latest.shim == s.Name && st.opened == 0
	// Until our last attempt shows in the log, another would lose to it.
	if vacant && latest.number >= st.opened {
		st.openEpoch()
	}
}

func (st *stream) openEpoch() {
	in, c, s := st.instance, st.cell, st.instance.shim
	st.opened = st.latest.number + 1
	secret := s.random.Uint64()
	e := &epoch{number: st.opened, nonce: wire.NonceOf(secret), secret: secret, connection: in.outside.current, openedAt: s.now, sentAt: s.now}
	e.next, e.told.window, e.news.performances = 1, st.window(), e.connection.performances
	st.epoch, c.memory.epoch = e, max(c.memory.epoch, e.number)
	c.epochs, c.changed = c.epochs+1, append(c.changed, st)
	c.outbox.add(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
		System: s.System, Instance: in.ID, Number: e.number, Nonce: e.nonce, Secret: secret, Shim: s.Name,
		Ordered: in.Ordered, Settle: in.Settle, Abilities: in.Abilities, Address: e.connection.address,
		Window: e.told.window, SureWindow: in.sureWindow(), Restarted: st.opened == st.afterRestart,
	}}})
}

// closeEpoch forgets the epoch, and with it the means to forward its calls. That
// makes it true that those not forwarded yet never will be.
func (st *stream) closeEpoch(repliesExpected bool) {
	in, c, e := st.instance, st.cell, st.epoch
	if e == nil {
		return
	}
	c.outbox.add(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{
		System: in.shim.System, Instance: in.ID, Number: e.number, Nonce: e.nonce, Secret: e.secret,
		Forwarded: new(e.next - 1), Draining: repliesExpected, Restarted: st.afterRestart > e.number,
		Answered: e.lastPerformed(),
	}}})
	st.epoch, c.epochs, c.changed = nil, c.epochs-1, append(c.changed, st)
}

// hold is what a replica must be told of the stream.
func (st *stream) hold(id uint64) *wire.Hold {
	hold := &wire.Hold{Instance: st.instance.ID}
	if st.epoch != nil {
		hold.Nonce, hold.RevoteFrom = st.epoch.nonce, st.epoch.lostVote(id)
	}
	return hold
}

func (st *stream) askForLostVotes() {
	for id := uint64(1); id <= cellSize; id++ {
		if link := &st.cell.links[id]; st.epoch.lostVote(id) != 0 {
			link.revotes = append(link.revotes, st)
		}
	}
}

// reportForwarded lets the cell drop the votes that it keeps. Once it stops hearing this, it stops
// binding calls, so these reports can't pile up either. A reply in the short form says as much
// of its own number, so an instance with few calls needs none.
func (st *stream) reportForwarded() {
	e := st.epoch
	now := progress{through: e.sent, window: e.told.window}
	if now == e.told {
		return
	}
	if now.window = st.window(); e.covered < e.sent {
		e.uncoveredFor++
	}
	overdue := e.sent-e.told.through >= maxUntoldVotes || e.uncoveredFor >= maxUncoveredHeartbeats
	changed := now.window != e.told.window
	if !overdue && !changed {
		return
	}
	e.told, e.covered, e.uncoveredFor = now, e.sent, 0
	st.tellProgress(&wire.Forwarded{})
}

// tellProgress sends the news with what the cell was last told.
func (st *stream) tellProgress(news *wire.Forwarded) {
	in, e := st.instance, st.epoch
	news.System, news.Instance, news.Nonce, news.Secret = in.shim.System, in.ID, e.nonce, e.secret
	news.Through, news.Window, news.SureWindow = e.told.through, e.told.window, in.sureWindow()
	st.cell.outbox.add(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: news}})
}
