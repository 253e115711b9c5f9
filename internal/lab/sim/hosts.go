package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
)

// A host is one machine of a cell that has spares, and plays the part of package spared. It runs one
// process at a time: a replica under some name, or a spare. A replica that has lost its name runs on
// beside its successor, with its own disk and marker, until it hears of that.
type host struct {
	succession.Machine
	cell *cell
	// kept is the file of holders, and known is what the running process would write there.
	kept, known *wire.Holders
	hearsay     succession.Hearsay
	// running is its present process, which is idle unless that is one of the replicas, by their ids.
	running, idle *process
	replicas      [replica.Size + 1]*replicaNode
	// disk is the id of the name whose disk it has, or zero.
	disk uint64
	// leftover is what it has read of that disk, while that is not its own name's. has is its replica's answer to earlier holders.
	leftover succession.Disk
	has      []*wire.Point
	// build is the executable that it has as a spare.
	build *build
	// gone says that it is lost for good, unless the cell still needs it when the storm ends.
	gone bool
}

// addHosts gives the cell's five replicas theirs, and adds the spares'.
func (c *cell) addHosts(spareZones []string) {
	for i, zone := range slices.Concat([]string{"z1", "z1", "z2", "z2", "z3"}, spareZones) {
		h := &host{Machine: succession.Machine{Name: fmt.Sprint(c.name, i+1), Zone: zone}, cell: c, build: c.w.firstBuild()}
		if i < replica.Size {
			r := c.replicas[i]
			h.idle = &process{w: c.w, name: h.Name + " as a spare", index: r.index, program: h, barred: true}
			r.host, h.replicas[r.id], h.running, h.disk = h, r, r.process, r.id
		} else {
			h.Name = fmt.Sprint(c.name, "-spare", i+1-replica.Size)
			h.idle = c.w.newProcess(h.Name, h)
			h.running = h.idle
		}
		c.hosts, c.machines = append(c.hosts, h), append(c.machines, h.Machine)
	}
}

func (c *cell) seating(holders *wire.Holders) succession.Seating {
	return succession.Seating{Machines: c.machines, Holders: holders}
}

func (c *cell) host(name string) *host {
	return c.hosts[slices.IndexFunc(c.hosts, func(h *host) bool { return h.Name == name })]
}

// replica returns nil while it is a spare.
func (h *host) replica() *replicaNode {
	r, _ := h.running.program.(*replicaNode)
	return r
}

// A spare has nothing to do but to speak and listen.
func (*host) advance() {}
func (*host) flush()   {}

// mend leaves no fault for a name that the machine may get back.
func (h *host) mend() {
	for _, r := range h.replicas {
		if r != nil {
			r.endFaults()
		}
	}
}

// boot follows the start of any of its processes.
func (h *host) boot() {
	h.known, h.hearsay, h.has, h.leftover = h.kept, succession.Hearsay{}, nil, succession.Disk{}
	if r := h.replica(); r != nil {
		h.build = r.build
		r.core.LearnHolders(h.known)
	}
	h.cell.w.noteBuild(h.running, h.build)
	h.running.after(0, func() {
		if h.takePost() {
			h.speak()
		}
	})
}

func (h *host) speak() {
	c, word := h.cell, h.cell.seating(h.kept).Word(h.Name, h.leftover)
	word.Has, word.Versions = h.has, h.build.Versions()
	for _, other := range c.hosts {
		if other != h {
			send(h.running, other.running, word, func(word *wire.Word) { other.hear(h, word) })
		}
	}
	for _, system := range c.w.systems {
		for _, s := range system.shims {
			send(h.running, s.process, word, func(word *wire.Word) { s.hearWord(h, word) })
		}
	}
	h.running.after(succession.WordGap, h.speak)
}

func (h *host) hear(from *host, word *wire.Word) {
	h.hearsay[from.Name] = word
	h.learn(word.Holders)
	if r := h.replica(); r != nil {
		r.core.HearMachine(from.Name, word)
		h.has = r.core.Has()
	} else if len(word.Has) > 0 {
		h.settle()
	}
}

func (h *host) learn(holders *wire.Holders) {
	if succession.Compare(holders, h.known) <= 0 {
		return
	}
	h.cell.checkCommitted(h, holders)
	if h.known = holders; h.replica() != nil {
		h.replica().core.LearnHolders(holders)
	}
	h.running.after(h.cell.w.spread(ms, 100*ms), func() {
		h.kept = h.known
		h.takePost()
	})
}

// takePost does what follows from the file, and reports whether the running process may go on.
func (h *host) takePost() (stays bool) {
	w, seating := h.cell.w, h.cell.seating(h.kept)
	id, next := seating.NameOf(h.Name), h.idle
	if id != 0 {
		next = h.replicaOf(id).process
	}
	was := h.running
	if next != was {
		if r := h.replica(); r != nil {
			w.reached["replica heard that its name is another's"]++
			r.crash()
		} else {
			was.kill()
		}
		was.barred, next.barred, h.running, w.processes[was.index] = true, false, next, next
		defer next.start()
	}
	h.settle()
	if id != 0 {
		h.disk, h.replicas[id].disk.holders = id, h.kept
	}
	return next == was
}

// settle rids it of a disk that is no longer needed.
func (h *host) settle() {
	c, seating := h.cell, h.cell.seating(h.kept)
	if h.disk == 0 || h.disk == seating.NameOf(h.Name) {
		return
	}
	r := h.replicas[h.disk]
	if h.leftover.Name == 0 {
		var err error
		if h.leftover, err = (replica.Saved{Head: r.disk.head, Entries: r.disk.entries, Checkpoint: r.disk.checkpoint}).Leftover(); err != nil {
			c.w.fail("%s: %v", h.Name, err)
		}
		h.leftover.Name, h.leftover.Diverged = h.disk, errors.Is(r.stopped, replica.ErrDiverged) && r.outlived
	}
	switch seating.FateOf(h.Name, h.leftover, h.hearsay) {
	case succession.Keep:
		return
	case succession.Erase:
		h.checkErasure(r)
		c.w.reached["returned machine erased its disk"]++
	case succession.SetAside:
		c.w.reached["machine set a copy aside"]++
	}
	c.w.logf("%s is rid of its disk", h.Name)
	r.disk, r.marker, r.acted, r.backups, r.replaced, h.disk, h.leftover = blankDisk(), nil, nil, nil, false, 0, succession.Disk{}
}

// checkErasure goes by the entries that the simulator has seen committed, and by no machine's word.
func (h *host) checkErasure(r *replicaNode) {
	c := h.cell
	last := c.logged.lastOn(r.disk)
	if last == nil {
		return
	}
	if c.replicas[r.id-1] == r || c.caughtUpAt[r.id] <= r.oustedAt {
		c.w.fail("%s erased its disk of %s before a successor had caught up", h.Name, c.machines[r.id-1].Name)
	}
	if !c.logged.isLive(last) {
		c.w.fail("%s erased a disk that has a committed entry which the cell lacks", h.Name)
	}
}

// replicaOf returns the machine's replica of that name, which has a blank disk if it is new.
func (h *host) replicaOf(id uint64) *replicaNode {
	if h.replicas[id] == nil {
		c := h.cell
		r := &replicaNode{cell: c, id: id, host: h, disk: blankDisk(), diskLost: true, build: h.build, oustedAt: -1}
		r.process = &process{w: c.w, name: fmt.Sprint(c.machines[id-1].Name, " on ", h.Name), index: h.idle.index, program: r, barred: true}
		r.machine.name, r.machine.boots = uint64(h.idle.index)<<20, uint64(h.idle.index)<<20
		r.resetUptime()
		h.replicas[id] = r
	}
	if h.running == h.idle {
		h.replicas[id].build = h.build
	}
	return h.replicas[id]
}

// takeDisk says that the machine's folder has been swapped, with the file in it.
func (h *host) takeDisk(other *disk) {
	if h.kept = other.holders; other.head == nil {
		h.disk = 0
	}
}

// takeFolder switches the machine off, and gives it a disk of that name, with the file that is on it. The name is zero for a blank one.
func (h *host) takeFolder(id uint64, d *disk) {
	was := h.running
	if r := h.replica(); r != nil {
		r.losePower()
	} else if was.up {
		was.kill()
	}
	for _, r := range h.replicas {
		if r != nil {
			r.disk, r.marker, r.acted, r.backups, r.replaced, r.diskLost, r.passedAsCurrent = blankDisk(), nil, nil, nil, false, true, false
		}
	}
	h.disk, h.kept, h.running = id, d.holders, h.idle
	if id != 0 {
		h.replicas[id].disk = d
	}
	if holds := h.cell.seating(h.kept).NameOf(h.Name); holds != 0 {
		h.running = h.replicaOf(holds).process
	}
	was.barred = true
	h.running.barred, h.cell.w.processes[was.index] = false, h.running
}

// replicaAt returns what runs on the machine that has the name by those holders. It is nil if that is a spare.
func (c *cell) replicaAt(holders *wire.Holders, id uint64) *replicaNode {
	if c.hosts == nil {
		return c.replicas[id-1]
	}
	return c.host(c.seating(holders).Holder(id)).replica()
}

// countsAs returns the name under which a node with those holders counts the replica's message, or zero.
func (r *replicaNode) countsAs(holders *wire.Holders) uint64 {
	if r.host == nil {
		return r.id
	}
	alias := r.id
	if r.cell.machines[r.id-1] == r.host.Machine {
		alias = 0
	}
	id := r.cell.seating(holders).Admit(r.host.Name, alias)
	if id == 0 {
		r.w.reached["message of another machine under the name was ignored"]++
	} else if id != r.id {
		r.w.fail("%s is counted under name %d, which is a second vote", r, id)
	}
	return id
}

// hostName is empty in a cell with no spares.
func (r *replicaNode) hostName() string {
	if r.host == nil {
		return ""
	}
	return r.host.Name
}

func (r *replicaNode) holders() *wire.Holders { return r.core.Seating().Holders }

// A following is what a shim knows of one cell's machines.
type following struct {
	holders *wire.Holders
	hearsay succession.Hearsay
	heardAt map[string]time.Duration
}

// wordLife is how long a connection outlasts its machine.
const wordLife = 3 * time.Second

func (s *shimNode) hearWord(from *host, word *wire.Word) {
	c, f := from.cell, &s.followings[from.cell.index]
	if f.hearsay == nil {
		f.hearsay, f.heardAt = succession.Hearsay{}, map[string]time.Duration{}
	}
	f.hearsay[from.Name], f.heardAt[from.Name] = word, s.w.now
	for name, at := range f.heardAt {
		if s.w.now-at > wordLife {
			delete(f.hearsay, name)
		}
	}
	was := c.seating(f.holders)
	f.holders = f.hearsay.Attested(f.holders)
	for id := uint64(1); id <= replica.Size; id++ {
		if c.seating(f.holders).Holder(id) != was.Holder(id) {
			s.core.ReplicaReplaced(c.index, id)
		}
	}
}
