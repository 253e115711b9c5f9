package engine

import (
	"strings"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// Nobody has looked into a section before it is committed. So all that is asked of an item is
// asked here, from the log alone, and every replica passes over the same ones.

// itemsPerRun lets tasks run while they are still in the processor's cache. Otherwise a replica would
// be slowest just when it has a backlog. It decides how calls are numbered, so it is part of wire.Version.
const itemsPerRun = tasksAtOnce

// Leftovers are the items of shims that took no effect.
type Leftovers struct {
	// Refusals counts those that were malformed, or that their shim had no right to give. Refused is the first.
	Refusals int
	Refused  RefusedReport
	// Unplaced has the replies whose short names found no attempt that is out.
	Unplaced []Unplaced
}

// Unplaced is a reply that can be weighed only once its shim has given the call's whole id.
type Unplaced struct {
	// Shim points into the section.
	Shim string
	Call batch.CallName
}

// intake is the engine's place in a proposal.
type intake struct {
	items     int
	answer    func(Receipt)
	leftovers Leftovers
	// These are the memory for one admission after another.
	command wire.Command
	asAdmit wire.Command_Admit
	admit   wire.Admit
}

// ApplySections applies a proposal's sections, between Begin and End. Whatever they hold, it leaves
// the engine sound, and keeps no part of them. Straight after each item that is not a shim's, it
// calls answer, which must not change the engine.
func (e *Engine) ApplySections(sections []*wire.Section, answer func(Receipt)) Leftovers {
	e.intake.answer = answer
	for _, section := range sections {
		switch fromShim := section.FromShim(); {
		case section.Kind == wire.Section_COMMANDS:
			e.applyCommands(section)
		case section.Kind == wire.Section_ADMISSIONS && !fromShim:
			e.applyAdmissions(section)
		case section.Kind == wire.Section_REPLIES && fromShim:
			e.applyReplies(section)
		case fromShim:
			e.refuse(section, strings.ToLower(section.Kind.String()), "")
		}
	}
	leftovers := e.intake.leftovers
	e.intake = intake{}
	return leftovers
}

// nextItem comes before each. It reports whether the item begins a run.
func (e *Engine) nextItem() (ran bool) {
	if ran = e.intake.items%itemsPerRun == 0; ran {
		e.Run()
	}
	e.intake.items++
	return ran
}

func (e *Engine) applyAdmissions(section *wire.Section) {
	in, admissions := &e.intake, batch.ReadAdmissions(section.Items)
	in.command.Kind, in.asAdmit.Admit = &in.asAdmit, &in.admit
	for taken := 0; ; taken++ {
		if taken%tasksAtOnce == 0 {
			e.prefetchAdmissions(admissions)
		}
		a, status := admissions.Next()
		if status == batch.End {
			return
		}
		if e.nextItem(); status == batch.Malformed {
			e.skip(section)
			continue
		}
		in.admit = wire.Admit{Tenant: a.Tenant, Id: a.ID, Request: a.Request, By: a.By, Door: a.Door}
		in.answer(e.Apply(&in.command))
	}
}

func (e *Engine) applyReplies(section *wire.Section) {
	replies := batch.ReadReplies(section.Items)
	var in *instance
	for first := true; ; first = false {
		ahead := replies
		reply, status := replies.Next()
		if status == batch.End {
			return
		}
		if left := itemsPerRun - e.intake.items%itemsPerRun; e.nextItem() || first {
			e.prefetchReplies(section.System, ahead, left)
		}
		if status == batch.Malformed {
			e.skip(section)
		} else {
			in = e.instanceAfter(in, section.System, reply.Call.Instance)
			e.placeReply(section, in, reply)
		}
	}
}

// instanceAfter finds an instance of the system, or returns nil. Replies come in runs, so it is mostly the last one.
func (e *Engine) instanceAfter(last *instance, system string, id uint64) *instance {
	if last != nil && last.id == id {
		return last
	}
	return e.directory.find(system, id)
}

func (e *Engine) placeReply(from *wire.Section, in *instance, reply batch.Reply) {
	call := e.namedCall(in, reply.Call)
	if !call.exists() {
		left := &e.intake.leftovers
		left.Unplaced = append(left.Unplaced, Unplaced{from.Shim, reply.Call})
		return
	}
	receipt := e.digested(Receipt{Refusal: e.replyTo(call, &wire.Reply{Body: reply.Body, Shim: from.Shim})})
	if receipt.Refusal == Unentitled {
		e.refuse(from, "reply", call.attemptID())
	} else if in.Holds(reply.Call.Nonce) {
		in.DropVotes(reply.Call.Number) // A shim forwards them in order.
	}
}

func (e *Engine) applyCommands(section *wire.Section) {
	for item, rest := []byte(nil), section.Items; len(rest) > 0; {
		e.nextItem()
		item, rest = batch.CutItem(rest)
		switch command := new(wire.Command); {
		case item == nil || command.UnmarshalVT(item) != nil:
			e.skip(section)
		case section.FromShim():
			e.applyReported(section, command)
		default:
			e.intake.answer(e.Apply(command))
		}
	}
}

// skip passes over a malformed item.
func (e *Engine) skip(from *wire.Section) {
	if from.FromShim() {
		e.refuse(from, "malformed", "")
	} else {
		e.intake.answer(Receipt{Refusal: Malformed})
	}
}
