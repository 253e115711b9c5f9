package survey

import (
	"fmt"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Versions is how far an upgrade of a whole deployment has got.
type Versions struct {
	// Cells has the version of each that answered, by name.
	Cells map[string]*wire.CellVersion
	// Common is the newest that every node which answered has, and Newest the newest that any has.
	Common, Newest *wire.CellVersion

	nodes map[string]*wire.CellVersion
	// names has every node, silent those that said nothing, and awaited the new systems that have no shim ready.
	names, silent, awaited []string
}

// VersionsIn goes by the replicas' reports, which speak for their shims and spares too.
func VersionsIn(d *config.Deployment, reports []Report) *Versions {
	v := &Versions{Cells: map[string]*wire.CellVersion{}, nodes: map[string]*wire.CellVersion{}}
	for _, r := range reports {
		if r.Err != nil {
			continue
		}
		said := r.Status.Versions
		v.Cells[r.Node.Cell] = v.Cells[r.Node.Cell].Join(OnWire(said.Cell))
		v.add(r.Node.Name, said.Own)
		for name, versions := range said.Shims {
			v.add(name, versions)
		}
		for name, versions := range said.Spares {
			v.add(name, versions)
		}
		if system := said.AwaitedSystem; system != "" && r.Status.Role == "leader" && !slices.Contains(v.awaited, system) {
			v.awaited = append(v.awaited, system)
		}
	}
	for _, node := range d.Nodes("") {
		if v.nodes[node.Name] != nil {
			v.names = append(v.names, node.Name)
		} else if node.Role == config.RoleShim || slices.ContainsFunc(reports, func(r Report) bool { return r.Node.Name == node.Name }) {
			v.silent = append(v.silent, node.Name)
		}
	}
	return v
}

func (v *Versions) add(node string, versions onceclient.VersionRange) {
	newest := OnWire(versions.Newest)
	if v.Common == nil {
		v.Common = newest
	}
	v.nodes[node], v.Common, v.Newest = newest, v.Common.Meet(newest), v.Newest.Join(newest)
}

// OnWire returns the form that can be compared and shown.
func OnWire(v onceclient.Version) *wire.CellVersion {
	return &wire.CellVersion{Library: v.Library, Rules: v.Rules}
}

// Reached reports whether every cell that answered is at that version, or beyond it.
func (v *Versions) Reached(version *wire.CellVersion) bool {
	for _, at := range v.Cells {
		if !at.Covers(version) {
			return false
		}
	}
	return true
}

// Lacks reports whether the node is known to run a build that is older than its cell's version.
func (v *Versions) Lacks(node config.Node) bool {
	return v.nodes[node.Name] != nil && !v.nodes[node.Name].Covers(v.Cells[node.Cell])
}

// Obstacles says what keeps the cells from being raised to that version, or returns "".
func (v *Versions) Obstacles(to *wire.CellVersion) string {
	var found []string
	note := func(format string, names []string) {
		if len(names) > 0 {
			found = append(found, fmt.Sprintf(format, strings.Join(names, ", ")))
		}
	}
	note("an older build runs on %s", slices.DeleteFunc(slices.Clone(v.names), func(name string) bool { return v.nodes[name].Covers(to) }))
	note("nothing is heard from %s", v.silent)
	note("no shim is ready to call the new system %s", v.awaited)
	return strings.Join(found, "; ")
}
