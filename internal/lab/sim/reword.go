package sim

import (
	"bytes"
	"slices"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// rewordedRules take the same steps as the rules inside them, but under another id for
// the task. So they differ only in the requests that quote that id.
type rewordedRules struct{ engine.Rules }

func (r rewordedRules) Start(request []byte) (engine.Program, error) {
	program, err := r.Rules.Start(request)
	return rewordedProgram{program}, err
}

type rewordedProgram struct{ engine.Program }

func (p rewordedProgram) Run(task *engine.Task) engine.Outcome {
	defer func(tenant, id string) { task.Tenant, task.Id = tenant, id }(task.Tenant, task.Id)
	// In a request, such as one of the task t1/t1, the tenant's name can't be told from the id.
	if task.Tenant == task.Id {
		task.Tenant += "-reworded"
	}
	task.Id += "-reworded"
	return p.Program.Run(task)
}

// tryRewording loads the checkpoint of a replica that is down into rewordedRules. They
// must be refused if they would change the request of a call that has been performed.
func (r *replicaNode) tryRewording() {
	w, saved, state := r.w, r.disk.checkpoint.GetEngine(), &wire.EngineState{}
	// A halted cell runs no task, so it finds out only later.
	if state.UnmarshalVT(saved) != nil || len(state.Halts) > 0 || !slices.ContainsFunc(state.Tasks, w.quotedItsID) {
		return
	}
	w.reached["build refused because it would change a request"]++
	if _, err := engine.Restore(r.cell.name, rewordedRules{w.load.App.Rules}, r.disk, saved); err == nil {
		w.fail("%s would start on rules that change the request of a call that was performed", r)
	}
}

// quotedItsID reports whether a task that is still running has changed something outside
// with a request into which the rules put the task's id.
func (w *world) quotedItsID(task *wire.Task) bool {
	if task.Result != "" || task.Fault != "" || task.Suspended || bytes.Contains(task.Request, []byte(task.Id)) {
		return false
	}
	for i, spec := range w.calls()[:len(task.Calls)] {
		if spec.Harmless || !made(task.Calls[i]) || task.Calls[i].LoggedCell != "" {
			continue
		}
		id := w.attemptID(task, i)
		for _, action := range w.system(callid.System(spec.Name)).log {
			if action.Call == id && bytes.Contains(action.Request, []byte(`"`+task.Id+`"`)) {
				return true
			}
		}
	}
	return false
}
