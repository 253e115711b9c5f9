package sim

import (
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// maxLostDisks is how many of a cell's disks the contract lets be lost at a time.
const maxLostDisks = 2

// A cell is five replicas, and what the simulator knows that they must agree on.
type cell struct {
	w     *world
	name  string
	index int
	// replicas are in id order, from 1.
	replicas []*replicaNode
	handovers
	// digests has the first digest that any replica computed at each index.
	digests   map[uint64]uint64
	logged    logTree
	decisions decisions
	// files has the archive's under each digest.
	files map[uint64][]archive.FileStart
	// applied is the furthest that any replica has got.
	applied uint64
	// records has those of the tasks that have ended here, from the slots up to exported.
	records  [][]byte
	exported uint64
	// missedRecords says that one may have ended and expired within a single flush, as after a stall.
	missedRecords bool
	// inherited is the newest checkpoint on a restored disk. Its entries were checked
	// before the restore, which has taken their other copies away.
	inherited *wire.Checkpoint
	// restored says that it has been given old or blank disks, more than it can survive.
	restored bool
	// forgetful says that it ever was, so that its admission numbers no longer count its tasks.
	forgetful bool
	time      timeWatch
	// liars are the two replicas that may vote for the wrong bytes.
	liars []*replicaNode
	// silences are as of checkedTick, the furthest that any replica has counted.
	silences    map[*instance]*silence
	checkedTick uint64
	// fencedUntil is when its last fence was seen to have been lifted, or that by its own time if that was ahead.
	fencedUntil time.Time
	// lacksLogs says that it has been lifted, and that some tenants wait.
	lacksLogs bool
	// wasFull says that one of its disks has had no room to spare, and neverHadRoom that three have always lacked it.
	wasFull, neverHadRoom bool
}

func newCell(w *world, index int) *cell {
	c := &cell{w: w, name: string(rune('a' + index)), index: index, digests: map[uint64]uint64{}}
	c.silences, c.files = map[*instance]*silence{}, map[uint64][]archive.FileStart{}
	for id := uint64(1); id <= replica.Size; id++ {
		r := &replicaNode{cell: c, id: id, disk: newCellsDisk(), build: w.firstBuild()}
		r.process = w.newProcess(fmt.Sprint(c.name, id), r)
		c.replicas = append(c.replicas, r)
	}
	if w.setup.spareZones != nil {
		c.addHosts(w.setup.spareZones)
	}
	c.liars = shuffled(w.random, c.replicas)[:2]
	c.drawUnsteadyClocks()
	return c
}

// leader returns the replica that leads in the highest term, or nil.
func (c *cell) leader() (leader *replicaNode) {
	for _, r := range c.replicas {
		if status := r.status(); status.Leader == r.id && (leader == nil || status.Term > leader.status().Term) {
			leader = r
		}
	}
	return leader
}

// leaderFirst lists the replicas in random order, but for the leader.
func (c *cell) leaderFirst() []*replicaNode {
	replicas, leader := shuffled(c.w.random, c.replicas), c.leader()
	for i, r := range replicas {
		if r == leader {
			replicas[0], replicas[i] = r, replicas[0]
		}
	}
	return replicas
}

func (c *cell) count(matches func(*replicaNode) bool) (count int) {
	for _, r := range c.replicas {
		if matches(r) {
			count++
		}
	}
	return count
}

func processesOf(replicas ...*replicaNode) (processes []*process) {
	for _, r := range replicas {
		processes = append(processes, r.process)
	}
	return processes
}

// checkDurable fails unless an entry that was applied is on three synced disks.
// All that clients and shims are told rests on such entries. A lost disk may have
// held the entry, so it counts, unless its marker has passed it off as current.
func (c *cell) checkDurable(index uint64) {
	c.applied = max(c.applied, index)
	// Replicas that lack an inherited entry may put a new one, of a later term, in its place.
	replaced := func(r *replicaNode) bool { return r.disk.term(index) > c.inherited.GetTerm() }
	if index <= c.inherited.GetIndex() && c.count(replaced) == 0 {
		return
	}
	for _, witness := range c.replicas {
		term := witness.disk.term(index)
		holders := c.count(func(r *replicaNode) bool {
			return r.diskLost && !r.passedAsCurrent || r.disk.checkpoint.GetIndex() >= index || term != 0 && r.disk.term(index) == term
		})
		if holders > replica.Size/2 {
			return
		}
	}
	c.w.fail("cell %s acted on entry %d, which is not on three synced disks", c.name, index)
}

// checkDigest compares every checkpoint of every incarnation of every replica.
func (c *cell) checkDigest(r *replicaNode, index, digest uint64) {
	if r.tampered || r.outlived {
		return
	}
	if first, known := c.digests[index]; known && first != digest {
		c.w.fail("%s has digest %016x at entry %d, where another had %016x", r, digest, index, first)
	}
	c.digests[index] = digest
}

// checkFiles holds that replicas write the same segments, without which none could mend another's.
func (c *cell) checkFiles(r *replicaNode) {
	digest, files := r.disk.checkpoint.Digest, r.disk.openArchive().Files()
	if first, known := c.files[digest]; known && !slices.Equal(first, files) {
		c.w.fail("%s has the files %v at entry %d, where another had %v", r, files, r.disk.checkpoint.Index, first)
	}
	c.files[digest] = files
}

// checkFence fails unless the cell has forgotten something.
func (c *cell) checkFence(fence *wire.Fence) {
	if !c.restored {
		c.w.fail("cell %s is fenced, though it has met only faults that it must survive: %v", c.name, fence)
	}
}
