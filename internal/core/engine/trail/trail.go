// Package trail keeps the events that say who did what, for as long as records are kept.
//
// Who placed a task is in its record, so that costs no event. The engine files an event for each change
// that a person makes, and the front doors send it events for what they read and refuse.
package trail

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"

	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/wire"
)

// A Trail alone changes its state, and its keys of the table.
type Trail struct {
	table *table.Table
	state *wire.TrailState
	// oldest is the next event to expire, once it has been read.
	oldest *wire.Event
}

// Open returns the trail that has that saved state.
func Open(t *table.Table, state *wire.TrailState) Trail { return Trail{table: t, state: state} }

// Time is the cell's, with the latest moment that is past retention.
type Time struct{ NowMS, ExpiredMS int64 }

func eventKey(number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("T#"), number))
}

// Take files a door's batch, unless it is a resend.
func (t *Trail) Take(batch *wire.Events, at Time) {
	key, id := "T="+batch.GetReplica(), binary.BigEndian.AppendUint64(nil, batch.GetId())
	if bytes.Equal(t.table.Get(key), id) {
		return
	}
	t.table.Set(key, id)
	for _, event := range batch.GetEvents() {
		t.File(event, at)
	}
}

// File adds an event, and makes room for it if one has expired.
func (t *Trail) File(event *wire.Event, at Time) {
	// An event from the future would keep all those behind it from expiring.
	event.AtMs = min(cmp.Or(event.AtMs, at.NowMS), at.NowMS)
	t.state.LastEvent++
	t.table.Set(eventKey(t.state.LastEvent), wire.Marshal(event))
	t.state.EventMarks = addMark(t.table, t.state.EventMarks, t.state.LastEvent, markOfEvent(event))
	t.Expire(1, at)
}

// FileOthers records that a task has added to the history of another subject than its own, whose trail would not show the task.
func (t *Trail) FileOthers(tenant, subject, id, history, by, door string, at Time) {
	t.File(&wire.Event{Action: wire.Event_CHANGED, What: history, By: by, Door: door, Tenant: tenant, Subject: subject, Id: id}, at)
}

// Expire forgets up to limit events that are past their retention.
func (t *Trail) Expire(limit int, at Time) {
	for ; limit > 0 && t.state.ExpiredEvent < t.state.LastEvent; limit-- {
		key := eventKey(t.state.ExpiredEvent + 1)
		if t.oldest == nil {
			t.oldest = readEvent(t.table, key)
		}
		if t.oldest.AtMs > at.ExpiredMS {
			return
		}
		t.table.Set(key, nil)
		t.state.ExpiredEvent++
		expireMarks(t.table, t.state.ExpiredEvent)
		t.oldest = nil
	}
}

func readEvent(t *table.Table, key string) *wire.Event {
	event := &wire.Event{}
	if err := event.UnmarshalVT(t.Get(key)); err != nil {
		t.Fail(fmt.Errorf("decoding an event: %w", err))
	}
	return event
}

// A Reader has the trail as it was at one moment.
type Reader struct {
	table         *table.Frozen
	last, expired uint64
	openMarks     []byte
}

// Freeze needs the table as it is at this same moment.
func (t *Trail) Freeze(frozen *table.Frozen) Reader {
	return Reader{frozen, t.state.LastEvent, t.state.ExpiredEvent, t.state.EventMarks}
}

// About yields, with their numbers, the events after that one which concern the
// subject, or the tasks with those ids, or a run of slots. With no subject it yields all
// of the tenant's, and with no tenant all of the cell's. A hash can match by chance, so it may yield a few more.
func (r Reader) About(tenant, subject string, ids []string, after uint64) iter.Seq2[uint64, *wire.Event] {
	own, slots, ofIDs := markOf(tenant, subject), markOfSlots(), map[mark]bool{}
	for _, id := range ids {
		ofIDs[markOfID(tenant, id)] = true
	}
	wanted := func(m mark) bool {
		return tenant == "" || m == slots || m.sameTenant(own) && (subject == "" || m == own || ofIDs[m])
	}
	return func(yield func(uint64, *wire.Event) bool) {
		for number := range searchMarks(r.table, r.openMarks, max(after, r.expired), r.last, wanted) {
			if !yield(number, readEvent(r.table.Indexed(), eventKey(number))) {
				return
			}
		}
	}
}
