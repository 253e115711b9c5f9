// Package events keeps what each tenant's readers are told: one event for each task, and one for each incident.
//
// Events lie among the histories' entries, in a group for each tenant. So to add one reads nothing, and they
// are saved, backed up and expired as entries are. A move's pages have none. A task remembers its own Origin,
// and the cell that takes it in tells of it again. The reasons are in journal/events.md.
package events

import (
	"bytes"
	"math"
	"strings"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// An Origin is where and when an event was first told. A stay is a tenant's time in one cell, and is numbered by the
// move that began it. A restored cell fills the same slots again, so they can be compared only within one History.
type Origin struct {
	History, Stay, Slot uint64
	AtMS                int64
}

// NoHistory is that of an event told behind a fence, where the cell fills a lost history's slots again.
// No cursor has it, so none passes over such an event.
const NoHistory = math.MaxUint64

// OriginOf has no Slot unless the task has had its event.
func OriginOf(task *wire.Task) Origin {
	return Origin{task.EventHistory, task.EventStay, task.EventSlot, task.EventMs}
}

// A Task is what an event shows of one.
type Task struct {
	Tenant, ID     string
	Request        []byte
	Committed      bool
	Result, Reason string
	AdmittedMS     int64
}

// A Log is a cell's events.
type Log struct {
	state *wire.EngineState
	shelf *shelf.Shelf
	homes *homes.Homes
	// value is memory, so that an event allocates none.
	value []byte
}

// New keeps nothing of its own to save.
func New(state *wire.EngineState, s *shelf.Shelf, h *homes.Homes) Log {
	return Log{state: state, shelf: s, homes: h}
}

// Tell adds the event of a task that has committed or ended.
func (l *Log) Tell(task *Task) Origin {
	now := l.Standing(task.Tenant, 0)
	origin := Origin{History: now.History, Stay: now.Stay, AtMS: now.NowMS}
	if l.state.Fence != nil {
		origin.History = NoHistory
	}
	if l.state.Replay != nil { // It happened in the lost time, and this is the nearest date that is known.
		origin.AtMS = task.AdmittedMS
	}
	origin.Slot = l.add(task.Tenant, task.appendTo(l.value[:0], origin), origin.AtMS)
	return origin
}

// Repeat goes with the storing of any task that is not in flight, and is told what had its id before. It
// adds the task's event unless the cell had that already. So whatever brings a task brings its event.
func (l *Log) Repeat(saved *wire.Task, before ondisk.Stored) {
	held := &wire.Task{}
	_ = held.UnmarshalVTUnsafe(before.Encoded) // Damage is left for whoever reads it.
	// An Origin alone would not do: two restores of one backup fill the same slots, and can end a task otherwise.
	if l.value = appendEventOf(l.value[:0], saved); saved.EventSlot != 0 && !bytes.Equal(l.value, appendEventOf(nil, held)) {
		l.add(saved.Tenant, l.value, saved.EventMs)
	}
}

func appendEventOf(m wire.Message, saved *wire.Task) wire.Message {
	task := Task{ID: saved.Id, Request: saved.Request, Committed: saved.Committed, Result: saved.Result, Reason: saved.Reason}
	return task.appendTo(m, OriginOf(saved))
}

// TellIncident adds the event of one that is new to this cell.
func (l *Log) TellIncident(incident *wire.Incident) {
	l.add(incidents.TenantOf(incident), wire.Marshal(&wire.TenantEvent{AtMs: incident.AtMs, Incident: incident}), incident.AtMs)
}

// appendTo encodes a wire.TenantEvent.
func (t *Task) appendTo(m wire.Message, origin Origin) wire.Message {
	m = m.Text(1, t.ID).Bytes(2, t.Request)
	if !t.Committed && (t.Result == planning.Rejected || t.Result == planning.Failed || t.Result == planning.Unexplained) {
		m = m.Text(3, t.Result).Text(4, t.Reason)
	}
	return m.Int(5, origin.AtMS).Uint(6, origin.Stay).Uint(7, origin.Slot).Fixed64(9, origin.History)
}

// add keeps an event for a retention from its own date at least, which cursors go by. That is later than now if the time was set back.
func (l *Log) add(tenant string, value []byte, atMS int64) (slot uint64) {
	l.value = value
	return l.shelf.Lodge(tenant, value, max(l.state.NowMs, atMS), ondisk.EraMS(l.state.Settings))
}

// Standing is what a cursor is held against.
type Standing struct {
	Tenant string
	// History changes whenever a cell is restored while it has the tenant, and with no move.
	History, Stay uint64
	// GoneMS is the latest that one of its tasks can have ended, or had its event, and be gone.
	NowMS, GoneMS int64
}

// Standing is told the cell's own GoneMS.
func (l *Log) Standing(tenant string, goneMS int64) Standing {
	known := l.homes.Tenancy(tenant)
	return Standing{tenant, known.GetHistory() ^ l.state.Incarnation, known.GetHome().GetArrived(), l.state.NowMs, max(goneMS, known.GetGoneMs(), l.state.Eras.ExpiredMs)}
}

// Inherit takes a tenant's standing from a page of its move.
func (l *Log) Inherit(tenant *wire.Tenancy, page *wire.Page) {
	tenant.History, tenant.GoneMs = page.History^l.state.Incarnation, max(tenant.GoneMs, page.GoneMs)
}

// TenantOf returns whose event an item of the log is, if it is one. A history's key has a slash, and no tenant's name does.
func TenantOf(item *archive.Item) (tenant string, isEvent bool) {
	return item.Group, !strings.Contains(item.Group, "/")
}
