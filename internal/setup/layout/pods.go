package layout

import (
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/kubernetes"
)

// Pods asks for a deployment on Kubernetes.
type Pods struct {
	kubernetes.Settings
	// Zones are the cluster's. The first three get the replicas, and any others the spares.
	Zones []string
}

// plan makes each node a host of its own, whose address is its Service's.
func (p *Pods) plan(d *config.Deployment) error {
	if err := p.Validate(); err != nil {
		return err
	}
	if len(p.Zones) < 3 || len(slices.Compact(slices.Sorted(slices.Values(p.Zones)))) < len(p.Zones) {
		return fmt.Errorf("a cell needs three or more zones, each named once, and not %q", p.Zones)
	}
	forSpares := p.Zones[3:]
	if len(forSpares) == 0 { // The third has only one replica, so a spare there can take any name.
		forSpares = []string{p.Zones[2], p.Zones[0], p.Zones[1]}
	}
	for _, cell := range d.Cells {
		for i := range cell.Replicas {
			cell.Replicas[i].Zone = p.Zones[i/2]
		}
		for i := range cell.Spares {
			cell.Spares[i].Zone = forSpares[i%len(forSpares)]
		}
	}
	cluster := &kubernetes.Cluster{Settings: &p.Settings, Deployment: d}
	hostOf := map[string]Host{}
	for _, node := range d.Nodes("") {
		hostOf[node.Name] = podOf(cluster, node.Name)
	}
	reseat(d, hostOf)
	moveData(d, cluster.DataDir())
	d.MarkerDir = cluster.MarkerDir()
	return nil
}

func podOf(cluster *kubernetes.Cluster, node string) Host {
	return Host{Name: node, Address: cluster.Address(node)}
}

// save comes before the certificates, which depend on it.
func (p *Pods) save(d *config.Deployment) error {
	if p == nil {
		return nil
	}
	if err := (&kubernetes.Cluster{Settings: &p.Settings, Deployment: d}).Check(); err != nil {
		return err
	}
	return p.Save(d.Dir)
}

// seatAsPods gives a new cell the zones of another.
func seatAsPods(cluster *kubernetes.Cluster, cell, like config.Cell) {
	zones := like.Machines()
	for machine := range cell.EachMachine {
		podOf(cluster, machine.Name).seatReplica(machine)
		machine.Zone, zones = zones[0].Zone, zones[1:]
	}
}

// writeManifests does nothing unless the deployment is for Kubernetes. bundles has the paths of each host's files.
func writeManifests(d *config.Deployment, bundles map[string][]string) error {
	cluster, err := kubernetes.Open(d)
	if cluster == nil {
		return err
	}
	if err := cluster.Check(); err != nil {
		return err
	}
	folders := kubernetes.Folders{Nodes: map[string]kubernetes.Files{}}
	for _, node := range d.Nodes("") {
		named, _, err := cluster.NamedFiles(node)
		if err != nil {
			return err
		}
		if folders.Nodes[node.Name], err = readPodFiles(d, Files{}, slices.Concat(bundles[node.Host], named)...); err != nil {
			return err
		}
	}
	if folders.Renewal, err = readPodFiles(d, Files{}, kubernetes.SettingsFile(d.Dir), keys.CAFile(d.Dir), keys.CAKeyFile(d.Dir)); err != nil {
		return err
	}
	backedUp, err := ReadFiles(d, false)
	if err != nil {
		return err
	}
	if folders.Backup, err = readPodFiles(d, backedUp, access.TokenFile(d.Dir), keys.BackupFile(d.Dir)); err != nil {
		return err
	}
	return cluster.Write(folders)
}

func readPodFiles(d *config.Deployment, into Files, paths ...string) (kubernetes.Files, error) {
	return kubernetes.Files(into), into.read(d.Dir, append(paths, d.File()))
}

// RenewedKeys returns a new key and certificate for each node that has one, and writes nothing.
func RenewedKeys(d *config.Deployment) (map[string][]byte, error) {
	authority, err := keys.LoadAuthority(d.Dir)
	if err != nil {
		return nil, err
	}
	renewed := map[string][]byte{}
	for _, name := range KeyHolders(d) {
		hosts, err := reachedAt(d, name)
		if err != nil {
			return nil, err
		}
		if renewed[name], err = authority.Mint(name, hosts...); err != nil {
			return nil, err
		}
	}
	return renewed, nil
}
