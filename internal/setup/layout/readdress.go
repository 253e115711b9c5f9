package layout

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/kubernetes"
)

// Readdress gives machines new addresses, and returns the names of their nodes that have keys. A machine is
// named by its host, or by its one node if that has no host. The ports stay, and the file's comments are written afresh.
//
// Those nodes get new keys, whose generation tells the new machine from the old one if both are running.
func Readdress(d *config.Deployment, addresses map[string]string) (rekeyed []string, err error) {
	if cluster, err := kubernetes.Open(d); cluster != nil || err != nil {
		return nil, cmp.Or(err, errors.New("on Kubernetes a node keeps the address of its Service, wherever its pod runs"))
	}
	hostOf, err := newHosts(d, addresses)
	if err != nil {
		return nil, err
	}
	reseat(d, hostOf)
	if err := d.Validate(); err != nil {
		return nil, err
	}
	rekeyed = slices.DeleteFunc(KeyHolders(d), func(node string) bool { return hostOf[node].Address == "" })
	if len(rekeyed) > 0 {
		if err := IssueKeys(d, rekeyed...); err != nil {
			return nil, err
		}
	}
	// The file comes after the keys, so that clients are never sent where no certificate is good.
	if err := d.Save(); err != nil {
		return nil, err
	}
	_, err = WriteBundles(d)
	return rekeyed, err
}

// reseat puts nodes on hosts, which are by the node's name.
func reseat(d *config.Deployment, hostOf map[string]Host) {
	for _, cell := range d.Cells {
		for machine := range cell.EachMachine {
			if host, moves := hostOf[machine.Name]; moves {
				host.seatReplica(machine)
			}
		}
	}
	for i, system := range d.Systems {
		for j, shim := range system.Shims {
			if host, moves := hostOf[shim.Name]; moves {
				host.seatShim(&system.Shims[j])
			}
		}
		if system.Standin == nil {
			continue
		}
		if host, moves := hostOf[system.Standin.Name]; moves {
			host.seatStandin(&d.Systems[i])
		}
	}
}

// newHosts returns the host of each node that moves, by the node's name.
func newHosts(d *config.Deployment, addresses map[string]string) (map[string]Host, error) {
	hostOf, nodes := map[string]Host{}, d.Nodes("")
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		if !config.IsHost(addresses[name]) {
			return nil, fmt.Errorf("%s: %q is not a machine's name or IP address, with no port", name, addresses[name])
		}
		before := len(hostOf)
		for _, node := range nodes {
			if cmp.Or(node.Host, node.Name) == name {
				hostOf[node.Name] = Host{Name: node.Host, Address: addresses[name]}
			}
		}
		if len(hostOf) > before {
			continue
		}
		if i := slices.IndexFunc(nodes, func(node config.Node) bool { return node.Name == name }); i >= 0 {
			return nil, fmt.Errorf("%s runs on the host %s: name that", name, nodes[i].Host)
		}
		return nil, fmt.Errorf("%s has no host or node named %q", d.File(), name)
	}
	return hostOf, nil
}
