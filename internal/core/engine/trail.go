package engine

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
)

// The trail says who did what. Who placed a task is in its record, so that costs no
// event. The engine files an event for each change that a person makes, and the front
// doors send it events for what they read and refuse. Events are kept as long as records.

func eventKey(number uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte("T#"), number))
}

// An event whose subject is not known is marked with its task's id, which no subject
// can be mistaken for. One about a run of slots may concern any subject.
func markOfID(tenant, id string) mark { return markOf(tenant, "/"+id) }

func markOfSlots() mark { return markOf("/", "/") }

func markOfEvent(event *wire.Event) mark {
	switch {
	case event.Slots != nil:
		return markOfSlots()
	case event.Subject == "" && event.Id != "":
		return markOfID(event.Tenant, event.Id)
	}
	return markOf(event.Tenant, event.Subject)
}

func (e *Engine) takeEvents(batch *wire.Events) {
	key, id := "T="+batch.GetReplica(), binary.BigEndian.AppendUint64(nil, batch.GetId())
	if bytes.Equal(e.table.get(key), id) {
		return // It is a resend.
	}
	e.table.set(key, id)
	for _, event := range batch.GetEvents() {
		e.fileEvent(event)
	}
}

func (e *Engine) fileEvent(event *wire.Event) {
	trail := e.state.Trail
	// An event from the future would keep all those behind it from expiring.
	event.AtMs = min(cmp.Or(event.AtMs, e.state.NowMs), e.state.NowMs)
	trail.LastEvent++
	e.table.set(eventKey(trail.LastEvent), wire.Marshal(event))
	trail.EventMarks = addMark(e.table, trail.EventMarks, trail.LastEvent, markOfEvent(event))
	e.expireEvents(1)
}

// fileChange records that a person changed something about the task with that request.
func (e *Engine) fileChange(what, by, tenant, id string, request []byte) {
	e.fileEvent(e.changeOf(what, by, tenant, id, request))
}

func (e *Engine) changeOf(what, by, tenant, id string, request []byte) *wire.Event {
	event := &wire.Event{Action: wire.Event_CHANGED, What: what, By: by, Tenant: tenant, Id: id}
	if program, err := e.rules.Start(request); err == nil {
		event.Subject = program.Plan().Subject
	}
	return event
}

// expireEvents forgets up to limit events that are past their retention.
func (e *Engine) expireEvents(limit int) {
	for trail := e.state.Trail; limit > 0 && trail.ExpiredEvent < trail.LastEvent; limit-- {
		key := eventKey(trail.ExpiredEvent + 1)
		if e.oldestEvent == nil {
			e.oldestEvent = decodeEvent(e.table, e.table.get(key))
		}
		if e.oldestEvent.AtMs > e.expiredMS() {
			return
		}
		e.table.set(key, nil)
		trail.ExpiredEvent++
		expireMarks(e.table, trail.ExpiredEvent)
		e.oldestEvent = nil
	}
}

func decodeEvent(t *table, encoded []byte) *wire.Event {
	event := &wire.Event{}
	if err := event.UnmarshalVT(encoded); err != nil {
		t.fail(fmt.Errorf("decoding an event: %w", err))
	}
	return event
}

// A hash can match by chance, so each of the following may also give a few items that
// are about something else.

// RunningAbout returns the subject's tasks in flight, each an encoded wire.Task.
func (e *Engine) RunningAbout(tenant, subject string) (records [][]byte) {
	wanted := markOf(tenant, subject)
	for task := range e.tasks.all() {
		if task.mark == wanted && task.Tenant == tenant && task.plan.Subject == subject {
			records = append(records, wire.Marshal(&task.Task))
		}
	}
	return records
}

// RecordsAbout yields the subject's records, each an encoded wire.Task, with their slots.
func (v *View) RecordsAbout(tenant, subject string) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, item := range v.records.Ranked(archive.Query{Group: tenant, Subject: subject, Limit: math.MaxInt}) {
			if !yield(item.Slot, item.Value) {
				return
			}
		}
	}
}

// EventsAbout yields, with their numbers, the events after that one which concern the
// subject, or the tasks with those ids, or a run of slots. With no subject it yields all
// of the tenant's, and with no tenant all of the cell's.
func (v *View) EventsAbout(tenant, subject string, ids []string, after uint64) iter.Seq2[uint64, *wire.Event] {
	own, slots, ofIDs := markOf(tenant, subject), markOfSlots(), map[mark]bool{}
	for _, id := range ids {
		ofIDs[markOfID(tenant, id)] = true
	}
	wanted := func(m mark) bool {
		return tenant == "" || m == slots || m.sameTenant(own) && (subject == "" || m == own || ofIDs[m])
	}
	return func(yield func(uint64, *wire.Event) bool) {
		for number := range searchMarks(v, v.trail.EventMarks, max(after, v.trail.ExpiredEvent), v.trail.LastEvent, wanted) {
			if !yield(number, decodeEvent(&v.table, v.get(eventKey(number)))) {
				return
			}
		}
	}
}
