package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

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
	for _, cell := range d.Cells {
		if !cell.HasSpares() {
			continue
		}
		fmt.Fprintln(w)
		reports := slices.DeleteFunc(slices.Clone(machines), func(r survey.Report) bool { return r.Node.Cell != cell.Name })
		for _, r := range reports {
			if r.Holds != r.Node.Name {
				fmt.Fprintf(w, "The machine %s, in zone %s, %s.\n", r.Node.Name, r.Node.Zone, describeMachine(r))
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

func describeMachine(r survey.Report) string {
	switch {
	case r.Holds != "":
		return fmt.Sprintf("holds the name %s at %s", r.Holds, r.Node.URL)
	case r.Err != nil:
		return "holds no name and is " + unreachable
	case r.Spares == nil || r.Status.Role != string(config.RoleSpare):
		return "has yet to hear that it holds no name"
	case r.Spares.DiskFull:
		return "is a spare, but takes no name until you make room on its disk"
	case r.Spares.Keeps != "":
		return fmt.Sprintf("is a spare, and keeps its disk of %s until a successor has caught up, or you empty its folder", r.Spares.Keeps)
	}
	return "is a spare"
}
