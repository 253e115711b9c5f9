package layout

import (
	"cmp"
	"net"
	"slices"

	"unidose/internal/access"
	"unidose/internal/config"
	"unidose/internal/keys"
)

// IssueKeys gives every replica and shim a new key and certificate from the
// deployment's authority, for the hosts now in its configuration. Earlier
// certificates stay valid, so nodes can take up the new ones at any time.
func IssueKeys(d *config.Deployment) error {
	authority, err := issueReplicaKeys(d.Dir, d.Cells...)
	if err != nil {
		return err
	}
	for _, system := range d.Systems {
		for _, shim := range system.Shims {
			if err := authority.Issue(shim.Name); err != nil {
				return err
			}
		}
		if system.Standin != nil && system.TLS != nil {
			if err := authority.Issue(system.Standin.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// issueReplicaKeys notes who is issuing, and returns the authority for any other nodes.
func issueReplicaKeys(dir string, cells ...config.Cell) (*keys.Authority, error) {
	authority, err := keys.LoadAuthority(dir)
	if err != nil {
		return nil, err
	}
	if err := authority.Note(access.ActNow().By); err != nil {
		return nil, err
	}
	for _, cell := range cells {
		for _, replica := range cell.Replicas {
			if err := authority.Issue(replica.Name, hosts(replica)...); err != nil {
				return nil, err
			}
		}
	}
	return authority, nil
}

func hosts(replica config.Replica) []string {
	var hosts []string
	for _, address := range []string{replica.API, replica.Peer, cmp.Or(replica.MLLP, replica.API)} {
		host, _, _ := net.SplitHostPort(address) // validated with the deployment
		hosts = append(hosts, host)
		if config.IsLoopback(host) {
			hosts = append(hosts, "localhost", "127.0.0.1")
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}
