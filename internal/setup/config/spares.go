package config

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
)

// The file says where each name began. Once a spare has taken one, Seated says where it is now.

// Machines returns the cell's replicas and then its spares, as the file has them.
func (c Cell) Machines() []Replica {
	if c.machines != nil {
		return c.machines
	}
	return slices.Concat(c.Replicas, c.Spares)
}

// EachMachine yields the replicas and the spares, to be changed.
func (c Cell) EachMachine(yield func(*Replica) bool) {
	for _, list := range [][]Replica{c.Replicas, c.Spares} {
		for i := range list {
			if !yield(&list[i]) {
				return
			}
		}
	}
}

// Seating says who holds the cell's names. Unless the cell is from Seated, each is on its own machine.
func (c Cell) Seating() succession.Seating {
	seating := succession.Seating{Holders: c.Holders}
	for _, machine := range c.Machines() {
		seating.Machines = append(seating.Machines, succession.Machine{Name: machine.Name, Zone: machine.Zone})
	}
	return seating
}

// Seated returns the cell in which each replica has the addresses, zone and folder of the machine that holds
// its name. The other machines are its spares.
func (c Cell) Seated(holders *wire.Holders) Cell {
	seated := Cell{Name: c.Name, Holders: holders, machines: c.Machines()}
	seating := seated.Seating()
	seated.Replicas = make([]Replica, CellSize)
	for _, machine := range seated.machines {
		if id := seating.NameOf(machine.Name); id != 0 {
			seated.Replicas[id-1] = machine
		} else {
			seated.Spares = append(seated.Spares, machine)
		}
	}
	for i := range seated.Replicas {
		replica := &seated.Replicas[i]
		if replica.Name == "" { // This copy of the file lacks its holder.
			*replica = seated.machines[i]
		}
		if replica.Name = seated.machines[i].Name; seating.Alias(uint64(i+1)) != 0 {
			replica.heldBy = seating.Holder(uint64(i + 1))
		}
	}
	return seated
}

// Seated returns the deployment with each cell seated that has holders, which are by the cell's name.
func (d *Deployment) Seated(holders map[string]*wire.Holders) *Deployment {
	seated := *d
	seated.Cells = slices.Clone(d.Cells)
	for i, cell := range d.Cells {
		if holders[cell.Name] != nil {
			seated.Cells[i] = cell.Seated(holders[cell.Name])
		}
	}
	return &seated
}

// Machine returns the name of the node that runs the replica, which is the one in its certificate.
func (r Replica) Machine() string { return cmp.Or(r.heldBy, r.Name) }

// Machine returns the named replica or spare as the file has it, and its cell.
func (d *Deployment) Machine(name string) (*Cell, Replica, error) {
	for i, cell := range d.Cells {
		for _, machine := range cell.Machines() {
			if machine.Name == name {
				return &d.Cells[i], machine, nil
			}
		}
	}
	return nil, Replica{}, d.missing("replica or spare", name)
}

// HeldBy returns a machine's cell or nil, and the id of the name that it holds or zero.
func (d *Deployment) HeldBy(machine string) (cell *Cell, id uint64) {
	if cell, _, _ = d.Machine(machine); cell == nil {
		return nil, 0
	}
	return cell, cell.Seating().NameOf(machine)
}

// MachineURLs returns the root of the client API of each machine that may hold one of the cell's names.
func (c Cell) MachineURLs() []string { return Cell{Replicas: c.Machines()}.URLs() }

// HasSpares reports whether the cell has more machines than names.
func (c Cell) HasSpares() bool { return len(c.Spares) > 0 }
