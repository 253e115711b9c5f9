// Package events keeps what each tenant's readers are told: one event for each task, and one or two for each incident.
//
// Events lie among the histories' entries, in a group for each tenant. So to add one reads nothing, and they
// are saved, backed up and expired as entries are.
//
// An event is known everywhere by the log and the slot in which it was first told. A move appends, in the source's order,
// those that the destination has not had. So every cell has each log's events in the order of their slots, with
// none missing but the oldest, and one slot for each log says what a reader has had, or what is gone.
// No date decides either. The reasons are in journal/events.md.
package events

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/present"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// A Task is what an event shows of one.
type Task struct {
	Tenant, ID     string
	Request        []byte
	Committed      bool
	Result, Reason string
	AdmittedMS     int64
	// Cell and Number are the origin of a call's id, as use.go says. A fact needs neither.
	Cell   string
	Number uint64
	IsFact bool
	// Notes may end in a comma. Only a fact's are kept, since only they say what it has done.
	Notes []byte
}

// A Log is a cell's events.
type Log struct {
	cell string
	now  present.Cell
	// It only reads these.
	foundingNonce *uint64
	eras          *wire.Eras
	shelf         *shelf.Shelf
	homes         *homes.Homes
	// dateOf returns a request's own date, in nanoseconds.
	dateOf    func(request []byte) int64
	incidents Incidents
	// plainThroughMS is all that it has of its own to save.
	plainThroughMS *int64
	// value is memory, so that an event allocates none.
	value []byte
}

// New follows that state.
func New(cell string, state *wire.EngineState, s *shelf.Shelf, h *homes.Homes, dateOf func(request []byte) int64, of Incidents) Log {
	return Log{
		cell: cell, now: present.Of(state), foundingNonce: &state.FoundingNonce, eras: state.Eras, shelf: s, homes: h,
		dateOf: dateOf, incidents: of, plainThroughMS: &state.PlainEventsThroughMs,
	}
}

// own stands for the log's name in what the cell stores. So a new name is that of all its events, and it
// need not know which slots a lost history has shared with it.
const own = 0

// name is one under which no slot has ever held another event. A restored cell fills the same slots again, so it
// takes a new one as its fence is lifted. Until then it has only its leader's nonce to tell it from another restore.
func (l *Log) name() uint64 {
	name := xxhash.Sum64String(l.cell) ^ *l.foundingNonce ^ l.now.Incarnation()
	if l.now.IsFenced() {
		name += l.now.Lineage().Stretch + 1
	}
	return max(name, own+1)
}

// Tell adds the event of a task that has committed or ended. It returns its date, which is never zero.
func (l *Log) Tell(task *Task) (atMS int64) {
	atMS = l.now.MS()
	if l.now.Replay() != nil || waiting.Includes(l.now.Waiting(), task.Tenant) { // It happened in the lost time, and this is the nearest date that is known.
		atMS = task.AdmittedMS
	}
	m := wire.Message(l.value[:0]).Text(1, task.ID).Bytes(2, task.Request)
	if !task.Committed && (task.Result == planning.Rejected || task.Result == planning.Failed || task.Result == planning.Unexplained) {
		m = m.Text(3, task.Result).Text(4, task.Reason)
	}
	if l.value = m.Int(5, atMS).Fixed64(11, l.useOf(task)); task.IsFact {
		l.value = wire.Message(l.value).Bytes(12, bytes.TrimSuffix(task.Notes, []byte(",")))
	}
	l.tell(task.Tenant, l.value, atMS)
	return max(atMS, 1)
}

func (l *Log) tell(tenant string, value []byte, atMS int64) {
	slot := l.lodge(tenant, value, atMS)
	known := l.homes.Tenancy(tenant)
	if known == nil {
		return
	}
	feed := feedOf(known)
	if run := lastRun(feed, own); run != nil && run.Stay == known.Home.Arrived {
		run.Through = slot
	} else {
		feed.Runs = append(feed.Runs, &wire.EventRun{Through: slot, First: slot, Stay: known.Home.Arrived})
	}
}

// lodge keeps an event for a retention from its own date at least. That is later than now if the time was set back.
func (l *Log) lodge(tenant string, value []byte, atMS int64) (slot uint64) {
	return l.shelf.Lodge(tenant, value, max(l.now.MS(), atMS), ondisk.EraMS(l.now.Settings()))
}

// BeginRuns is for a tenant that gets its Tenancy in the cell where it began. Its run ends at a slot
// that a page names, as an event's or as gone, since a reader in another cell can learn of no other.
func (l *Log) BeginRuns(tenant *wire.Tenancy, entries *archive.Reader) {
	feed, last := feedOf(tenant), max(entries.LastInGroup(tenant.Home.Tenant), l.eras.ExpiredLodger)
	feed.Runs = append(feed.Runs, &wire.EventRun{Through: last})
}

func feedOf(tenant *wire.Tenancy) *wire.Feed {
	if tenant.Feed == nil {
		tenant.Feed = &wire.Feed{}
	}
	return tenant.Feed
}

func lastRun(feed *wire.Feed, log uint64) *wire.EventRun {
	for _, run := range slices.Backward(feed.Runs) {
		if run.Log == log {
			return run
		}
	}
	return nil
}

// Standing is what a cursor is held against.
type Standing struct {
	Tenant string
	// Log is the name of the cell's own.
	Log uint64
	// gone has every log that the tenant's events are known to have been told in, and how far they may be gone.
	gone slots
}

// Standing shares nothing with the engine.
func (l *Log) Standing(tenant string) Standing {
	s, expired := Standing{Tenant: tenant, Log: l.name()}, l.eras.ExpiredLodger
	known := l.homes.Tenancy(tenant)
	if s.gone = (slots{s.Log: 0}); known == nil {
		s.gone.raise(s.Log, expired)
	}
	for _, run := range known.GetFeed().GetRuns() {
		switch {
		case run.Log == own && run.First <= expired:
			s.gone.raise(s.Log, min(run.Through, expired))
		case run.Log == own:
		case run.First <= expired: // A run of copies lies in one era, which expires whole.
			s.gone.raise(run.Log, run.Through)
		default:
			s.gone.raise(run.Log, 0)
		}
	}
	return s
}

// TenantOf returns whose event an item of the log is, if it is one. A history's key has a slash, and no tenant's name does.
func TenantOf(item *archive.Item) (tenant string, isEvent bool) {
	return item.Group, !strings.Contains(item.Group, "/")
}
