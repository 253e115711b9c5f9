package layout

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/kubernetes"
)

// Growth describes a cell to add. The zero value suits a deployment on one machine.
type Growth struct {
	// Beside names a cell whose outside systems the new one shares.
	Beside string
	// Hosts are the machines for its replicas.
	Hosts []Host
	// BasePort starts its block of ports. Zero means the block after the last cell's.
	BasePort int
}

// Grow adds a cell to the deployment and its file, and returns it. The cell owns no
// tenant until one is moved to it. The file's comments are written afresh.
func Grow(d *config.Deployment, g Growth) (*config.Cell, error) {
	cell, err := planGrowth(d, g)
	if err != nil {
		return nil, err
	}
	beside := cmp.Or(g.Beside, d.Cells[0].Name)
	for i := range d.Systems {
		if system := &d.Systems[i]; slices.Contains(system.Cells, beside) {
			system.Cells = append(system.Cells, cell.Name)
		}
	}
	d.Cells = append(d.Cells, cell)
	if err := d.Validate(); err != nil {
		return nil, err
	}
	var names []string
	for _, replica := range cell.Machines() {
		names = append(names, replica.Name)
	}
	if err := IssueKeys(d, names...); err != nil {
		return nil, err
	}
	if err := grantCharters(d, cell); err != nil {
		return nil, err
	}
	// The file comes after the keys, so that an interrupted Grow can be run again.
	if err := d.Save(); err != nil {
		return nil, err
	}
	_, err = WriteBundles(d)
	return &cell, err
}

func planGrowth(d *config.Deployment, g Growth) (config.Cell, error) {
	last := d.Cells[len(d.Cells)-1]
	if g.Beside != "" {
		if _, err := d.Cell(g.Beside); err != nil {
			return config.Cell{}, err
		}
	} else if slices.ContainsFunc(d.Cells, func(c config.Cell) bool { return !d.ShareSystems(c.Name, last.Name) }) {
		return config.Cell{}, errors.New("regions have their own outside systems: name a cell that the new one goes beside")
	}
	host, portText, _ := net.SplitHostPort(last.Replicas[0].API) // validated with the deployment
	port, _ := strconv.Atoi(portText)
	cluster, err := kubernetes.Open(d)
	if err != nil || cluster != nil && len(g.Hosts) > 0 {
		return config.Cell{}, cmp.Or(err, errors.New("this deployment is on Kubernetes, so a new cell needs no hosts"))
	}
	if cluster == nil && len(g.Hosts) == 0 && !config.IsLoopback(host) {
		return config.Cell{}, errors.New("this deployment is on other machines: name the new cell's hosts")
	}
	name, err := newCellName(d)
	if err != nil {
		return config.Cell{}, err
	}
	spares := min(len(last.Spares), maxSpares)
	if len(g.Hosts) > 0 {
		spares = sparesOn(g.Hosts)
	}
	cell := planCell(d.App, d.Dir, name, cmp.Or(g.BasePort, port-apiOffset+PortsPerCell), spares)
	for replica := range cell.EachMachine {
		replica.Data = filepath.Join(filepath.Dir(last.Replicas[0].Data), replica.Name)
		if left, _ := os.ReadDir(replica.Data); len(left) > 0 {
			return cell, fmt.Errorf("%s already holds data", replica.Data)
		}
	}
	if cluster != nil {
		seatAsPods(cluster, cell, last)
	}
	if len(g.Hosts) == 0 {
		return cell, nil
	}
	seats := roster{}
	for _, node := range d.Nodes("") {
		seats[node.Host]++
	}
	err = seats.seatCell(&cell, g.Hosts)
	seats.seatSpares(&cell, g.Hosts)
	return cell, err
}
