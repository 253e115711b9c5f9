package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// If a cell with spares is restored, the lost time may have handovers. The spares that took those names are then off
// until the fence is lifted, and return with later holders and newer disks. They must move no name, and erase nothing.
// Otherwise the spares stand by while the cell is fenced, and must get no name from a survivor that has stopped.

// lostSeats is the part of a restoration that concerns the machines.
type lostSeats struct {
	// holders are the cell's when its disks were copied, and spares the machines that then held no name.
	holders   *wire.Holders
	spares    []*host
	handsOver bool
}

// settleSeats waits until no handover is under way, and switches the spares off.
func (c *cell) settleSeats() (seats lostSeats) {
	if c.hosts == nil {
		return seats
	}
	c.w.demandNo(func() string {
		if c.count(func(r *replicaNode) bool {
			return c.seating(c.holders).CatchingUp(r.id) || r.disk.holders.GetVersion() != c.holders.GetVersion()
		}) > 0 {
			return "a handover has not ended"
		}
		return c.unrestOfSpares()
	})
	for _, h := range c.hosts {
		if h.running == h.idle {
			h.idle.kill()
			seats.spares = append(seats.spares, h)
		}
	}
	seats.holders, seats.handsOver = c.holders, c.w.chance(0.5)
	return seats
}

// loseHandovers has a replica fail for each spare. The zones may leave some of those names without a holder.
func (r *restoration) loseHandovers() {
	if !r.handsOver {
		return
	}
	c, w := r.cell, r.cell.w
	for _, h := range r.spares {
		h.idle.start()
	}
	for _, lost := range shuffled(w.random, c.replicas)[:min(len(r.spares), len(c.replicas))] {
		lost.losePower()
		isReplaced := func() bool { return c.replicas[lost.id-1] != lost }
		if !w.until(w.setup.replaceAfter+5*time.Second, isReplaced) {
			lost.start()
		}
		w.demandNo(func() string {
			if now := c.replicas[lost.id-1]; !now.status().Serving || now.diskLost {
				return now.name + " has not caught up"
			}
			return ""
		})
	}
}

// reseat gives each name back to the machine that had it when the disks were copied.
func (r *restoration) reseat() {
	c := r.cell
	if c.hosts == nil {
		return
	}
	if c.holders != r.holders {
		c.w.reached["handovers lost in a restore"]++
	}
	for _, h := range r.spares {
		if node := h.replica(); node != nil {
			node.losePower()
		} else if h.idle.up {
			h.idle.kill()
		}
	}
	c.holders = r.holders
	c.seat()
}

// restoreFolder follows the swap of a replica's disk. A blank one is told the holders, since all five may be blank.
func (r *restoration) restoreFolder(node *replicaNode) {
	if node.host != nil {
		node.disk.holders = r.holders
		node.host.takeFolder(node.id, node.disk)
	}
}

// startSpares is for a cell that has just been restored. Three blank disks wait for the machines that are gone too, so those are replaced.
func (r *restoration) startSpares() {
	if r.handsOver {
		return
	}
	for _, h := range r.spares {
		h.running.start()
	}
	for _, h := range r.cell.hosts {
		if h.gone {
			h.gone = false
			h.takeFolder(0, blankDisk())
			h.running.start()
		}
	}
}

// recallSuccessors is for a cell whose fence has been lifted.
func (r *restoration) recallSuccessors() {
	c, w := r.cell, r.cell.w
	if !r.handsOver {
		return
	}
	for _, h := range r.spares {
		h.running.start()
	}
	w.run(time.Second)
	for _, node := range c.replicas {
		if slices.Contains(r.spares, node.host) || node.host.replica() != node {
			w.fail("%s lost its name when a machine of the lost time returned", c.machines[node.id-1].Name)
		}
	}
}
