package shim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/pace"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// A backlog must not become one huge entry, nor, when all that is uncommitted
	// is sent again, a message too large to arrive.
	maxReportBytes = 256 << 10
	maxSentBytes   = 4 << 20
	// reportsInFlight is how many reports a shim aims to have uncommitted at a time. More
	// would shorten a reply's wait for the next report, and cost the leader more.
	reportsInFlight = 6
	// overdueHeartbeats is more than one because a replica with no votes to send says
	// what is committed only with its heartbeat.
	overdueHeartbeats = 2
	// resendHeartbeats is how long reports may get nowhere before another replica is tried.
	resendHeartbeats = 5
)

// An outbox keeps what a cell must learn until the cell has committed it. It needs
// no limit of its own: the engine binds no more calls while replies are owed.
type outbox struct {
	unsent    []news
	sent      []sentReport
	sentBytes int
	// to is the replica that gets the reports. Any can take them, but the leader
	// saves a hop.
	to uint64
	// leader and term are whom we last knew to lead.
	leader, term uint64
	// waitingSince is when the reports were last sent afresh or one was committed.
	waitingSince time.Duration
	progressed   bool
	pacer        pace.Pacer
}

type sentReport struct {
	*wire.Report
	news []news
	// short says that some of its replies are in the short form.
	short     bool
	madeAt    time.Duration
	bytes     int
	journaled bool
}

func (o *outbox) add(command *wire.Command) { o.unsent = append(o.unsent, news{command: command}) }

func (o *outbox) empty() bool { return len(o.unsent) == 0 && len(o.sent) == 0 }

// isAmong reports whether the testimony went in one of those reports.
func (o *outbox) isAmong(testimony *wire.Testimony, reports []uint64) bool {
	is := func(n news) bool { return n.command.GetTestimony() == testimony }
	return slices.ContainsFunc(o.sent, func(sent sentReport) bool {
		return slices.Contains(reports, sent.Id) && slices.ContainsFunc(sent.news, is)
	})
}

// forget drops the reports that are committed, but for the replies that the cell could not place.
func (o *outbox) forget(committed []uint64, unplaced []*wire.Unplaced, now time.Duration) {
	o.repeatWhole(committed, unplaced)
	for _, id := range committed {
		if i := slices.IndexFunc(o.sent, func(sent sentReport) bool { return sent.Id == id }); i >= 0 {
			o.pacer.Committed(now - o.sent[i].madeAt)
			o.sentBytes -= o.sent[i].bytes
			o.sent = slices.Delete(o.sent, i, i+1)
			o.progressed = o.progressed || i == 0
		}
	}
}

// report sends what is new, and everything again if it seems to be lost.
func (c *cell) report(heartbeat bool) {
	s, o := c.shim, &c.outbox
	from := len(o.sent)
	if from == 0 || o.progressed {
		o.waitingSince, o.progressed = s.now, false
	}
	if c.redirect() {
		from, o.waitingSince = 0, s.now
		o.spellOut()
	}
	c.seal(heartbeat)

	for id := uint64(1); id <= cellSize; id++ {
		if !heartbeat && !c.announce && (id != o.to || from == len(o.sent)) {
			continue
		}
		message := &wire.FromShim{Incarnation: s.incarnation, Holds: c.holdsFor(id, heartbeat), HearsYou: c.hears(id), Able: c.able(), ClockMs: s.now.Milliseconds()}
		if heartbeat {
			message.EchoUs = c.replicas[id].echo.Take(s.now)
		}
		if id == o.to {
			for _, sent := range o.sent[from:] {
				message.Reports = append(message.Reports, sent.Report)
			}
		}
		s.effects.Replicas = append(s.effects.Replicas, ToReplica{c.index, id, message})
	}
	c.announce = false
}

// redirect reports whether it has chosen a replica to send everything to afresh:
// a new leader, or, if the reports are getting nowhere, the same leader or the next one along.
func (c *cell) redirect() bool {
	o := &c.outbox
	for id, replica := range c.replicas {
		id := uint64(id)
		returned := replica.term == o.term && id == o.leader && id != o.to && len(o.sent) == 0
		if replica.leading && c.hears(id) && (replica.term > o.term || returned) {
			o.to, o.leader, o.term = id, id, replica.term
			return true
		}
	}
	if c.hears(o.to) && c.shim.now-o.waitingSince <= resendHeartbeats*c.shim.heartbeatInterval() {
		return false
	}
	// A leader that is only slow knows the reports that it already has. Any other replica would put a
	// copy in the log, and the copies would keep a busy cell slow for good.
	if to := c.replicas[o.to]; c.hears(o.to) && to.leading && to.takesReports {
		return true
	}
	for step := range uint64(cellSize) {
		if id := (o.to+step)%cellSize + 1; c.hears(id) {
			o.to = id
			return true
		}
	}
	return false
}

// seal makes reports of the unsent commands.
func (c *cell) seal(heartbeat bool) {
	s, o := c.shim, &c.outbox
	if c.epoch != nil && heartbeat {
		c.reportForwarded()
	}
	if len(o.unsent) == 0 || !heartbeat && !c.announce && len(o.sent) > 0 && o.pacer.Holds(s.now, reportsInFlight) {
		return
	}
	o.pacer.Sent(s.now)
	for len(o.unsent) > 0 && o.sentBytes < maxSentBytes {
		count, bytes := 0, 0
		for ; count < len(o.unsent) && bytes < maxReportBytes; count++ {
			bytes += o.unsent[count].command.SizeVT()
		}
		sent := sentReport{news: o.unsent[:count:count], madeAt: s.now, bytes: bytes}
		sent.pack(s.random.Uint64(), true)
		o.sent, o.unsent = append(o.sent, sent), o.unsent[count:]
		o.sentBytes += bytes
	}
}

// reportForwarded lets the cell drop the votes that it keeps. Once it stops hearing this, it stops
// binding calls, so these reports can't pile up either.
//
// A cell whose probe's reply was lost sends nothing more, and can't tell that from a system that
// hangs. If the system answers other cells, only the shim can say so.
func (c *cell) reportForwarded() {
	s, e := c.shim, c.epoch
	passedOver := !s.Settle && s.outside.servedUntil > e.sentAt+s.Call
	if e.reported == e.next-1 && e.passedOver == passedOver {
		return
	}
	e.reported, e.passedOver = e.next-1, passedOver
	c.outbox.add(&wire.Command{Kind: &wire.Command_Forwarded{Forwarded: &wire.Forwarded{
		System: s.System, Nonce: e.nonce, Secret: e.secret, Through: e.reported, PassedOver: passedOver,
		Window: c.window(), SureWindow: SureWindow(s.Sockets, len(s.cells)),
	}}})
}

// journal saves the reports that are overdue, in case this process dies before
// the cell is back. While all is well it writes nothing.
func (s *Shim) journal() {
	overdue := func(sent sentReport) bool { return s.now-sent.madeAt >= overdueHeartbeats*s.heartbeatInterval() }
	anyOverdue, anyNew := false, false
	for _, c := range s.cells {
		for _, sent := range c.outbox.sent {
			anyOverdue = anyOverdue || overdue(sent) || sent.journaled
			anyNew = anyNew || overdue(sent) && !sent.journaled
		}
	}
	if !anyNew && anyOverdue == s.journaled {
		return
	}
	s.journaled, s.effects.Journal = anyOverdue, []*wire.Journal_Cell{}
	for _, c := range s.cells {
		saved := &wire.Journal_Cell{Name: s.Cells[c.index]}
		for i := range c.outbox.sent {
			sent := &c.outbox.sent[i]
			sent.journaled = anyOverdue
			for _, n := range sent.news {
				// The journal is read by the next incarnation, which could not use this one's epoch.
				if n.command.GetOpenEpoch() == nil {
					saved.Commands = append(saved.Commands, n.command)
				}
			}
		}
		if anyOverdue && len(saved.Commands) > 0 {
			s.effects.Journal = append(s.effects.Journal, saved)
		}
	}
}
