package once

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
)

// History is a table of recent events of type E, by key. It suits a rule such as "no more
// than so much in a day". An entry counts for one window, which is 24 hours unless the
// configuration says otherwise, from the admission of the task that added it.
//
// Each entry has a tag, and a task waits only for the earlier ones whose tags it reads. So
// tasks with the same key but unrelated tags run side by side, which with a [State] they
// could not.
type History[E any] struct{ name string }

// Entry is one event in a [History].
type Entry[E any] struct {
	// ID and AdmittedAt are those of the task that added it.
	ID         string    `json:"id"`
	AdmittedAt time.Time `json:"admitted_at"`
	Tag        string    `json:"tag"`
	Value      E         `json:"value"`
}

// NewHistory declares a table. Its name must differ from that of every other History and State.
// Events are stored as JSON, so it panics if E has an unexported field, which would be lost.
func NewHistory[E any](name string) *History[E] {
	mustBeName(name)
	mustBeStorable[E]()
	return &History[E]{name}
}

func (h *History[E]) claimOf(key, tag string) engine.Claim {
	return engine.Claim{State: h.name, Key: key, History: true, Tag: tag}
}

// Claim declares that the task may read the key's entries, and add some with the tag.
func (h *History[E]) Claim(plan *Plan, key, tag string) { plan.claim(h.claimOf(key, tag)) }

// Recent returns the key's entries from the window before this task's admission, in the
// order of their tasks. It returns [ErrNotYet] while an earlier task may still add one.
func (h *History[E]) Recent(t *Task, key string) ([]Entry[E], error) {
	return h.recent(t, key, nil, nil, 0)
}

// RecentWith is Recent for only the entries with one of the tags.
func (h *History[E]) RecentWith(t *Task, key string, tags ...string) ([]Entry[E], error) {
	return h.RecentLike(t, key, tags, nil)
}

// RecentLike is RecentWith for tags as an outside system spells them. The aliases are
// further tags that they may stand for. Those are read too.
func (h *History[E]) RecentLike(t *Task, key string, tags, aliases []string) ([]Entry[E], error) {
	if len(tags) == 0 {
		return nil, nil
	}
	return h.recent(t, key, tags, aliases, 0)
}

// RecentLess is RecentWith for one tag, in a window that is shorter by so much.
func (h *History[E]) RecentLess(t *Task, key, tag string, less time.Duration) ([]Entry[E], error) {
	return h.recent(t, key, []string{tag}, nil, max(0, less))
}

func (h *History[E]) recent(t *Task, key string, tags, aliases []string, less time.Duration) ([]Entry[E], error) {
	index, ok := t.claimed(h.claimOf(key, ""), true)
	if !ok {
		return nil, ErrNotYet
	}
	encoded, ready := t.task.Recent(index, tags, aliases, less.Milliseconds())
	if !ready {
		return nil, ErrNotYet
	}
	if len(encoded) == 0 {
		return nil, nil
	}
	// Like an arena's bytes, each of these is given out once.
	unused := scratch[unusedEntries[E]](t)
	if len(*unused) < entriesAtOnce/4 {
		*unused = make([]Entry[E], entriesAtOnce)
	}
	entries, err := appendEntries((*unused)[:0], t.copies.bytes(encoded))
	*unused = (*unused)[min(len(entries), len(*unused)):]
	if err != nil {
		t.task.Misused("the rules can't read a stored value of " + h.name)
		return nil, ErrNotYet
	}
	return slices.Clip(entries), nil
}

type unusedEntries[E any] []Entry[E]

const entriesAtOnce = 64

func appendEntries[E any](entries []Entry[E], history []byte) (_ []Entry[E], err error) {
	for len(history) > 0 && err == nil {
		var stored engine.Entry
		if stored, history, err = engine.CutEntry(history); err == nil {
			entries = append(entries, Entry[E]{ID: stored.ID, AdmittedAt: time.UnixMilli(stored.AdmittedMS).UTC(), Tag: stored.Tag})
			err = decodeWhole(stored.Value, &entries[len(entries)-1].Value)
		}
	}
	return entries, err
}

// Add adds an entry. Other tasks see it once this one has succeeded or committed.
func (h *History[E]) Add(t *Task, key, tag string, value E) { h.add(t, key, tag, 0, value) }

// AddAt adds one that counts from that time, to the millisecond, and has it as its AdmittedAt.
func (h *History[E]) AddAt(t *Task, key, tag string, at time.Time, value E) {
	h.add(t, key, tag, max(1, at.UnixMilli()), value)
}

func (h *History[E]) add(t *Task, key, tag string, atMS int64, value E) {
	if index, ok := t.claimed(h.claimOf(key, tag), false); ok {
		t.task.Change(engine.Change{Claim: index, Value: encodeStored(t, h.name, value), AtMS: atMS})
	}
}

// Amend adds the entry that an incident's task would have added, had it known the truth.
// It counts for all tasks from now on, and only once however often the proof is given.
func (h *History[E]) Amend(incident *Incident, key, tag string, value E) {
	index := incident.plan.plan.Find(h.claimOf(key, tag), false)
	encoded, err := encode(&value)
	if index < 0 || err != nil {
		panic("once: " + h.name + " can't be amended: Plan did not claim that key and tag, or the value can't be stored")
	}
	incident.changes = append(incident.changes, engine.Change{Claim: index, Value: encoded})
}
