package health

import (
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/setup/config"
)

// Spares is what a machine knows of its cell's names and spares.
type Spares struct {
	// Machine is its own name in the configuration.
	Machine string   `json:"machine,omitempty"`
	Holders *Holders `json:"holders,omitempty"`
	// Ready has the spares that a replica hears offering to take a name.
	Ready []string `json:"spares_ready,omitempty"`
	// Obstacles says, for each silent name that no spare can take, why not.
	Obstacles map[string]string `json:"irreplaceable,omitempty"`
	// Awaited has the silent spares that a replica must hear, since three of the disks are lost.
	Awaited []string `json:"awaits_spares,omitempty"`
	// Keeps is the name whose disk a spare has yet to erase.
	Keeps string `json:"keeps_disk_of,omitempty"`
	// KeepsDamaged says that a spare has a disk which was set aside.
	KeepsDamaged bool `json:"keeps_damaged_disk,omitempty"`
	// DiskFull says that a spare has no room to take a name.
	DiskFull bool `json:"disk_full,omitempty"`
}

// Holders has each name's machine. Of two, the later has the higher RestoredMS, or else the higher Version.
type Holders struct {
	RestoredMS int64             `json:"restored_ms,omitempty"`
	Version    uint64            `json:"version"`
	Machines   map[string]string `json:"machines"`
}

// DescribeHolders returns the seating in names.
func DescribeHolders(s succession.Seating) *Holders {
	holders := &Holders{s.Holders.GetRestoredMs(), s.Holders.GetVersion(), map[string]string{}}
	for i, machine := range s.Machines[:replica.Size] {
		holders.Machines[machine.Name] = s.Holder(uint64(i + 1))
	}
	return holders
}

// SpareName is what a machine shows as its name while it holds none. No two machines show a replica's.
func SpareName(machine config.Node) string {
	if machine.Role == config.RoleReplica {
		return "former-" + machine.Name
	}
	return machine.Name
}

func readSpares(core *replica.Replica) *Spares {
	seating := core.Seating()
	if len(seating.Machines) <= replica.Size && len(seating.Holders.GetList()) == 0 {
		return nil
	}
	spares := &Spares{Machine: seating.Holder(core.ID), Holders: DescribeHolders(seating), Obstacles: map[string]string{}, Awaited: core.AwaitedSpares()}
	for _, spare := range core.Spares() {
		spares.Ready = append(spares.Ready, spare.Name)
	}
	contacts := core.Contacts()
	for id := uint64(1); id <= replica.Size; id++ {
		if why := core.Obstacle(id); why != "" && id != core.ID && contacts.Peers[id] == "" {
			spares.Obstacles[seating.Machines[id-1].Name] = why
		}
	}
	return spares
}
