package sim

import (
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// punctualRules fail the run if a task makes its decisive call after its deadline. They look
// at each pass, because one flush may apply many ticks, with calls made between any two.
type punctualRules struct {
	engine.Rules
	node *replicaNode
	// started is false while the replica starts, when no call is made.
	started *bool
}

func (r *punctualRules) At(version uint32) engine.Rules {
	return &punctualRules{r.Rules.At(version), r.node, r.started}
}

func (r *punctualRules) Start(request []byte) (engine.Program, error) {
	program, err := r.Rules.Start(request)
	return punctualProgram{program, r}, err
}

func (r *punctualRules) isInLane(request []byte, call int) bool {
	program, _ := r.Rules.Start(request)
	return program.Plan().Lanes[call] != ""
}

type punctualProgram struct {
	engine.Program
	rules *punctualRules
}

func (p punctualProgram) CheckResend(other engine.Program, latestMS, skewMS int64) engine.Refusal {
	return p.Program.CheckResend(other.(punctualProgram).Program, latestMS, skewMS)
}

func (p punctualProgram) Same(other engine.Program) bool {
	return p.Program.Same(other.(punctualProgram).Program)
}

func (p punctualProgram) Run(task *engine.Task) engine.Outcome {
	node := p.rules.node
	decisive, known := node.w.decisive()
	if !known || !*p.rules.started || node.tampered {
		return p.Program.Run(task)
	}
	// While a snapshot is restored, the core still shows its old engine. That one's time is
	// earlier, and it may have no settings.
	madeBefore, e := hasMade(task, decisive), node.engine()
	outcome := p.Program.Run(task)
	// A task that has committed to a deferred call has no deadline, but no call in a lane is deferred.
	deferred := task.Committed && !p.rules.isInLane(task.Request, decisive)
	if !madeBefore && hasMade(task, decisive) && !deferred && e.NowMS() >= task.AdmittedMs+task.SteppedMs+e.Settings().GetDeadlineMs() {
		node.w.fail("task %s made its decisive call after its deadline", task.Id)
	}
	return outcome
}

func hasMade(task *engine.Task, call int) bool {
	stage, _ := task.Progress(call)
	return made(&wire.Call{Stage: stage})
}
