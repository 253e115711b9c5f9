package sim

import (
	"cmp"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// A build is an executable that a replica can run. Its id is its place in world.builds,
// counted from one.
type build struct {
	engine.Rules
	id uint64
	// rejects has the admission numbers of the tasks that this build's rules would reject,
	// though the first build's let them succeed.
	rejects map[string]uint64
	// versions is nil unless it lacks some of the application's.
	versions *wire.Versions
}

func (b *build) Versions() *wire.Versions { return cmp.Or(b.versions, b.Rules.Versions()) }

func (b *build) At(version uint32) engine.Rules {
	other := *b
	other.Rules = b.Rules.At(min(version, b.Versions().GetNewest().GetRules()))
	return &other
}

// newBuild returns a build with the first one's rules or, if stricter, with a rule that
// rejects every task which a client has so far seen succeed. That is the worst change
// for the past, and leaves the audit's rules true of the future.
func (w *world) newBuild(stricter bool) *build {
	b := &build{Rules: w.load.App.Rules, id: uint64(len(w.builds) + 1), rejects: map[string]uint64{}}
	for _, j := range w.jobs {
		if stricter && j.record != nil && j.record.succeeded() {
			b.rejects[j.ID] = j.record.Admission
		}
	}
	w.builds = append(w.builds, b)
	return b
}

func (b *build) Start(request []byte) (engine.Program, error) {
	program, err := b.Rules.Start(request)
	if len(b.rejects) == 0 {
		return program, err
	}
	return stricterProgram{program, b}, err
}

type stricterProgram struct {
	engine.Program
	build *build
}

func (p stricterProgram) CheckResend(other engine.Program, latestMS, skewMS int64) engine.Refusal {
	return p.Program.CheckResend(other.(stricterProgram).Program, latestMS, skewMS)
}

func (p stricterProgram) Same(other engine.Program) bool {
	return p.Program.Same(other.(stricterProgram).Program)
}

func (p stricterProgram) Run(task *engine.Task) engine.Outcome {
	if _, reply := task.Progress(0); p.build.rejects[task.Id] == task.Admission && len(reply) > 0 {
		return engine.Outcome{Result: engine.Rejected, Reason: "stricter"}
	}
	return p.Program.Run(task)
}

var buildsChange = fault{name: "replicas change their build", strike: changeBuild}

// changeBuild puts some of a cell's replicas, or all, on a new build. They are stopped
// cleanly or killed, together or one by one.
func changeBuild(w *world) {
	next, cleanly := w.newBuild(w.chance(0.6)), w.chance(0.6)
	gap := oneOf(w.random, 0, 0, 20*ms, 700*ms)
	for i, r := range shuffled(w.random, w.anyCell().replicas)[:oneOf(w.random, 1, 2, 3, 5, 5, 5)] {
		restart := func() {
			r.crash()
			r.tryRewording()
			r.build = next
			w.later(w.spread(ms, 500*ms), r.start)
		}
		w.later(time.Duration(i)*gap, func() {
			if cleanly {
				r.stopCleanly(restart)
			} else {
				restart()
			}
		})
	}
}

// stopCleanly is what the shell does on SIGTERM. It calls end unless the process dies first.
func (r *replicaNode) stopCleanly(end func()) {
	const patience = 4 * time.Second
	if r.leaving = r.up; !r.up {
		end()
		return
	}
	r.do(func() { r.core.Stop() })
	giveUpAt := r.w.now + patience
	var await func()
	await = func() {
		if r.core.Stopped() || r.w.now > giveUpAt {
			r.w.after(0, end)
		} else {
			r.after(5*ms, await)
		}
	}
	r.after(0, await)
}

// attendToBuilds follows the runbook from now on. A replica whose build can't replay
// the log goes back to the first one, and one that waits for a build is given it.
func (w *world) attendToBuilds() {
	for _, c := range w.cells {
		for _, r := range c.replicas {
			switch status := r.status(); {
			case r.refusedBuild:
				r.build = w.builds[0]
			case status.Halt == replica.HaltBuild:
				w.reached["cell waited for the build that it crashed on"]++
				r.crash()
				r.build = w.builds[status.AwaitedBuild-1]
			default:
				continue
			}
			r.start()
		}
	}
	w.after(time.Second, w.attendToBuilds)
}
