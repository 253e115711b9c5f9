package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A reply's short form names its call by its place in an epoch, which the cell forgets when the attempt
// ends. The reply may be proof even then, and only the call's id says of what. No shim can know
// whether the attempt will still be out when its report is committed. So it keeps every reply's
// id, and the cell sends back the name of any that it could not place.
//
// That alone makes the short form safe. The other rules here only keep it to replies that are
// nearly sure to be placed, so that the rest cost no second trip through the log.

// reportAnswer uses the short form if the call was answered in time, at first asking, in the epoch that is still held.
func (st *stream) reportAnswer(call *sentCall, reply *wire.Reply, address uint64) {
	in, e := st.instance, st.epoch
	held := e != nil && call.made() && call.ticket.secret == e.secret
	plain := !call.askedAbout() && !call.repliedBadly && in.shim.now-call.sentAt <= in.Call
	if !held || !plain {
		st.report(&wire.Reply{Call: reply.Call, Body: reply.Body, Address: address})
		return
	}
	number := call.ticket.number
	if number > e.covered {
		e.covered, e.uncoveredFor = number, 0
	}
	st.cell.outbox.addShort(batch.Reply{Call: batch.NameCall(in.ID, e.nonce, number, reply.Call), Body: reply.Body}, reply.Call)
}

// uncover follows a reply that the cell may never take in the short form, and so not for the news that its call was forwarded.
func (c *cell) uncover(name batch.CallName) {
	in := c.shim.roster.byID[name.Instance]
	if e := in.streams[c.index].epoch; e != nil {
		e.covered, e.uncoveredFor = e.told.through, maxUncoveredHeartbeats
		in.watch()
	}
}

// spellOut comes before the reports are sent again. They are late by now, or committed already.
func (c *cell) spellOut() {
	for _, sent := range c.outbox.sent {
		if !sent.short {
			continue
		}
		var whole wire.Batch
		for command, name := range sent.commands() {
			if whole.Add(command); name != (batch.CallName{}) {
				c.uncover(name)
			}
		}
		sent.Report, sent.short = &wire.Report{Id: sent.Id, Sections: whole.Take()}, false
	}
}

// repeatWhole queues the unplaced replies of those reports again, ahead of all that was heard since.
func (c *cell) repeatWhole(reports []uint64, unplaced []*wire.Unplaced) {
	if len(unplaced) == 0 {
		return
	}
	type place struct {
		batch.Stream
		number uint64
	}
	places := map[place]bool{}
	for _, u := range unplaced {
		places[place{batch.Stream{Instance: u.Instance, Nonce: u.Nonce}, u.Number}] = true
	}
	var again drafts
	for _, sent := range c.outbox.sent {
		if !slices.Contains(reports, sent.Id) {
			continue
		}
		for command, name := range sent.commands() {
			if name != (batch.CallName{}) && places[place{name.Stream, name.Number}] {
				again.add(command)
				c.uncover(name)
			}
		}
	}
	again.finish()
	c.outbox.finished = append(again.finished, c.outbox.finished...)
}
