package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// drawHandovers gives one run in eight spare machines, and so little patience that many of its faults cost
// a replica its name. It has its own source of chance, so other runs are not changed by it. With this source
// none of the seeds in testdata/failed-seeds.txt that are older than it is among its runs.
func (s *setup) drawHandovers(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 858756))
	oneIn, harder := 8, s.restore || s.upgradeFrom != nil
	if harder { // These were given spares later, and have a source that likewise spares the older seeds.
		random, oneIn = rand.New(rand.NewPCG(seed, 700212)), 6
	}
	if random.IntN(oneIn) != 0 || s.restoresAmidMoves() {
		return
	}
	if harder {
		s.faults = append(slices.Clone(s.faults), formerHolderLosesItsDisk)
	}
	for range 1 + random.IntN(3) {
		s.spareZones = append(s.spareZones, oneOf(random, "z1", "z3", "z3", "z4", "z5"))
	}
	s.replaceAfter = oneOf(random, 300*ms, 600*ms, 1500*ms)
	s.threeHoldersFirst, s.healThreeFirst = s.healThreeFirst && rand.New(rand.NewPCG(seed, 700301)).IntN(2) == 0, false
	s.faults = slices.DeleteFunc(s.faults, func(f fault) bool { return f.name == buildsChange.name })
	for range 1 + len(s.faults)/4 {
		s.faults = append(s.faults, machineIsAway, machineIsLost, spareCrashes)
	}
}

var machineIsAway = fault{name: "a machine is away for long enough to be replaced", harm: func(r *replicaNode, over func()) {
	w, end := r.w, r.start
	switch w.random.IntN(4) {
	case 0:
		r.crash()
	case 1:
		r.pause()
		end = r.resume
	case 2:
		end = w.isolate(r.process)
	default: // The shims still hear it, beside its successor.
		var peers []*process
		for _, h := range r.cell.hosts {
			peers = append(peers, h.running)
		}
		end = w.part([]*process{r.process}, peers)
	}
	w.later(w.setup.replaceAfter+w.between(0, maxFault/2), func() { end(); over() })
}}

var machineIsLost = fault{name: "a machine is lost for good", harm: func(r *replicaNode, _ func()) {
	gone := slices.DeleteFunc(slices.Clone(r.cell.hosts), func(h *host) bool { return !h.gone })
	if len(gone) < len(r.w.setup.spareZones) && r.host.replica() == r {
		r.losePower()
		r.host.gone, r.barred = true, true
	}
}}

var spareCrashes = fault{name: "a spare crashes", strike: func(w *world) {
	if h := oneOf(w.random, w.anyCell().hosts...); h.running == h.idle {
		h.idle.kill()
		w.undo(h.idle.start)
	}
}}

// No limit counts such a disk, since the cell no longer rests on it.
var formerHolderLosesItsDisk = fault{name: "a machine that has lost its name starts on an empty disk", strike: func(w *world) {
	c := w.anyCell()
	if h := oneOf(w.random, c.hosts...); c.isNeedless(h) {
		h.gone = false
		h.takeFolder(0, blankDisk())
		w.undo(h.running.start)
	}
}}

// isNeedless reports whether the machine holds no name, and every name's holder has caught up.
func (c *cell) isNeedless(h *host) bool {
	seating := c.seating(c.holders)
	isOffered := h.running == h.idle && h.disk == 0 // An entry that gives it a name may be on its way.
	return seating.NameOf(h.Name) == 0 && !isOffered && !slices.ContainsFunc(c.replicas, func(r *replicaNode) bool { return seating.CatchingUp(r.id) })
}

// demandThreeHoldersServe stops every other machine, so the three can hear of a handover only from each other.
// One of them may be losing its name by an entry from the storm. That name is then on a blank disk, and nothing is demanded.
func (w *world) demandThreeHoldersServe() {
	left := w.healThree()
	if left == nil {
		return
	}
	for _, c := range w.cells {
		three := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replicaNode) bool { return slices.Contains(left, r) })
		for _, h := range c.hosts {
			if r := h.replica(); r == nil {
				h.idle.kill()
			} else if !slices.Contains(three, r) {
				r.crash()
			}
		}
		w.demandNo(func() string {
			if slices.ContainsFunc(three, (*replicaNode).isLosingItsName) || !slices.ContainsFunc(three, func(r *replicaNode) bool { return !r.status().Serving }) {
				return ""
			}
			return fmt.Sprint("the trusted holders ", processesOf(three...), " do not serve")
		})
	}
	w.reached["service demanded of three holders"]++
}

func (r *replicaNode) isLosingItsName() bool {
	c := r.cell
	ousts := func(entry *raftpb.Entry) bool {
		return succession.Ousts(succession.Later(c.holders, wire.HeaderOf(entry.Data).Holders), r.id, r.host.Name)
	}
	return c.replicas[r.id-1] != r || c.count(func(peer *replicaNode) bool { return slices.ContainsFunc(peer.disk.entries, ousts) }) > 0
}

// recallHosts brings back the lost machines, but for those whose names are safe on others.
func (c *cell) recallHosts() {
	seating := c.seating(c.holders)
	for _, h := range c.hosts {
		if h.gone && (seating.NameOf(h.Name) != 0 || seating.CatchingUp(h.replica().id)) {
			h.gone, h.running.barred = false, false
		} else if h.gone {
			c.w.reached["cell healed without a lost machine"]++
		}
	}
}

// noteHolders follows each job. The replica that a name is handed to becomes the cell's.
func (c *cell) noteHolders(holders *wire.Holders, fenced bool) {
	was := c.holders
	if succession.Compare(holders, was) <= 0 {
		return
	}
	c.holders = holders
	isStamp := holders.RestoredMs != was.GetRestoredMs()
	switch isNew := !c.hasCommitted(holders); {
	case !isNew: // A machine has told the cell of holders that its log had lost.
	case fenced:
		c.w.fail("cell %s went from the holders {%v} to {%v} while it was fenced", c.name, was, holders)
	case isStamp && !c.forgetful, holders.Version != was.GetVersion()+1:
		c.w.fail("the holders of cell %s went from {%v} to {%v}", c.name, was, holders)
	default:
		c.everyHolders = append(c.everyHolders, holders)
	}
	c.seat()
}

// seat makes the cell's replicas those of its holders.
func (c *cell) seat() {
	inZone, names := map[string]int{}, map[*host]int{}
	for i, was := range c.replicas {
		h := c.host(c.seating(c.holders).Holder(was.id))
		inZone[h.Zone]++
		if names[h]++; inZone[h.Zone] > replica.Size/2 || names[h] > 1 {
			c.w.fail("cell %s has three names in a zone, or two on a machine: %v", c.name, c.holders)
		}
		if h != was.host {
			c.replicas[i] = h.replicaOf(was.id)
			c.replicas[i].succeed(was)
		}
	}
}

// succeed also takes over the last holder's place among those that may lie, or have wrong clocks.
func (r *replicaNode) succeed(last *replicaNode) {
	c := r.cell
	c.w.logf("%s succeeds %s", r, last)
	c.w.reached["name handed to a spare"]++
	if r.replaced = r.marker != nil; r.disk.head != nil {
		c.w.reached["name handed back to a machine that had kept its disk"]++
	}
	r.diskLost, r.passedAsCurrent, r.hasLied, r.hurt, r.struck = true, false, last.hasLied, true, false
	last.oustedAt, last.diskLost, last.lying = c.w.now, true, false
	last.mendClocks()
	r.machine.fastest, r.machine.slowest, r.machine.hadWrongCounter = last.machine.fastest, last.machine.slowest, last.machine.hadWrongCounter
	for _, list := range [][]*replicaNode{c.liars, c.time.byUnsteadiness} {
		if i := slices.Index(list, last); i >= 0 {
			list[i] = r
		}
	}
	if c.time.wrong[last] {
		c.time.wrong[r] = true
		delete(c.time.wrong, last)
	}
}

func (c *cell) hasCommitted(holders *wire.Holders) bool {
	return slices.ContainsFunc(c.everyHolders, func(committed *wire.Holders) bool { return succession.Compare(committed, holders) == 0 })
}

// checkCommitted fails if a machine goes by holders that no committed entry has.
func (c *cell) checkCommitted(h *host, holders *wire.Holders) {
	if !c.hasCommitted(holders) {
		c.w.fail("%s goes by the holders {%v}, which are not committed", h.Name, holders)
	}
}

// voters are the names and the machines from which a call's vote has reached a shim, whatever it took them for.
type voters struct {
	names map[uint64]bool
	hosts map[*host]bool
}

func (s *shimNode) noteVoters(from *replicaNode, message *wire.ToShim) {
	for _, stream := range message.Streams {
		for _, vote := range batch.UnpackVotes(stream.Votes) {
			call := string(vote.Call)
			if s.voters[call].names == nil {
				s.voters[call] = voters{map[uint64]bool{}, map[*host]bool{}}
			}
			s.voters[call].names[from.id], s.voters[call].hosts[from.host] = true, true
		}
	}
}

// checkVoters fails if two machines under one name, or one machine under two, have counted as two votes.
func (s *shimNode) checkVoters(vote *batch.Vote) {
	if v := s.voters[string(vote.Call)]; v.names != nil && min(len(v.names), len(v.hosts)) <= replica.Size/2 {
		s.w.fail("%s forwarded %s on the votes of %d names, on %d machines", s, vote.Call, len(v.names), len(v.hosts))
	}
}

// unrestOfSpares is empty once each machine that is left holds a name, or is a spare with no disk.
func (c *cell) unrestOfSpares() string {
	for _, h := range c.hosts {
		if !h.gone && c.seating(c.holders).NameOf(h.Name) == 0 && (h.running != h.idle || h.disk != 0 && !h.mayKeepDisk()) {
			return h.Name + " holds no name, and is not yet a spare"
		}
	}
	return ""
}

// mayKeepDisk reports whether the cell has forgotten something since the machine's disk was last used.
func (h *host) mayKeepDisk() bool {
	return h.cell.forgetful && h.leftover.Holders.GetRestoredMs() != h.cell.holders.GetRestoredMs()
}

// handovers is what a cell with spares has, beyond its replicas.
type handovers struct {
	hosts    []*host
	machines []succession.Machine
	// holders is the last of those that are committed.
	holders      *wire.Holders
	everyHolders []*wire.Holders
	// caughtUpAt is when the holder of each name last synced its log while it was trusted.
	caughtUpAt [replica.Size + 1]time.Duration
}
