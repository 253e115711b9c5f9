package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// If the application has several versions, half of its runs begin on a build that lacks the newest. Throughout the
// storm an admin then moves nodes to the new build and back, and keeps asking for the raise, whether or not it is safe.

// An upgrade is what such a run keeps track of.
type upgrade struct {
	old *build
	// holdout stays on the old build until the admin gets round to it.
	holdout *process
	// hasRunNew has the index of each machine that has ever started on the new build.
	hasRunNew map[int]bool
}

// drawUpgrade has its own source of chance, so other runs are not changed by it.
func (s *setup) drawUpgrade(seed uint64) {
	random, versions := rand.New(rand.NewPCG(seed, 650)), s.load.App.Rules.Versions()
	if older := versions.GetNewest().GetRules() - versions.GetOldest().GetRules(); older > 0 && random.IntN(2) == 0 {
		s.beginAt(&wire.CellVersion{Library: versions.Newest.Library, Rules: versions.Oldest.Rules + random.Uint32N(older)})
	}
}

// beginAt has the cells begin on a build whose newest version is that one.
func (s *setup) beginAt(version *wire.CellVersion) {
	s.upgradeFrom = version
	s.faults = slices.DeleteFunc(slices.Clone(s.faults), func(f fault) bool { return f.name == buildsChange.name })
	s.faults = append(s.faults, fault{name: "a node goes to the other version's build", strike: func(w *world) { w.changeVersion(w.chance(0.7)) }})
	s.reassigning = false
}

// firstBuild is what every node starts on.
func (w *world) firstBuild() *build {
	if w.setup.upgradeFrom == nil {
		return w.builds[0]
	}
	if w.upgrade.old == nil {
		old, versions := w.newBuild(false), w.load.App.Rules.Versions()
		old.Rules = old.Rules.At(w.setup.upgradeFrom.Rules)
		old.versions = &wire.Versions{Oldest: versions.Oldest, Newest: w.setup.upgradeFrom}
		w.upgrade = upgrade{old: old, hasRunNew: map[int]bool{}}
	}
	return w.upgrade.old
}

func (w *world) noteBuild(p *process, b *build) {
	if w.upgrade.old != nil && b != w.upgrade.old {
		w.upgrade.hasRunNew[p.index] = true
	}
}

// An upgradable is a replica, a spare or a shim.
type upgradable struct {
	*process
	build **build
	// leave stops it cleanly, and then calls its argument.
	leave func(func())
	crash func()
}

func (w *world) upgradables(cells ...*cell) (nodes []upgradable) {
	for _, c := range cells {
		for _, r := range c.replicas {
			nodes = append(nodes, upgradable{r.process, &r.build, r.stopCleanly, r.crash})
		}
		for _, h := range c.hosts {
			if h.running == h.idle {
				nodes = append(nodes, upgradable{h.idle, &h.build, func(end func()) { end() }, h.idle.kill})
			}
		}
	}
	for _, s := range w.shims() {
		nodes = append(nodes, upgradable{s.process, &s.build, s.leave, s.crash})
	}
	return nodes
}

func (w *world) playUpgrade() {
	if w.upgrade.old == nil {
		return
	}
	w.upgrade.holdout = oneOf(w.random, w.upgradables(w.cells...)...).process
	w.after(w.between(0, w.setup.storm), func() { w.upgrade.holdout = nil })
	var turn func()
	turn = func() {
		w.changeVersion(true)
		w.askForRaise(w.anyCell())
		w.later(w.between(0, 200*ms), turn)
	}
	turn()
}

// changeVersion restarts one node on the new build, or on the old one. A cell that is not yet founded would begin at its leader's version.
func (w *world) changeVersion(forward bool) {
	next := w.upgrade.old
	if forward {
		next = w.builds[0]
	}
	nodes := slices.DeleteFunc(w.upgradables(w.cells...), func(n upgradable) bool { return !n.up || *n.build == next || n.process == w.upgrade.holdout })
	if len(nodes) == 0 || slices.ContainsFunc(w.cells, func(c *cell) bool { return c.count(func(r *replicaNode) bool { return r.hasServed }) == 0 }) {
		return
	}
	node := oneOf(w.random, nodes...)
	restart := func() {
		node.crash()
		*node.build = next
		w.later(w.spread(ms, 300*ms), node.start)
	}
	if w.chance(0.6) {
		node.leave(restart)
	} else {
		restart()
	}
}

func (w *world) askForRaise(c *cell) {
	raise := &wire.Raise{To: w.builds[0].Versions().Newest, Instances: w.directory}
	act := &wire.Act{Id: w.random.Uint64(), By: "admin", Why: "new rules", Kind: &wire.Act_Raise{Raise: raise}}
	w.ask(oneOf(w.random, c.replicas...), &replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}, time.Second, func(answer *replica.Answer) {
		if answer != nil && !answer.Unavailable && answer.Refusal == engine.Accepted {
			w.reached["cell raised"]++
			w.checkRaiseWasSafe(c)
			if e := c.furthest(); e != nil && e.OldestInUse() < e.Version().GetRules() {
				w.reached["cell raised with older tasks under way"]++
			}
		}
	})
}

func (w *world) checkRaiseWasSafe(c *cell) {
	for _, node := range w.upgradables(c) {
		if _, isSpare := node.program.(*host); !isSpare && !w.upgrade.hasRunNew[node.index] {
			w.fail("cell %s was raised, though %s has never had the new version", c.name, node.process)
		}
	}
}

// replaceOutdated is for a node that has stopped because it was rolled back too late.
func (w *world) replaceOutdated(p *process, itsBuild **build) {
	w.reached["node stopped because it lacks the cell's version"]++
	*itsBuild = w.builds[0]
	w.after(w.spread(ms, time.Second), p.start)
}

// installNewBuild ends the rolling upgrade.
func (w *world) installNewBuild() {
	for _, node := range w.upgradables(w.cells...) {
		if wasUp := node.up; *node.build == w.upgrade.old {
			node.crash()
			if *node.build = w.builds[0]; wasUp {
				node.start()
			}
		}
	}
}

// demandRaise is for a world that is healed.
func (w *world) demandRaise() {
	if w.upgrade.old == nil {
		return
	}
	w.demandNo(func() string {
		w.installNewBuild() // A replica may have been given the old one, to decide the last entries.
		for _, c := range w.cells {
			if c.count(func(r *replicaNode) bool { return r.up && r.engine().Version().Covers(w.builds[0].Versions().Newest) }) < replica.Size/2+1 {
				w.askForRaise(c)
				w.run(4 * time.Second)
				w.installNewBuild()
				w.run(2 * time.Second)
				return "cell " + c.name + " is not raised"
			}
		}
		return ""
	})
}
