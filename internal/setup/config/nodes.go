package config

// Role is a kind of node, and the name of the command that runs it.
type Role string

// The roles.
const (
	RoleReplica Role = "replica"
	RoleShim    Role = "shim"
	RoleStandin Role = "standin"
)

// Node is one process of a deployment, as `unidose nodes --json` prints it.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Data is the one folder that is the node's disk.
	Data string `json:"data"`
	// Host is the machine that runs it, if the deployment names one.
	Host string `json:"host,omitempty"`
	// Command is the argv that runs the node in the foreground.
	Command []string `json:"command"`

	// Cell, Zone, URL and MLLP are set for a replica, and System for the others.
	Cell   string `json:"cell,omitempty"`
	Zone   string `json:"zone,omitempty"`
	URL    string `json:"url,omitempty"`
	MLLP   string `json:"mllp,omitempty"`
	System string `json:"system,omitempty"`
}

// Nodes lists every process of the deployment, replicas first, with commands
// that run the given unidose binary.
func (d *Deployment) Nodes(binary string) []Node {
	var nodes []Node
	add := func(n Node) {
		n.Command = []string{binary, string(n.Role), d.Dir, n.Name}
		nodes = append(nodes, n)
	}
	for _, cell := range d.Cells {
		for _, r := range cell.Replicas {
			add(Node{Name: r.Name, Role: RoleReplica, Data: r.Data, Host: r.Host, Cell: cell.Name, Zone: r.Zone, URL: r.URL(), MLLP: r.MLLP})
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
