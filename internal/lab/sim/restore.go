package sim

import (
	"maps"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/lab/workload"
)

// Some runs end with a fault that no cell survives: three to five of its replicas come
// back on old or blank disks. Unless all five are blank, at least one shim keeps its memory. So the
// cell must be fenced. Once the operator has replayed the action logs it must serve again, and have every task
// that acted. All are then resent, and no call may ever have gone out twice.
//
// In some, the logs lack the whole lost time, and the operator goes on all the same. No task may then act twice.

// drawRestore has its own source of chance, so other runs are not changed by it.
func (s *setup) drawRestore(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 50))
	s.restore = random.IntN(6) == 0 && s.cells == 1 && !s.minority
	if s.shortLogs = s.restore && random.IntN(4) == 0; s.shortLogs {
		s.ahead = min(s.ahead, 40*time.Second) // It is waited out.
	}
}

// A restoration is how a cell loses its past.
type restoration struct {
	cell *cell
	// disks has what each restored replica gets. The others are survivors.
	disks     map[*replicaNode]*disk
	survivors []*replicaNode
	// vouched says that the survivors, who remember everything, stay down while the
	// operator vouches for the rest. Otherwise they had been cut off, and know too little.
	vouched bool
	// late says that the shims come too late for the roll call. The cell can't tell, and
	// may give wrong answers until they do. They must still forward nothing for it.
	late bool
	// lines has how much of each log the operator will give, or is nil for all.
	lines map[*system]int
	// committed has the tasks that were past failing by then, as tenant/id.
	committed map[string]bool
	// pending has those that the restored disks have unfinished, and despite the signs that the operator passed over.
	pending map[string]bool
	despite []string
	lostSeats
}

// restoreWhole takes the place of finish.
func (w *world) restoreWhole() {
	w.attendToDoubts()
	w.attendToClocks()
	w.attendToBuilds()
	w.healAll()
	r := w.planRestoration()
	w.demandRaise()
	if w.setup.shortLogs && !w.load.Undated {
		r.cutLogs()
	}
	r.loseHandovers()
	r.makeHistoryToLose()
	struckUS := w.clock().UnixMicro()
	seen := r.strike()
	r.demandFence()
	if r.late {
		// The cell could not tell, so only what was sent before the restore is judged.
		w.attempts = slices.DeleteFunc(w.attempts, func(a workload.Attempt) bool { return a.StartUS > struckUS })
	}
	if w.err == nil {
		w.audit(nil, nil)
	}
	r.liftFence()
	r.recallSuccessors()
	before := slices.Clone(w.jobs)
	w.resendAll()
	if r.lines != nil {
		w.run(w.setup.deadline + 5*time.Second)
		r.checkNoTaskActedTwice()
		return
	}
	first := len(w.jobs)
	w.demandService(w.unrest, nil)
	w.demandAgreement()
	for _, probe := range w.jobs[first:] {
		if w.err == nil && probe.record != nil && probe.record.Position <= seen {
			w.fail("position %d is used again, though a witness saw %d", probe.record.Position, seen)
		}
	}
	if !r.late {
		w.checkRemembered(before)
		w.checkDocketsAfterReplay(true)
	}
	w.checkNothingTwice(!r.late)
	w.checkEvents()
}

func (w *world) planRestoration() *restoration {
	c := w.cells[0]
	w.demandNo(func() string {
		// A new replica's disk says that it was blank until its first sync as a trusted one,
		// and nobody could vouch for a copy of that.
		whole := func(r *replicaNode) bool {
			tookItsNameBack := r.host != nil && r.replaced // It stays so if its successor never claimed a life.
			return r.status().Serving && (!r.diskLost || tookItsNameBack) && r.disk.head.GetLoss() == ""
		}
		if c.count(whole) < replica.Size {
			return "the cell is not whole"
		}
		if c.time.lead.Abs() > clocksAgree {
			return "the cell has the wrong time"
		}
		return ""
	})
	seats := c.settleSeats()
	// The backups catch tasks at every stage.
	back := w.parkSome()
	w.placeSome()
	w.run(w.spread(ms, 500*ms))
	r := &restoration{cell: c, disks: map[*replicaNode]*disk{}, late: w.chance(0.25), lostSeats: seats}
	replicas, restored := shuffled(w.random, c.replicas), oneOf(w.random, 3, 4, 5, 5)
	if seats.handsOver {
		restored = replica.Size // A survivor would tell the others of the handovers.
	}
	r.survivors, r.vouched = replicas[restored:], restored < replica.Size && w.chance(0.5)
	blankShare := oneOf(w.random, 0, 0, 0.5, 1)
	if seats.handsOver {
		blankShare = 0 // Three blank disks would wait for the spares.
	}
	for _, node := range replicas[:restored] {
		if r.disks[node] = node.disk.clone(); !r.vouched && w.chance(blankShare) {
			r.disks[node] = blankDisk()
		}
		w.run(w.between(0, 20*ms))
	}
	back()
	return r
}

func (w *world) placeSome() {
	if w.load.Revise != nil {
		w.after(w.between(0, 200*ms), w.playRevision)
	}
	for range 1 + w.random.IntN(10) {
		w.after(w.between(0, 200*ms), func() { w.place(w.drawJob()) })
	}
}

// cutLogs notes where the logs will end, and then places tasks that are dated nearly as far ahead as they may be.
func (r *restoration) cutLogs() {
	w := r.cell.w
	r.lines = map[*system]int{}
	for _, s := range w.systems {
		r.lines[s] = len(s.log)
	}
	r.committed = map[string]bool{}
	for _, j := range w.jobs {
		if encoded := r.cell.furthest().Record(j.Tenant, j.ID); encoded != nil {
			task := w.decodeRecord(encoded)
			r.committed[j.Tenant+"/"+j.ID] = task.Committed || task.Parked
		}
	}
	for range 5 {
		fast := w.occasion()
		fast.Now = fast.Now.Add(w.between(w.setup.ahead/2, w.setup.ahead))
		w.place(w.newJob(w.load.Draw(fast)))
	}
}

// makeHistoryToLose goes on until every shim has seen an entry that no disk will have.
func (r *restoration) makeHistoryToLose() {
	w, kept := r.cell.w, uint64(0)
	if !r.vouched {
		for _, survivor := range r.survivors {
			survivor.losePower()
			kept = max(kept, survivor.disk.newest())
		}
	}
	for _, node := range r.cell.replicas {
		if old := r.disks[node]; old != nil {
			kept = max(kept, old.newest())
		}
	}
	w.placeSome()
	w.demandNo(func() string {
		for _, s := range w.shims() {
			if len(s.memory) == 0 || s.memory[0].Point.Index <= kept {
				return s.name + " has seen nothing new"
			}
		}
		return ""
	})
	w.run(w.between(200*ms, 1500*ms))
}

// strike restores the disks, and returns the highest position that a witness is sure to remember.
func (r *restoration) strike() (seen uint64) {
	c, w := r.cell, r.cell.w
	w.announce(fault{name: "cell is restored whole"})
	r.reseat()
	for _, node := range c.replicas {
		node.losePower()
		if old := r.disks[node]; old != nil {
			node.disk, node.diskLost, node.passedAsCurrent = old, true, false
			c.inherit(old)
			r.restoreFolder(node)
			lacking := func(other *replicaNode) bool {
				return r.disks[other] != nil && r.disks[other].newest() < old.checkpoint.GetIndex()
			}
			node.restoredAhead = r.vouched && c.count(lacking) > replica.Size/2
		} else {
			node.outlived = r.vouched
		}
	}
	c.forget()
	for _, b := range w.builds {
		clear(b.rejects) // They are only for the past, and a forgotten task may get its old position again.
	}
	w.run(w.between(50*ms, 1500*ms)) // The shims close their epochs only if it is long.

	shims := shuffled(w.random, w.shims())
	seen = shims[0].memory[0].Point.Position
	unwitnessed := c.count(func(node *replicaNode) bool { return node.disk.head != nil }) == 0 && !r.late && w.chance(0.5)
	if unwitnessed {
		w.reached["cell lost every disk and every witness"]++
		seen = 0
	}
	for i, s := range shims {
		if unwitnessed {
			s.forgetAll()
		} else if w.chance(0.3) {
			s.crash()
			if i > 0 && !r.late && w.chance(0.7) {
				s.memory = nil
			}
			s.start()
		}
		if r.late {
			w.after(w.between(5*time.Second, 8*time.Second), w.isolate(s.process))
		}
	}
	for _, node := range c.replicas {
		if !node.outlived {
			node.start()
		}
		if !node.outlived && r.vouched {
			node.do(func() { _ = node.core.Vouch(replica.Word{}) }) // A refusal shows as a cell that is never fenced.
		}
	}
	r.startSpares()
	return seen
}

// forgetAll restarts the shim as no witness.
func (s *shimNode) forgetAll() {
	s.crash()
	s.memory = nil
	s.start()
}

// inherit notes the checkpoint of a restored disk.
func (c *cell) inherit(old *disk) {
	if old.checkpoint.GetIndex() > c.inherited.GetIndex() {
		c.inherited = old.checkpoint
	}
}

// forget has the checks start afresh, since the cell's new history will use the same
// numbers for other entries and ticks.
func (c *cell) forget() {
	c.restored, c.forgetful = true, true
	c.digests, c.applied = map[uint64]uint64{}, 0
	c.forgetDates()
	c.silences, c.checkedTick = map[*instance]*silence{}, 0
}

// demandFence has every client send its task again, and read it, until the cell is fenced.
func (r *restoration) demandFence() {
	c, w := r.cell, r.cell.w
	since, forwards := len(w.attempts), len(w.forwarded)
	restoredUS := w.clock().UnixMicro()
	fenced := func() string {
		j := oneOf(w.random, w.jobs...)
		if w.chance(0.5) {
			w.put(j, oneOf(w.random, c.replicas...), w.patience(), func() {})
		} else {
			oneOf(w.random, w.get, w.read)(j, oneOf(w.random, c.replicas...))
		}
		if c.count(func(node *replicaNode) bool { return !node.outlived && node.status().Halt != engine.Fenced }) > 0 {
			return "the cell is not fenced"
		}
		return ""
	}
	w.demandNo(fenced)
	for _, survivor := range r.survivors {
		survivor.start()
	}
	// A survivor whose last checkpoint is older than the backups knows of nothing
	// committed that is lost, and simply follows.
	w.demandNo(func() string {
		if c.count(func(node *replicaNode) bool { return node.up && node.status().Halt != engine.Fenced }) > 0 {
			return "a survivor has neither stopped nor followed"
		}
		return fenced()
	})
	w.reached["cell fenced"]++
	w.run(2 * time.Second) // Every request that was under way ends.

	if len(w.forwarded) > forwards {
		w.fail("%d calls went out for a cell that has forgotten", len(w.forwarded)-forwards)
	}
	for _, attempt := range w.attempts[since:] {
		if !r.late && attempt.StartUS >= restoredUS && !slices.Contains([]int{0, http.StatusServiceUnavailable, http.StatusTooManyRequests}, attempt.HTTP) {
			w.fail("a cell that has forgotten answered %s", w.describe(attempt))
		}
	}
}

// liftFence follows the runbook. The senders wait meanwhile.
func (r *restoration) liftFence() {
	c, w := r.cell, r.cell.w
	for _, j := range w.jobs {
		j.final, j.dropped = true, true
	}
	w.dropRevisions()
	for _, node := range c.replicas {
		if node.outlived, node.restoredAhead = false, false; !node.up {
			node.disk, node.diskLost, node.passedAsCurrent = blankDisk(), true, false
			r.restoreFolder(node)
			node.start()
		}
	}
	forwards := len(w.forwarded)
	w.run(10 * time.Second) // By then every request is over, and every late shim has been heard.
	if len(w.forwarded) > forwards {
		w.fail("%d calls went out for a fenced cell", len(w.forwarded)-forwards)
	}
	r.pending = map[string]bool{}
	for _, j := range w.jobs {
		if encoded := c.furthest().Record(j.Tenant, j.ID); encoded != nil {
			r.pending[j.Tenant+"/"+j.ID] = w.decodeRecord(encoded).EndedMs == 0
		}
	}
	r.despite = c.demandUnfencedWith(r.lines)
}

// checkNothingTwice goes by the task, whatever id its calls had in either history.
func (w *world) checkNothingTwice(failuresHold bool) {
	performedAs, acted := map[string]string{}, map[string]bool{}
	for _, s := range w.systems {
		for _, action := range s.log {
			if call := logicalCall(action.Call); action.Reply != nil && !w.calls()[w.callOf(action.Call)].Harmless {
				if id := performedAs[call]; id != "" && !(w.setup.retrying && id == action.Call) { // A proxy may repeat one attempt.
					w.fail("%s performed %s twice", s, call)
				}
				performedAs[call], acted[path.Dir(call)] = action.Call, true
			}
		}
	}
	for _, attempt := range w.attempts {
		if task := attempt.Request.Tenant + "/" + attempt.Request.ID; failuresHold && attempt.HTTP == http.StatusFailedDependency && acted[task] {
			w.fail("a client was told that %s had failed, and it changed something outside", task)
		}
	}
}

// checkNoTaskActedTwice is for a replay of short logs. Only a task that had acted or committed
// before their end may then repeat a call, and only one that they lack. One that was pending also needs the operator's word.
func (r *restoration) checkNoTaskActedTwice() {
	w := r.cell.w
	w.reached["resent after a replay of short logs"]++
	isAct := func(action outside.Action) bool {
		return action.Reply != nil && !w.calls()[w.callOf(action.Call)].Harmless
	}
	shown := maps.Clone(r.committed)
	for _, s := range w.systems {
		for _, action := range s.log[:r.lines[s]] {
			if call := logicalCall(action.Call); isAct(action) {
				shown[call], shown[path.Dir(call)] = true, true
			}
		}
	}
	performedAs := map[string]string{}
	for _, s := range w.systems {
		for _, action := range s.log {
			call := logicalCall(action.Call)
			task := path.Dir(call)
			mayRepeat := shown[task] && !shown[call] && (!r.pending[task] || r.hasWordFor(s))
			if mayRepeat || !isAct(action) {
				continue
			}
			if id := performedAs[call]; id != "" && id != action.Call { // A proxy may repeat one attempt.
				w.fail("%s performed %s twice, since the logs lacked it", s, call)
			}
			performedAs[call] = action.Call
		}
	}
}

// hasWordFor reports whether the operator had to say that a log of the system is whole.
func (r *restoration) hasWordFor(s *system) bool {
	return slices.ContainsFunc(s.instances, func(in *instance) bool {
		return slices.ContainsFunc(r.despite, func(sign string) bool {
			return sign == in.label+":pending" || sign == in.label+":unmarked" || sign == in.label+":empty"
		})
	})
}

func (w *world) wasToldFailed(tenant, id string) bool {
	return slices.ContainsFunc(w.attempts, func(a workload.Attempt) bool {
		return a.HTTP == http.StatusFailedDependency && a.Request.Tenant == tenant && a.Request.ID == id
	})
}

// logicalCall is the same for every attempt at a call, in any history: tenant/id/name.
func logicalCall(attempt string) string {
	tenant, id, _ := callid.Parse(attempt)
	return tenant + "/" + id + "/" + callid.Name(attempt)
}
