package sim

import (
	"math/rand/v2"
	"slices"
	"time"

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
	// A restore and a change of builds are played on five fixed machines.
	if random.IntN(8) != 0 || s.restore || s.restoresAmidMoves() || s.upgradeFrom != nil {
		return
	}
	for range 1 + random.IntN(3) {
		s.spareZones = append(s.spareZones, oneOf(random, "z1", "z3", "z3", "z4", "z5"))
	}
	s.replaceAfter = oneOf(random, 300*ms, 600*ms, 1500*ms)
	// Until a successor has caught up, its name is on a blank disk, whoever held it when the storm ended.
	s.healThreeFirst = false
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

// recallHosts brings back the lost machines, but for those whose names are safe on others.
func (c *cell) recallHosts() {
	seating := c.seating(c.holders)
	for _, h := range c.hosts {
		if h.gone && (seating.NameOf(h.Name) != 0 || !seating.MayErase(h.Name, h.replica().id)) {
			h.gone, h.running.barred = false, false
		} else if h.gone {
			c.w.reached["cell healed without a lost machine"]++
		}
	}
}

// noteHolders is given each entry as it is applied. The replica that a name is handed to becomes the cell's.
func (c *cell) noteHolders(job *replica.Job) {
	for _, entry := range job.Entries() {
		holders := wire.HeaderOf(entry.Data).Holders
		if holders == nil || holders.Version <= c.holders.GetVersion() {
			continue
		}
		if holders.Version != c.holders.GetVersion()+1 {
			c.w.fail("the holders of cell %s went from {%v} to {%v}", c.name, c.holders, holders)
		}
		c.holders, c.everyHolders = holders, append(c.everyHolders, holders)
		inZone, names := map[string]int{}, map[*host]int{}
		for i, was := range c.replicas {
			h := c.host(c.seating(holders).Holder(was.id))
			inZone[h.Zone]++
			if names[h]++; inZone[h.Zone] > replica.Size/2 || names[h] > 1 {
				c.w.fail("cell %s has three names in a zone, or two on a machine: %v", c.name, holders)
			}
			if h != was.host {
				c.replicas[i] = h.replicaOf(was.id)
				c.replicas[i].succeed(was)
			}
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

// checkCommitted fails if a machine goes by holders that no committed entry has.
func (c *cell) checkCommitted(h *host, holders *wire.Holders) {
	if !slices.ContainsFunc(c.everyHolders, func(committed *wire.Holders) bool { return succession.Compare(committed, holders) == 0 }) {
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
		if !h.gone && c.seating(c.holders).NameOf(h.Name) == 0 && (h.running != h.idle || h.disk != 0) {
			return h.Name + " holds no name, and is not yet a spare"
		}
	}
	return ""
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
