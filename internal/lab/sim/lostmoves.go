package sim

import (
	"context"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

func (s setup) restoresAmidMoves() bool {
	return s.moving.moves > 0 && !s.guessing && !s.minority && s.window >= time.Hour
}

// restoreAmidMoves follows the audit of a run whose tenants move. One cell is backed up, and
// forgets some moves, whole or interrupted. Once its fence is lifted no tenant may have two
// owners, each must move again, and only tasks that the cell forgot before they had acted may be missing.
func (w *world) restoreAmidMoves() {
	s := w.setup
	if w.err != nil || !s.restoresAmidMoves() || w.anyCellMayLag() {
		return
	}
	c := w.anyCell()
	c.demandDisksWhole()
	back := w.parkSome()
	kept := slices.DeleteFunc(slices.Clone(w.jobs), func(j *job) bool { return j.record == nil || j.record.EndedMs == 0 && !j.record.Parked })
	w.placeSome()
	w.startMortalMove()
	w.run(w.spread(ms, 500*ms))
	var backups []*disk
	for _, r := range c.replicas {
		backups = append(backups, r.disk.clone())
	}
	first := len(w.jobs)
	for range 1 + w.random.IntN(3) {
		w.placeSome()
		w.run(w.between(200*ms, time.Second))
		w.startMortalMove()
		w.run(w.between(time.Second, 2*time.Second))
	}
	if s.outage {
		back()
		w.run(w.between(0, 2*time.Second))
	}
	w.dropEverything()
	kept = append(kept, slices.DeleteFunc(w.acknowledged(w.jobs[first:]), func(j *job) bool { return j.record.Cell == c.name })...)

	c.restoreFrom(backups)
	if w.err != nil {
		return
	}
	c.demandUnfenced()
	for i := range s.traffic.tenants {
		w.finishMove(w.tenant(i))
	}
	before := slices.Clone(w.jobs)
	w.resendAll()
	first = len(w.jobs)
	w.placeSome()
	w.run(200 * ms)
	w.demandRest()
	w.demandMoves()
	w.checkRemembered(before)
	w.checkNothingTwice(true)
	w.checkEvents()
	w.checkDocketsAfterReplay(false)
	if !s.retrying {
		w.checkCancellations(nil) // They were all settled before the backup.
	}
	for _, j := range append(kept, w.acknowledged(w.jobs[first:])...) {
		if owner := w.soleOwner(j.Tenant); owner.furthest().Record(j.Tenant, j.ID) == nil {
			w.fail("cell %s has no record of %s/%s, which cell %s acknowledged and did not forget", owner.name, j.Tenant, j.ID, j.record.Cell)
		}
	}
}

func (c *cell) demandDisksWhole() {
	c.w.demandNo(func() string {
		if c.count(func(r *replicaNode) bool { return r.diskLost || r.disk.head.GetLoss() != "" }) > 0 {
			return "the cell is not whole"
		}
		return ""
	})
}

func (w *world) acknowledged(jobs []*job) []*job {
	return slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.record == nil || j.record.EndedMs == 0 })
}

// startMortalMove starts a mover that may be killed at any step, and is not run again.
func (w *world) startMortalMove() {
	run, to := &moverRun{}, w.anyCell().name
	w.runMover(run, w.tenant(w.random.IntN(w.setup.traffic.tenants)), func(m mover.Mover) error { return m.Move(context.Background(), to) }, func(error) {})
	w.after(w.spread(10*ms, 3*time.Second), func() { run.dead = true })
}

// dropEverything stops the senders and the movers.
func (w *world) dropEverything() {
	for _, j := range w.jobs {
		j.final, j.dropped = true, true
	}
	w.dropRevisions()
	for _, run := range w.movers {
		run.dead = true
	}
}

// restoreFrom gives each replica an old disk, and waits for the fence.
func (c *cell) restoreFrom(backups []*disk) {
	w := c.w
	w.announce(fault{name: "cell is restored amid moves"})
	for i, r := range c.replicas {
		r.losePower()
		r.disk, r.diskLost, r.passedAsCurrent = backups[i], true, false
		if r.disk.checkpoint.GetIndex() > c.inherited.GetIndex() {
			c.inherited = r.disk.checkpoint
		}
	}
	c.forget()
	w.run(w.between(50*ms, 1500*ms))
	for _, r := range c.replicas {
		r.start()
	}
	w.demandNo(func() string {
		if c.count(func(r *replicaNode) bool { return r.status().Halt == engine.Fenced }) < replica.Size {
			return "the cell is not fenced"
		}
		return ""
	})
	w.run(w.between(2*time.Second, 8*time.Second)) // A move that the backup had frozen may time out.
}

// finishMove ends whatever move of the tenant the restore has left unfinished.
func (w *world) finishMove(tenant string) {
	serving := 0
	for _, c := range w.cells {
		e, standing := c.furthest(), &wire.Standing{}
		if err := standing.UnmarshalVT(e.Standing(tenant)); err != nil {
			w.fail("decoding a standing: %v", err)
			return
		}
		if standing.Tenant.Awaited != nil {
			w.fail("cell %s still awaits %s after its replay", c.name, tenant)
		}
		if e.Serves(tenant) == engine.Accepted {
			serving++
		}
	}
	if serving > 1 {
		w.fail("%d cells serve %s after a restore", serving, tenant)
	}
	w.demandOfMover(tenant, func(m mover.Mover) error {
		for _, c := range w.cells {
			// This ends an unfinished move in either way, and its error says which.
			_ = m.Undo(context.Background(), c.name)
		}
		return nil
	})
	w.soleOwner(tenant)
}

func (w *world) demandOfMover(tenant string, command func(mover.Mover) error) {
	pending := "a mover has not ended"
	w.runMover(&moverRun{}, tenant, command, func(err error) {
		if pending = ""; err != nil {
			w.fail("no progress: after a restore: %v", err)
		}
	})
	w.demandNo(func() string { return pending })
}
