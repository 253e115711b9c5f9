package survey

import (
	"cmp"
	"context"
	"slices"

	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/health"
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// latestHolders returns nil unless a machine of the cell has spoken of any.
func latestHolders(reports []Report, cell string) (latest *health.Holders) {
	for _, r := range reports {
		if r.Node.Cell != cell || r.Spares == nil {
			continue
		}
		if said := r.Spares.Holders; latest == nil || cmp.Or(cmp.Compare(said.RestoredMS, latest.RestoredMS), cmp.Compare(said.Version, latest.Version)) > 0 {
			latest = said
		}
	}
	return latest
}

func findNames(reports []Report) {
	for i, r := range reports {
		holders := latestHolders(reports, r.Node.Cell)
		if holders == nil {
			if r.Node.Role == config.RoleReplica {
				reports[i].Holds = r.Node.Name
			}
			continue
		}
		for name, machine := range holders.Machines {
			if machine == r.Node.Name {
				reports[i].Holds = name
			}
		}
	}
}

// Holders leaves out the reports of spares. A spare that holds a name takes the place of that name's own machine.
func Holders(reports []Report) []Report {
	place := func(r Report) int {
		return slices.IndexFunc(reports, func(own Report) bool { return own.Node.Name == r.Holds })
	}
	holders := slices.DeleteFunc(slices.Clone(reports), func(r Report) bool { return r.Holds == "" })
	slices.SortStableFunc(holders, func(a, b Report) int { return cmp.Compare(place(a), place(b)) })
	return holders
}

// Seated returns the deployment with each name at the machine that holds it, by the latest that the machines say or
// that their data folders here have.
func Seated(ctx context.Context, d *config.Deployment, c *onceclient.Client) *config.Deployment {
	reports := askEach(ctx, d.Nodes(""), func(ctx context.Context, r *Report) error { return r.fillThrough(ctx, c) })
	latest := map[string]*wire.Holders{}
	for _, cell := range d.Cells {
		latest[cell.Name] = spared.SeatedOnDisk(d, cell).Holders
		if said := latestHolders(reports, cell.Name); said != nil {
			holders := &wire.Holders{RestoredMs: said.RestoredMS, Version: said.Version}
			for _, replica := range cell.Replicas {
				holders.List = append(holders.List, &wire.Holder{Machine: said.Machines[replica.Name]})
			}
			latest[cell.Name] = slices.MaxFunc([]*wire.Holders{holders, latest[cell.Name]}, succession.Compare)
		}
	}
	return d.Seated(latest)
}
