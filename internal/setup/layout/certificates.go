package layout

import (
	"fmt"
	"maps"
	"net"
	"slices"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/kubernetes"
)

// KeyHolders returns the names of the nodes that have a key: every replica, spare and shim,
// and each stand-in that speaks TLS.
func KeyHolders(d *config.Deployment) (names []string) {
	for _, node := range d.Nodes("") {
		if system, err := d.Standin(node.Name); err != nil || system.TLS != nil {
			names = append(names, node.Name)
		}
	}
	return names
}

// IssueKeys gives each named node, or with no names every node, a new key and
// certificate for the hosts now in the configuration. Earlier certificates stay good
// until they expire or are revoked, so nodes can take up the new ones at any time.
func IssueKeys(d *config.Deployment, names ...string) error {
	holders := KeyHolders(d)
	for _, name := range names {
		if !slices.Contains(holders, name) {
			return fmt.Errorf("%s has no replica or shim named %q", d.File(), name)
		}
	}
	if len(names) == 0 {
		names = holders
	}
	authority, err := keys.LoadAuthority(d.Dir)
	if err != nil {
		return err
	}
	if err := authority.Note(access.ActNow().By); err != nil {
		return err
	}
	if err := recordNames(d); err != nil {
		return err
	}
	for _, name := range names {
		hosts, err := reachedAt(d, name)
		if err != nil {
			return err
		}
		if err := authority.Issue(name, hosts...); err != nil {
			return err
		}
	}
	return nil
}

// SwitchAuthority makes the newer of two authorities the one that issues, and has it
// sign all that the older one did: the placement, and every node's certificate.
func SwitchAuthority(d *config.Deployment, authority *keys.Authority) error {
	founding, err := ReadPlacement(d)
	if err != nil {
		return err
	}
	// The placement goes first, since nothing but the switch itself keeps Drop from ending its signature.
	if err := writePlacement(d, authority, founding); err != nil {
		return err
	}
	if err := authority.Switch(); err != nil {
		return err
	}
	return IssueKeys(d)
}

// reachedAt returns the hosts at which clients reach a node.
func reachedAt(d *config.Deployment, name string) ([]string, error) {
	_, machine, isOther := d.Machine(name)
	if isOther != nil {
		return nil, nil
	}
	cluster, err := kubernetes.Open(d)
	if cluster == nil {
		return hosts(machine), err
	}
	return append(hosts(machine), cluster.ClientHosts()...), nil
}

func hosts(replica config.Replica) []string {
	var hosts []string
	for _, address := range append([]string{replica.API, replica.Peer}, slices.Sorted(maps.Values(replica.Ports))...) {
		host, _, _ := net.SplitHostPort(address) // validated with the deployment
		hosts = append(hosts, host)
		if config.IsLoopback(host) {
			hosts = append(hosts, "localhost", "127.0.0.1")
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
