package importer

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/recipient"
	"larchfield.example/unidose/internal/core/wire"
)

// A disk that had no archive names no addresses either. So the controller that its calls went to
// is known only by the last call that it answered.

// lastAnswers has that call for each system.
type lastAnswers map[string]lastAnswer

type lastAnswer struct {
	task *wire.Task
	name string
	atUS int64
}

func (last lastAnswers) add(task *wire.Task) {
	if task.Copied {
		return // The cell that it came from may call other controllers.
	}
	for name, call := range ondisk.CallsOf(task) {
		system, atUS := callid.System(name), task.StampUs+call.AnsweredAfterUs
		if atUS >= last[system].atUS && hasOwnReply(task, name, call) {
			last[system] = lastAnswer{task, name, atUS}
		}
	}
}

// hasOwnReply reports whether the call's latest attempt was answered by its system, and not by a person.
func hasOwnReply(task *wire.Task, name string, call *wire.Call) bool {
	if call.Stage != wire.Call_ANSWERED || !ondisk.LatestIsMade(call) {
		return false
	}
	return !slices.ContainsFunc(task.Resolutions, func(r *wire.Resolve) bool { return callid.Name(r.Reply.GetCall()) == name })
}

func (last lastAnswers) whereabouts(system string) *wire.Whereabouts {
	w := &wire.Whereabouts{Address: recipient.UnknownAddress}
	if answer, found := last[system]; found {
		w.Answered = []byte(ondisk.AttemptID(answer.task, answer.name, ondisk.CallNamed(answer.task, answer.name).Voids+1))
	}
	return w
}
