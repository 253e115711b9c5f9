// Package incidents keeps the proof that an outside system did something other than what a task's
// record says, or will say. The record never changes. The incident is kept beside it until a person
// closes it. What an incident means for tasks and histories is the engine's to decide.
package incidents

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/homes"
	"larchfield.example/unidose/internal/core/wire"
)

// The kinds of incident.
const (
	// VoidedButPerformed: a person or the system said that the attempt never happened.
	VoidedButPerformed = "voided_but_performed"
	// PerformedButVoid: a person said that the attempt was performed.
	PerformedButVoid = "performed_but_void"
	// DifferentReply: the attempt was performed, but not with the reply that was believed.
	DifferentReply = "different_reply"
	// DifferentRequest: the action log shows the attempt performed with another request than was sent.
	DifferentRequest = "different_request"
	// PerformedTwice: the action log has the attempt more than once, or it got two replies.
	PerformedTwice = "performed_twice"
	// RulesFault: the rules went wrong after the attempt was made.
	RulesFault = "rules_fault"
)

// A Ledger has a cell's incidents, open or closed.
type Ledger struct {
	homes *homes.Homes
	// all is sorted by id, and so by call.
	all []*wire.Incident
	views
}

// New takes over the saved incidents.
func New(h *homes.Homes, saved []*wire.Incident) Ledger {
	return Ledger{homes: h, all: saved, views: viewsOf(saved)}
}

// TenantOf returns the tenant whose call the incident is about.
func TenantOf(incident *wire.Incident) string { return callid.Tenant(incident.Call) }

// All has even the copies that a move has left here.
func (l *Ledger) All() []*wire.Incident { return l.all }

func (l *Ledger) search(id string) (int, bool) {
	return slices.BinarySearchFunc(l.all, id, func(incident *wire.Incident, id string) int {
		return strings.Compare(incident.Id, id)
	})
}

// Find returns nil if there is none with that id.
func (l *Ledger) Find(id string) *wire.Incident {
	if i, known := l.search(id); known {
		return l.all[i]
	}
	return nil
}

// Under returns those whose ids begin with the prefix.
func (l *Ledger) Under(prefix string) []*wire.Incident {
	first, _ := l.search(prefix)
	end := first
	for end < len(l.all) && strings.HasPrefix(l.all[end].Id, prefix) {
		end++
	}
	return l.all[first:end]
}

// Open adds an incident. It reports false if the same proof has come before.
func (l *Ledger) Open(incident *wire.Incident, nowMS int64) bool {
	i, known := l.search(incident.Id)
	if !known {
		incident.AtMs, incident.Stray = nowMS, !l.homes.Owns(TenantOf(incident))
		l.all = slices.Insert(l.all, i, incident)
		l.list(incident)
	}
	return !known
}

// AnswersFor is false for a copy that a move has left in a cell which does not own the tenant.
func (l *Ledger) AnswersFor(incident *wire.Incident) bool {
	return incident.Stray || l.homes.Owns(TenantOf(incident))
}

// IsOpen reports whether the incident waits for a person here.
func (l *Ledger) IsOpen(incident *wire.Incident) bool {
	return incident.Closed == nil && l.AnswersFor(incident)
}

// CountOpen counts those that wait for a person.
func (l *Ledger) CountOpen() int { return countOf(l.all, l.IsOpen) }

func countOf(among []*wire.Incident, counts func(*wire.Incident) bool) (count int) {
	for _, incident := range among {
		if counts(incident) {
			count++
		}
	}
	return count
}

// Expire keeps an open incident for good. It keeps any other for as long as
// records are kept, and while its proof could raise it again, which is while its call is known.
func (l *Ledger) Expire(expiredMS int64, isKnown func(call string) bool) {
	l.all = slices.DeleteFunc(l.all, func(incident *wire.Incident) bool {
		if l.IsOpen(incident) || l.homes.Stage(TenantOf(incident)) == wire.Move_COPIED {
			return false
		}
		expired := max(incident.AtMs, incident.Closed.GetAtMs()) <= expiredMS && !isKnown(incident.Call)
		if expired {
			l.unlist(incident)
		}
		return expired
	})
}

// Copy returns copies of those that are wanted.
func (l *Ledger) Copy(wanted func(*wire.Incident) bool) (copies []*wire.Incident) {
	for _, incident := range l.all {
		if wanted(incident) {
			copies = append(copies, proto.CloneOf(incident))
		}
	}
	return copies
}

// CopyOfTask is for every task that has had that id, of those that this cell answers for.
func (l *Ledger) CopyOfTask(tenant, id string) (copies []*wire.Incident) {
	for _, incident := range l.byTask[taskKey{tenant, id}] {
		if l.AnswersFor(incident) {
			copies = append(copies, proto.CloneOf(incident))
		}
	}
	return copies
}
