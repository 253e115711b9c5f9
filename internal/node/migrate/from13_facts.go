package migrate

import (
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
)

// letFactsGoOn halts a cell that has a fact in flight, until its first entry.
//
// Format 13 kept a fact's calls in lanes and in memory, so that fact and the tasks behind it may be able to go on now. But no task
// may as a checkpoint is loaded, since only an entry changes the state. Each entry ends this halt unless it has witnesses to wait for.
func letFactsGoOn(d *disk) error {
	const stateTasks, stateHalts, taskID = 9, 11, 4
	isFact := func(task *message) bool { return callid.IsFact(task.text(taskID)) }
	isHalt := func(f *field) bool { return f.number == stateHalts && string(f.bytes) == engine.CallingRoll }
	if slices.ContainsFunc(d.state.children(stateTasks), isFact) && !slices.ContainsFunc(d.state.fields, isHalt) {
		d.state.addTexts(stateHalts, []string{engine.CallingRoll})
	}
	return nil
}
