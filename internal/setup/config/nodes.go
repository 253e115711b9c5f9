package config

import (
	"encoding/json"
	"slices"
)

// Role is a kind of node, and the name of the command that runs it.
type Role string

// The roles.
const (
	RoleReplica Role = "replica"
	RoleSpare   Role = "spare"
	RoleShim    Role = "shim"
	RoleStandin Role = "standin"
)

// Node is one process of a deployment, as the command `nodes --json` prints it.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Data is the one folder that is the node's disk.
	Data string `json:"data"`
	// Host is the machine that runs it, if the deployment names one.
	Host string `json:"host,omitempty"`
	// Command is the argv that runs the node in the foreground.
	Command []string `json:"command"`

	// Cell, Zone, URL and Ports are set for a replica or a spare, and System for the others.
	Cell   string            `json:"cell,omitempty"`
	Zone   string            `json:"zone,omitempty"`
	URL    string            `json:"url,omitempty"`
	System string            `json:"system,omitempty"`
	Ports  map[string]string `json:"-"`
}

// MarshalJSON shows each of the application's ports as a field of its own.
func (n Node) MarshalJSON() ([]byte, error) {
	type plain Node
	object, err := json.Marshal(plain(n))
	if err != nil || len(n.Ports) == 0 {
		return object, err
	}
	ports, err := json.Marshal(n.Ports)
	if err != nil {
		return nil, err
	}
	return slices.Concat(object[:len(object)-1], []byte(","), ports[1:]), nil
}

// Nodes lists every process of the deployment, replicas and spares first, with commands
// that run the given binary.
func (d *Deployment) Nodes(binary string) []Node {
	var nodes []Node
	listed := map[[2]string]bool{}
	add := func(n Node) {
		if listed[[2]string{string(n.Role), n.Name}] {
			return // Instances may share a node.
		}
		listed[[2]string{string(n.Role), n.Name}] = true
		n.Command = []string{binary, string(n.Role), d.Dir, n.Name}
		nodes = append(nodes, n)
	}
	for _, cell := range d.Cells {
		for i, r := range cell.Machines() {
			role := RoleReplica
			if i >= len(cell.Replicas) {
				role = RoleSpare
			}
			add(Node{Name: r.Name, Role: role, Data: r.Data, Host: r.Host, Cell: cell.Name, Zone: r.Zone, URL: r.URL(), Ports: r.Ports})
		}
	}
	for _, system := range d.Systems {
		for _, shim := range system.Shims {
			add(Node{Name: shim.Name, Role: RoleShim, Data: shim.Data, Host: shim.Host, System: system.Name})
		}
	}
	for _, system := range d.Systems {
		if s := system.Standin; s != nil {
			add(Node{Name: s.Name, Role: RoleStandin, Data: s.Data, Host: s.Host, System: system.Name})
		}
	}
	return nodes
}
