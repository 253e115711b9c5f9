// Package standin simulates an outside system, given the application's model of it.
//
// Model is the system itself, with no I/O, clock or goroutine. Server puts one
// on a TCP port, with its action log in a file. Neither ever drops a duplicate:
// a call that arrives twice is performed twice, where an audit will see it.
package standin

import (
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/setup/config"
)

// ErrCannotSettle is the outcome of asking a system without that ability.
var ErrCannotSettle = errors.New("this system does not have the settle ability")

// Model is one outside system. Its caller keeps time: it passes each call to
// Arrive, and to Perform when the plan says so. A crash is modelled by making a
// new Model and passing it the surviving log through Restore.
type Model struct {
	// Store names its database. If it is empty, the system lacks that ability.
	Store string

	name            string
	ordered, settle bool
	settings        config.Standin
	behaviour       outside.Model
	log             Log
	newRef          func() string

	underway  map[string]int // calls that arrived and are not yet performed, kept only for settling
	performed *index         // likewise
	voided    map[string]bool

	// These are the room in which plan works.
	drawnFrom []byte
	source    rand.PCG
}

// NewModel returns the system that spec describes, before its first action.
// spec.Standin must be set.
func NewModel(spec *config.System, behaviour outside.Model, log Log, newRef func() string) *Model {
	return &Model{
		name: spec.Name, ordered: spec.Ordered, settle: spec.Settle, settings: *spec.Standin,
		behaviour: behaviour, log: log, newRef: newRef,
		underway: map[string]int{}, voided: map[string]bool{}, performed: newIndex(),
	}
}

// Restore repeats the effect of the action that the log holds at offset.
// Actions must be restored in log order, before any call arrives.
func (m *Model) Restore(action outside.Action, offset int64) error {
	if action.Void {
		m.voided[action.Call] = true
	}
	if action.Void || action.Ignored {
		return nil
	}
	call, err := m.ParseCall(action.Call, action.Request)
	if err != nil {
		return err
	}
	if m.settle {
		m.performed.add(call.ID, offset)
	}
	if call.request.Restore != nil {
		return call.request.Restore(action.Reply)
	}
	call.request.Perform()
	return nil
}

// Arrive accepts a call, or logs that it was ignored because it is void.
func (m *Model) Arrive(call Call) (plan Plan, accepted bool) {
	if m.voided[call.ID] {
		m.log.Append(outside.Action{Call: call.ID, Ignored: true})
		return Plan{}, false
	}
	if m.settle {
		m.underway[call.ID]++
	}
	return m.plan(call.request.Name), true
}

// Perform acts on a call that Arrive accepted, and logs the action.
func (m *Model) Perform(call Call, plan Plan, atUS int64) outside.Action {
	if copies := m.underway[call.ID]; copies > 1 {
		m.underway[call.ID] = copies - 1
	} else {
		delete(m.underway, call.ID)
	}
	action := outside.Action{
		Call:      call.ID,
		Request:   call.text,
		Reply:     outside.WithRef(call.request.Perform(), m.newRef()),
		AtUS:      atUS,
		LatencyMS: float64(plan.Latency) / float64(time.Millisecond),
	}
	offset := m.log.Append(action)
	if m.settle {
		m.performed.add(call.ID, offset)
	}
	return action
}

// Settle answers with the call's reply if it was performed, and voids it if it
// never arrived. If the call is under way there is no answer yet: its caller
// owes the reply that Perform will give.
func (m *Model) Settle(id string) (answer Answer, underway bool, err error) {
	if !m.settle {
		return Answer{}, false, ErrCannotSettle
	}
	if m.Store != "" && callid.IsStore(id) {
		return Answer{Call: id, Reply: outside.WithRef([]byte("{}"), m.Store)}, false, nil
	}
	action, found, err := m.performed.find(id, m.log)
	switch {
	case err != nil:
		return Answer{}, false, err
	case found:
		return Answer{Call: id, Reply: action.Reply}, false, nil
	case m.underway[id] > 0:
		return Answer{}, true, nil
	}
	if !m.voided[id] {
		m.voided[strings.Clone(id)] = true // It may be a small part of a large read.
		m.log.Append(outside.Action{Call: id, Void: true})
	}
	return Answer{Call: id, Void: true}, false, nil
}
