package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

// demandOn adds up what the cell's replicas are sent.
func demandOn(reports []Report, cell string) onceclient.Demand {
	sum := onceclient.Demand{Busiest: map[string]int{}}
	for _, r := range reports {
		if demand := r.Status.Demand; r.Node.Cell == cell {
			sum.Rate, sum.Overloaded = sum.Rate+demand.Rate, sum.Overloaded || demand.Overloaded
			for tenant, rate := range demand.Busiest {
				sum.Busiest[tenant] += rate
			}
		}
	}
	return sum
}

// AdviseMove says which tenant should leave the cell, and where to. It is empty unless the cell is overloaded, or past its planned rate.
func AdviseMove(d *config.Deployment, reports []Report, cell string) string {
	demand := demandOn(reports, cell)
	if fits := !demand.Overloaded && demand.Rate <= layout.CellRate; fits || len(demand.Busiest) == 0 {
		return ""
	}
	tenant := slices.MaxFunc(slices.Sorted(maps.Keys(demand.Busiest)), func(a, b string) int { return cmp.Compare(demand.Busiest[a], demand.Busiest[b]) })
	rate := demand.Busiest[tenant]
	advice := fmt.Sprintf(d.App.Say("Cell %s is sent too much: about %d {task}s a second, and %d of them by the {tenant} %s. "), cell, demand.Rate, rate, tenant)
	if len(demand.Busiest) == 1 {
		return advice + "No other is busy there, so a move would not help."
	}
	// A move must leave the destination within its plan and less busy than this cell is, unless it is idle.
	destination, least := "", max(min(layout.CellRate, demand.Rate)-rate, 1)
	for _, other := range d.CellNames() {
		_, leaderless := Leader(reports, other)
		if leaderless != nil || !d.ShareInstances(cell, other, tenant) {
			continue
		}
		if there := demandOn(reports, other); !there.Overloaded && there.Rate < least {
			destination, least = other, there.Rate
		}
	}
	if destination == "" {
		return advice + d.App.Say("No cell has room for it: add one with `{name} grow`, and move it there.")
	}
	return advice + fmt.Sprintf("Move it: %s move %s %s %s", d.App.Name, d.Dir, tenant, destination)
}
