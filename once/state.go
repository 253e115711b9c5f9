package once

import "larchfield.example/unidose/internal/core/engine"

// State is a table of values of type V, by key. Each tenant has its own, which is kept for
// good and moves with the tenant. A task may use only the keys that its plan claims, and
// tasks that claim the same key take turns.
type State[V any] struct{ name string }

// NewState declares a table. Its name must differ from that of every other State and History.
// Values are stored as JSON, so it panics if V has an unexported field, which would be lost.
func NewState[V any](name string) *State[V] {
	mustBeName(name)
	mustBeStorable[V]()
	return &State[V]{name}
}

func (s *State[V]) claimOf(key string) engine.Claim { return engine.Claim{State: s.name, Key: key} }

// Claim declares that the task may get or set the key.
func (s *State[V]) Claim(plan *Plan, key string) { plan.claim(s.claimOf(key)) }

// Get returns the key's value, which is V's zero value if it has none. It returns
// [ErrNotYet] until the earlier tasks that claim the key are done with it.
func (s *State[V]) Get(t *Task, key string) (value V, err error) {
	index, ok := t.claimed(s.claimOf(key), false)
	if !ok {
		return value, ErrNotYet
	}
	encoded, ready := t.task.Get(index)
	switch {
	case !ready:
		return value, ErrNotYet
	case len(encoded) == 0:
		return value, nil
	}
	return decodeStored[V](t, s.name, encoded)
}

// Set gives the key a value. Other tasks see it once this one has succeeded or committed.
func (s *State[V]) Set(t *Task, key string, value V) {
	if index, ok := t.claimed(s.claimOf(key), false); ok {
		t.task.Change(engine.Change{Claim: index, Value: encodeStored(t, s.name, value)})
	}
}

// Delete takes the key's value away, as Set would give it one.
func (s *State[V]) Delete(t *Task, key string) {
	if index, ok := t.claimed(s.claimOf(key), false); ok {
		t.task.Change(engine.Change{Claim: index})
	}
}
