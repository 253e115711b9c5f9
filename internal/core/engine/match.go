package engine

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A Match says whether a cancellation's particulars are those of a request.
type Match uint8

const (
	NoMatch Match = iota
	// Mismatch: it seems to be about the request, and yet contradicts it. So it stops nothing, and is not told that it has.
	Mismatch
	// MayMatch: nothing contradicts that, and nothing but a name shows it.
	MayMatch
	// LikelyMatch: more than the name agrees, but their senders can't be compared.
	LikelyMatch
	SureMatch
)

// A sender whose request was refused as Taken may then cancel it. If that cancellation only may be for the task
// that has the id, it looks just like a true one. So the id's entry keeps such requests, its rivals.

const maxRivals = 4

// isOtherThan reports whether the cancellation is meant for another task than the one that has its id.
func (e *Engine) isOtherThan(task *wire.Task, cancel *wire.Cancel) bool {
	if len(cancel.Particulars) == 0 || task.Request == nil {
		return e.contradict(task.Particulars, cancel.Particulars)
	}
	name := SendersID(cancel.Id)
	match := e.match(name, cancel.Particulars, task)
	if match == MayMatch {
		return e.isOfARival(name, cancel.Particulars, e.nameEntry(task.Tenant, name))
	}
	return match < MayMatch
}

// overtookOther is isOtherThan for a request that comes after the cancellation.
func (e *Engine) overtookOther(overtaking *wire.Task, program Program) bool {
	return len(wordingsFor(program, SendersID(overtaking.Id), overtaking)) == 0
}

// match needs only one of the task's sendings to be sure, since each door has its own names for a sender.
func (e *Engine) match(name string, particulars []string, task *wire.Task) Match {
	least := LikelyMatch
	for _, sending := range sendingsOf(task) {
		match := e.programOfSending(sending).Match(name, particulars)
		if match == SureMatch {
			return match
		}
		least = min(least, match)
	}
	return least
}

func (e *Engine) isOfARival(name string, particulars []string, entry *wire.NameEntry) bool {
	return slices.ContainsFunc(entry.GetRivals(), func(rival *wire.Sending) bool {
		return e.programOfSending(rival).Match(name, particulars) == SureMatch
	})
}

// keepRival is for a request that is refused because the task has its id. It keeps only one of another sender than it knows,
// and none whose cancellation would stop the task even if it said all that the request does.
func (e *Engine) keepRival(admit *wire.Admit, program Program, task *wire.Task) {
	if e.homes.Stage(admit.Tenant) == wire.Move_FROZEN {
		return
	}
	name, said := admit.Id, program.Particulars()
	if program.Match(name, said) != SureMatch || e.match(name, said, task) >= LikelyMatch {
		return
	}
	entry := e.nameEntry(admit.Tenant, name)
	if len(entry.GetRivals()) == maxRivals || e.isOfARival(name, said, entry) {
		return
	}
	e.changeNameEntry(admit.Tenant, name, func(entry *wire.NameEntry) {
		entry.Rivals = append(entry.Rivals, &wire.Sending{Door: admit.Door, Request: admit.Request})
	})
}

func sendingsOf(task *wire.Task) []*wire.Sending {
	return append([]*wire.Sending{{Request: task.Request}}, task.Resends...)
}

func (e *Engine) programOfSending(sending *wire.Sending) Program {
	program, _ := e.rules.Start(sending.Request) // One that these rules can't read has no particulars.
	return program
}

func (e *Engine) contradict(some, others []string) bool {
	return e.rules.Contradict(some, others)
}

// Differ reports whether two sets of particulars both give one, and not alike.
func Differ(some, others []string) bool {
	for i := range min(len(some), len(others)) {
		if some[i] != "" && others[i] != "" && some[i] != others[i] {
			return true
		}
	}
	return false
}
