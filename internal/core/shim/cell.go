package shim

import (
	"time"

	"larchfield.example/unidose/internal/core/latency"
	"larchfield.example/unidose/internal/core/wire"
)

// maxPatience is the most that a replica can add to the wait for it.
const maxPatience = 10 * time.Second

// A cell is what a shim knows of one cell, and has to tell it. Each has its own quorum
// and epoch.
type cell struct {
	shim     *Shim
	index    int
	replicas [cellSize + 1]replica
	// latest is the furthest that any replica has seen the system's epochs get.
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
	// announce says that the replicas have not heard which epoch it holds.
	announce bool
	outbox   outbox
	memory   memory
	// toldNonce has the epoch that each replica was last told that it holds.
	toldNonce [cellSize + 1]uint64
	// timeLeadMS has how far the cell's time is ahead of the shim's clock, by each replica's latest word.
	timeLeadMS [cellSize + 1]int64
	// relayAt is when each replica may next ask for relays.
	relayAt [cellSize + 1]time.Duration
}

type replica struct {
	heard   bool
	heardAt time.Duration
	// patience is how long it has said that it may be silent, while most of its cell keeps stalling.
	patience time.Duration
	leading  bool
	term     uint64
	// recognized says that its history includes all that the shim has seen.
	recognized   bool
	takesReports bool
	echo         latency.Echo
}

// FromReplica takes a message from the replica whose certificate has that id. The message is the shim's to keep.
func (s *Shim) FromReplica(cellIndex int, id uint64, message *wire.ToShim) {
	c := s.cells[cellIndex]
	recognized := c.check(id, message)
	c.replicas[id] = replica{
		heard: true, heardAt: s.now, leading: message.Leading, term: message.Term, recognized: recognized,
		takesReports: message.TakesReports, echo: c.replicas[id].echo,
		patience: min(time.Duration(message.PatienceMs)*time.Millisecond, maxPatience),
	}
	c.replicas[id].echo.Hear(message.StampUs, s.now)
	c.outbox.forget(message.Committed, message.Unplaced, s.now)
	if !recognized {
		return
	}
	if message.ForIncarnation == s.incarnation { // Another has another clock.
		c.timeLeadMS[id] = message.TimeLeadMs
	}
	c.relay(id, message.Relays)
	for _, stream := range message.Streams {
		c.takeStream(id, stream)
	}
}

// takeStream knows of one instance to a system.
func (c *cell) takeStream(id uint64, stream *wire.Stream) {
	if stream.Instance != 0 {
		return
	}
	if latest := &c.latest; stream.Epoch > latest.number || stream.Epoch == latest.number && !stream.Open {
		latest.number, latest.nonce, latest.shim, latest.open = stream.Epoch, stream.Nonce, stream.Shim, stream.Open
	}
	if c.epoch != nil && stream.Open && stream.Nonce == c.epoch.nonce {
		c.count(id, stream)
	}
}

// holdsFor returns what the replica must be told of the epoch that the shim holds. Since
// messages may be lost, a heartbeat repeats it.
func (c *cell) holdsFor(id uint64, heartbeat bool) []*wire.Hold {
	var nonce, lost uint64
	if c.epoch != nil {
		nonce, lost = c.epoch.nonce, c.epoch.lostVote(id)
	}
	if !heartbeat && lost == 0 && nonce == c.toldNonce[id] {
		return nil
	}
	c.toldNonce[id] = nonce
	return []*wire.Hold{{Nonce: nonce, RevoteFrom: lost}}
}

// ReplicaLost says that the connection to a replica broke.
func (s *Shim) ReplicaLost(cellIndex int, id uint64) {
	s.cells[cellIndex].replicas[id].heard = false
}

func (c *cell) hears(id uint64) bool {
	return c.replicas[id].heard && c.shim.now-c.replicas[id].heardAt <= max(c.shim.Silence, c.replicas[id].patience)
}

func (c *cell) hearsQuorum() bool { return c.quorumOf(c.hears) }

func (c *cell) heeds(id uint64) bool { return c.hears(id) && c.replicas[id].recognized }

func (c *cell) quorumOf(counts func(id uint64) bool) bool {
	counted := 0
	for id := range c.replicas {
		if counts(uint64(id)) {
			counted++
		}
	}
	return counted >= quorum
}

// able reports whether the shim could hold an epoch.
func (c *cell) able() bool {
	return !c.shim.leaving && c.shim.outside.current != nil && c.hearsQuorum()
}

// tendEpoch closes an epoch that can't go on, and opens one when none is open.
func (c *cell) tendEpoch() {
	s, latest := c.shim, c.latest
	able := c.able()
	if e := c.epoch; e != nil {
		superseded := latest.number > e.number || latest.number == e.number && (latest.nonce != e.nonce || !latest.open)
		if able && !superseded {
			return
		}
		c.closeEpoch(true)
	}
	// An epoch in our name that we didn't open belongs to our previous incarnation.
	vacant := !latest.open || latest.shim == s.Name && c.opened == 0
	// Until our last attempt shows in the log, another would lose to it.
	if !able || !vacant || latest.number < c.opened || !c.quorumOf(c.heeds) {
		return
	}
	c.opened, c.announce = latest.number+1, true
	secret := s.random.Uint64()
	c.epoch = &epoch{number: c.opened, nonce: wire.NonceOf(secret), secret: secret, connection: s.outside.current, next: 1, sentAt: s.now}
	c.outbox.add(&wire.Command{Kind: &wire.Command_OpenEpoch{OpenEpoch: &wire.OpenEpoch{
		System: s.System, Number: c.epoch.number, Nonce: c.epoch.nonce, Secret: secret, Shim: s.Name,
		Ordered: s.Ordered, Settle: s.Settle, Window: c.window(), SureWindow: SureWindow(s.Sockets, len(s.cells)), Restarted: c.opened == c.afterRestart,
		Abilities: s.Abilities,
	}}})
}

// closeEpoch forgets the epoch, and with it the means to forward its calls. That
// makes it true that those not forwarded yet never will be.
func (c *cell) closeEpoch(repliesExpected bool) {
	if c.epoch == nil {
		return
	}
	c.outbox.add(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: &wire.CloseEpoch{
		System: c.shim.System, Number: c.epoch.number, Nonce: c.epoch.nonce, Secret: c.epoch.secret,
		Forwarded: new(c.epoch.next - 1), Draining: repliesExpected, Restarted: c.afterRestart > c.epoch.number,
	}}})
	c.epoch = nil
}
