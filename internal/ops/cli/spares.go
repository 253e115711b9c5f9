package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
)

var obstacles = map[string]string{
	succession.NoSpare:   "no spare is ready",
	succession.FullZones: "no zone may have a third replica, so it needs a spare in another zone",
}

// printSpares says where each name has gone, how each spare is, and what keeps a cell from healing.
func (p *Program) printSpares(w io.Writer, d *config.Deployment, machines []survey.Report) {
	versions := survey.VersionsIn(d, survey.Holders(machines))
	for _, cell := range d.Cells {
		reports := slices.DeleteFunc(slices.Clone(machines), func(r survey.Report) bool { return r.Node.Cell != cell.Name })
		if !slices.ContainsFunc(reports, func(r survey.Report) bool { return r.Holds != r.Node.Name }) {
			continue
		}
		fmt.Fprintln(w)
		for _, r := range reports {
			if r.Holds != r.Node.Name {
				fmt.Fprintf(w, "The machine %s, in zone %s, %s.\n", r.Node.Name, r.Node.Zone, describeMachine(r, versions))
			}
		}
		i := slices.IndexFunc(reports, func(r survey.Report) bool { return r.Holds != "" && r.Status.Role == replica.Leader && r.Spares != nil })
		if i < 0 {
			continue
		}
		stuck := reports[i].Spares.Obstacles
		for _, name := range slices.Sorted(maps.Keys(stuck)) {
			fmt.Fprintf(w, "Cell %s heals only to %d replicas: %s is silent, and %s.\n", cell.Name, config.CellSize-len(stuck), name, obstacles[stuck[name]])
		}
	}
}

// awaitedSpares returns nil unless the cell has no leader for want of their word.
func awaitedSpares(reports []survey.Report, cell string) error {
	for _, r := range reports {
		if r.Node.Cell == cell && r.Spares != nil && r.Spares.Awaited != nil {
			return fmt.Errorf("cell %s has lost three disks, and waits to hear whether its names have gone to %s: start those machines, or replacements on empty folders",
				cell, strings.Join(r.Spares.Awaited, " or "))
		}
	}
	return nil
}

func describeMachine(r survey.Report, versions *survey.Versions) string {
	switch {
	case r.Holds != "":
		return fmt.Sprintf("holds the name %s at %s", r.Holds, r.Node.URL)
	case r.Err != nil:
		return "holds no name and is " + unreachable
	case r.Spares == nil || r.Status.Role != string(config.RoleSpare):
		return "has yet to hear that it holds no name"
	case versions.Lacks(r.Node):
		return "is a spare, but takes no name until you start it on a build that has its cell's version"
	case r.Spares.DiskFull:
		return "is a spare, but takes no name until you make room on its disk"
	case r.Spares.Keeps != "":
		return fmt.Sprintf("is a spare, and keeps its disk of %s until a successor has all that is on it, or you empty its folder", r.Spares.Keeps)
	case r.Spares.KeepsDamaged:
		return "is a spare, and has a disk in a folder named damaged, which is yours to delete"
	}
	return "is a spare"
}
