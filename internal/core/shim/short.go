package shim

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// A reply's short form names its call by its place in an epoch, which the cell forgets when the attempt
// ends. The reply may be proof even then, and only the call's id says of what. No shim can know
// whether the attempt will still be out when its report is committed. So it keeps every reply
// whole, and the cell sends back the name of any that it could not place.
//
// That alone makes the short form safe. The other rules here only keep it to replies that are
// nearly sure to be placed, so that the rest cost no second trip through the log.

// news is one thing for a cell to learn.
type news struct {
	command *wire.Command
	// name is zero unless the command is a reply that may go in the short form.
	name batch.CallName
}

// shortName is zero unless the call was answered in time, at first asking, in the epoch that is still held.
func (s *Shim) shortName(call sentCall) batch.CallName {
	e, t := call.cell.epoch, call.ticket
	held := e != nil && t.vote != nil && t.secret == e.secret
	plain := call.questions == 0 && !call.repliedBadly && s.now-call.sentAt <= s.Call
	if !held || !plain {
		return batch.CallName{}
	}
	return batch.NameCall(0, e.nonce, t.number, t.vote.Call)
}

func (o *outbox) addReply(reply *wire.Reply, name batch.CallName) {
	o.unsent = append(o.unsent, news{&wire.Command{Kind: &wire.Command_Reply{Reply: reply}}, name})
}

// pack makes the Report from the news.
func (r *sentReport) pack(id uint64, mayBeShort bool) {
	var b wire.Batch
	r.short = false
	for _, n := range r.news {
		if mayBeShort && n.name != (batch.CallName{}) {
			b.AddReply(batch.Reply{Call: n.name, Body: n.command.GetReply().Body})
			r.short = true
		} else {
			b.Add(n.command)
		}
	}
	r.Report = &wire.Report{Id: id, Sections: b.Take()}
}

// spellOut comes before the reports are sent again. They are late by now, or committed already.
func (o *outbox) spellOut() {
	for i := range o.sent {
		if sent := &o.sent[i]; sent.short {
			sent.pack(sent.Id, false)
		}
	}
}

// repeatWhole queues the unplaced replies of those reports again, ahead of all that was heard since.
func (o *outbox) repeatWhole(reports []uint64, unplaced []*wire.Unplaced) {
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
	var again []news
	for _, sent := range o.sent {
		if !slices.Contains(reports, sent.Id) {
			continue
		}
		for _, n := range sent.news {
			if n.name != (batch.CallName{}) && places[place{n.name.Stream, n.name.Number}] {
				again = append(again, news{command: n.command})
			}
		}
	}
	o.unsent = append(again, o.unsent...)
}
