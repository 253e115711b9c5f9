package replica

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/latency"
	"larchfield.example/unidose/internal/core/wire"
)

// A shimLink is what a replica knows of one shim, and has told it.
type shimLink struct {
	name, system string
	heardAt      time.Duration
	hearsUs      bool
	// incarnation sent the message that came at heardAt, and clockMS is what its clock said then.
	incarnation uint64
	clockMS     int64
	// able says that it could hold an epoch. gaps has its silences, and trips the round trips to it.
	able  bool
	gaps  latency.Peak
	trips latency.Window
	// nonce names the epoch that the shim holds, and voted is the last number of
	// that epoch which it has been sent.
	nonce, voted uint64
	committed    []uint64
	unplaced     []*wire.Unplaced
	// told is what it last heard from us, apart from votes.
	told      shimNews
	toldEpoch epochNews
	teller    wire.Teller
	listener  wire.Listener
	// toldIndex is how far we had applied then.
	toldIndex uint64
	// relayAt is when it may next be asked to relay replies.
	relayAt time.Duration
	// repeatDue says that it has had a heartbeat since its streams were last looked at.
	repeatDue bool
	// atWork says that it held its system's latest epoch at the last look.
	atWork bool
}

func (l *shimLink) holds(epoch *wire.Epoch) bool {
	return l.nonce == epoch.Nonce && l.name == epoch.Shim
}

// takeHold knows of one instance to a system.
func (l *shimLink) takeHold(hold *wire.Hold) {
	if hold.Instance != 0 {
		return
	}
	if l.nonce != hold.Nonce {
		l.nonce, l.voted = hold.Nonce, 0
	}
	if hold.RevoteFrom != 0 {
		l.voted = min(l.voted, hold.RevoteFrom-1)
	}
}

type shimNews struct {
	leading  bool
	rollCall uint64
}

type epochNews struct {
	number uint64
	open   bool
}

// FromShim takes a message from the shim with that name in its certificate, which
// the configuration puts in front of that system. The message is the replica's to keep.
func (r *Replica) FromShim(name, system string, message *wire.FromShim) {
	link := r.shim(name)
	if link == nil {
		link = &shimLink{name: name, system: system}
		r.shims = append(r.shims, link)
	}
	link.noteGap(r.now)
	link.able = message.Able
	link.heardAt, link.hearsUs, link.clockMS = r.now, message.HearsYou, message.ClockMs
	if trip, ok := latency.RoundTrip(message.EchoUs, r.now); ok {
		link.trips.Add(trip)
	}
	if link.incarnation != message.Incarnation {
		link.incarnation, link.nonce, link.voted = message.Incarnation, 0, 0
		link.teller = wire.NewTeller(message.Incarnation + uint64(r.clockUS))
	}
	if message.WantsAll {
		link.teller.Asked()
	}
	if link.listener.Hear(message.News, message.All, len(message.Holds) > 0); message.All && len(message.Holds) == 0 {
		link.takeHold(&wire.Hold{})
	}
	for _, hold := range message.Holds {
		link.takeHold(hold)
	}
	for _, report := range message.Reports {
		r.takeReport(link, report)
	}
}

// shim returns nil unless the shim has been heard on its present connection.
func (r *Replica) shim(name string) *shimLink {
	if i := slices.IndexFunc(r.shims, func(link *shimLink) bool { return link.name == name }); i >= 0 {
		return r.shims[i]
	}
	return nil
}

// ShimLost says that the connection to a shim broke. On the next one, it gets
// all the votes that it may still need.
func (r *Replica) ShimLost(name string) {
	r.shims = slices.DeleteFunc(r.shims, func(link *shimLink) bool { return link.name == name })
}

// vote sends each shim the calls that have been bound to its epoch. They are taken from the engine
// only here, between two jobs, so none can have waited while the replica lost its trust or its state.
func (r *Replica) vote(heartbeat bool) {
	if !r.trust.trusted {
		return
	}
	var stampUS int64
	if heartbeat {
		stampUS = latency.Stamp(r.now)
	}
	for _, link := range r.shims {
		// A shim sends a new leader all its reports afresh, and one that is not serving yet would drop them.
		news := shimNews{r.leading() && r.serving(), link.told.rollCall}
		var streams []*wire.Stream
		var relays []*wire.Relay
		if link.repeatDue = link.repeatDue || heartbeat; !r.engineIsOut() {
			streams, relays, news.rollCall = r.streamsFor(link, link.repeatDue), r.relays(link), r.engine.Summons(link.name)
			link.repeatDue = false
		}
		if !heartbeat && len(streams)+len(relays)+len(link.unplaced) == 0 && news == link.told {
			continue
		}
		lineage, all, serial := &r.view.ancestry, false, link.teller.Latest()
		if !r.engineIsOut() {
			all, serial = link.teller.OwesAll(), link.teller.Tell(len(streams) > 0)
		}
		r.effects.Shims = append(r.effects.Shims, ToShim{link.name, &wire.ToShim{
			Leading: news.leading, Term: r.status.GetTerm(),
			All: all, News: serial, WantsAll: heartbeat && link.listener.Lacks(),
			Streams: streams, ForIncarnation: link.incarnation, TimeLeadMs: r.timeLeadMS(link),
			Committed: link.committed, Unplaced: link.unplaced, Relays: relays,
			Stretch: lineage.Stretch, Index: lineage.Index, Parent: lineage.Parent, ParentEnd: lineage.ParentEnd,
			Position: r.view.position, AtMs: r.view.nowMS, Hashes: lineage.HashesSince(link.toldIndex),
			Fresh: r.fresh(), Fenced: r.view.fence != nil, RollCall: news.rollCall, StampUs: stampUS,
			PatienceMs:   uint32(r.stallAllowance().Milliseconds()),
			TakesReports: r.now-link.heardAt <= r.timeout() && r.serving(),
		}})
		link.committed, link.unplaced, link.told, link.toldIndex = nil, nil, news, lineage.Index
	}
}

// streamsFor returns the streams that have work for the shim, and counts their votes as sent. Since messages
// may be lost, a heartbeat repeats each, unless the shim holds it and has forwarded all of it.
func (r *Replica) streamsFor(link *shimLink, heartbeat bool) []*wire.Stream {
	epoch := r.engine.Epoch(link.system)
	held := epoch.Open && link.holds(epoch)
	var votes []byte
	var last uint64
	if held && !r.engine.InRollCall() {
		link.voted = max(link.voted, epoch.Forwarded)
		instance, _ := r.engine.Instance(link.system, 0)
		votes, last = instance.VotesAfter(link.voted)
	}
	news, idle := epochNews{epoch.Number, epoch.Open}, held && len(epoch.Votes) == 0
	if len(votes) == 0 && news == link.toldEpoch && (idle || !heartbeat) && !link.teller.OwesAll() {
		return nil
	}
	stream := &wire.Stream{Epoch: epoch.Number, Nonce: epoch.Nonce, Shim: epoch.Shim, Open: epoch.Open, First: link.voted + 1, Votes: votes}
	link.voted, link.toldEpoch = max(link.voted, last), news
	return []*wire.Stream{stream}
}

// timeLeadMS is how far the cell's time is ahead of the shim's clock. It is too long by the time that
// the shim's last message took to come, so a call may be held back that much early, but is not sent late.
func (r *Replica) timeLeadMS(link *shimLink) int64 {
	return r.view.dial.At(r.uptimeMS(r.now)) - link.clockMS - (r.now - link.heardAt).Milliseconds()
}

// watchEpochs is the part of a heartbeat's work that needs the engine, and so may come after it.
func (r *Replica) watchEpochs() {
	if !r.epochsDue || r.engineIsOut() {
		return
	}
	r.epochsDue, r.silentNonces = false, r.silentEpochs()
	for _, link := range r.shims {
		link.atWork = link.holds(r.engine.Epoch(link.system))
	}
	if r.leading() {
		r.closeSilentEpochs()
	}
}

// silentEpochs lists the open epochs whose shims this replica does not hear.
//
// A shim that hears no majority lets go of its epoch, and reports which calls it has
// forwarded. If that was for the cell's own stall, the report gets time to arrive. To close
// the epoch first would put calls in doubt, and a healthy system on probation.
func (r *Replica) silentEpochs() (nonces []uint64) {
	if r.now <= r.Silence || r.now < r.drowsyUntil {
		return nil // It has not had time to hear them.
	}
	justStalled := r.now <= max(r.drowsyUntil, r.applier.staleAt)+r.Silence
	for system := range r.engine.Systems() {
		epoch := r.engine.Epoch(system)
		heard := slices.ContainsFunc(r.shims, func(link *shimLink) bool {
			return (link.holds(epoch) || justStalled && link.name == epoch.Shim) && r.now-link.heardAt <= r.shimPatience(link, epoch)
		})
		if epoch.Open && !heard {
			nonces = append(nonces, epoch.Nonce)
		}
	}
	return nonces
}

// closeSilentEpochs stops binding calls to a shim that can't get three votes.
// Each would only end up in doubt.
func (r *Replica) closeSilentEpochs() {
	silent := slices.Clone(r.silentNonces)
	for _, peer := range r.heard() {
		silent = append(silent, peer.heartbeat.SilentEpochs...)
	}
	for system := range r.engine.Systems() {
		epoch, deaf := r.engine.Epoch(system), 0
		for _, nonce := range silent {
			if nonce == epoch.Nonce {
				deaf++
			}
		}
		if epoch.Open && deaf > Size-quorum {
			closing := &wire.CloseEpoch{System: system, Number: epoch.Number, Nonce: epoch.Nonce}
			r.enqueue(r.newProposal(wire.SectionsOf(&wire.Command{Kind: &wire.Command_CloseEpoch{CloseEpoch: closing}})))
		}
	}
}
