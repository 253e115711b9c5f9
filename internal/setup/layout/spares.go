package layout

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/setup/config"
)

// maxSpares is as many as a cell's block has ports for.
const maxSpares = config.CellSize

// planSpare puts a spare in a zone of its own, on the ports that follow the replicas'. Its application's
// first port does too, and any further ones come below all of the replicas'.
func planSpare(a *app.Definition, dir, cell string, firstPort, index int) config.Replica {
	name, slot := fmt.Sprintf("%s-spare%d", cell, index+1), config.CellSize+index
	ports := map[string]string{}
	for j, port := range a.Config.Ports {
		if j > 0 {
			j += len(a.Config.Ports)
		}
		ports[port.Key] = loopback(firstPort + ownOffset - j*config.CellSize + slot)
	}
	return config.Replica{
		Name: name, Zone: fmt.Sprint("spare", index+1), Ports: ports, Data: dataFolder(dir, name),
		API: loopback(firstPort + apiOffset + slot), Peer: loopback(firstPort + peerOffset + slot),
	}
}

func runsSpares(host Host) bool { return slices.Contains(host.Runs, config.RoleSpare) }

// sparesOn returns how many spares a cell can have on those hosts.
func sparesOn(hosts []Host) int {
	return min(maxSpares, len(slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !runsSpares(h) })))
}

// seatSpares spreads a cell's spares over the zones, on hosts that have no other machine of
// that cell. It drops those that there is no host for.
func (r roster) seatSpares(cell *config.Cell, hosts []Host) {
	var seated []Host
	planned := cell.Spares
	cell.Spares = nil
	for _, spare := range planned {
		free := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool {
			return slices.ContainsFunc(cell.Machines(), func(m config.Replica) bool { return m.Host == h.Name })
		})
		for perZone := 1; perZone <= maxSpares; perZone++ {
			if host, found := r.pick(free, config.RoleSpare, seated, perZone); found {
				host.seatReplica(&spare)
				spare.Zone, seated = host.Zone, append(seated, host)
				cell.Spares = append(cell.Spares, spare)
				break
			}
		}
	}
}
