package survey

import (
	"cmp"
	"errors"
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
			sum.Refused = append(sum.Refused, demand.Refused...)
		}
	}
	return sum
}

// Refusals names the tenants that the cell has just answered with 429, or returns nil.
func Refusals(reports []Report, cell string) error {
	counts := map[onceclient.Refused]int{}
	for _, refused := range demandOn(reports, cell).Refused {
		counts[onceclient.Refused{Tenant: refused.Tenant, Cause: refused.Cause}] += refused.Count
	}
	var refusals []error
	for _, of := range slices.SortedFunc(maps.Keys(counts), func(a, b onceclient.Refused) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Cause, b.Cause))
	}) {
		refusals = append(refusals, fmt.Errorf("cell %s has just refused %s %d times with 429, as %s", cell, of.Tenant, counts[of], of.Cause))
	}
	return errors.Join(refusals...)
}

// AdviseMove names the busiest tenant of a cell that lacks room or is past its planned rate, and the remedy. It is otherwise empty.
func AdviseMove(d *config.Deployment, reports []Report, cell string) string {
	demand := demandOn(reports, cell)
	lacksRoom := demand.Overloaded || slices.ContainsFunc(demand.Refused, onceclient.Refused.IsForRoom)
	if fits := !lacksRoom && demand.Rate <= layout.CellRate; fits || len(demand.Busiest) == 0 {
		return ""
	}
	tenant := slices.MaxFunc(slices.Sorted(maps.Keys(demand.Busiest)), func(a, b string) int { return cmp.Compare(demand.Busiest[a], demand.Busiest[b]) })
	advice := fmt.Sprintf(d.App.Say("Cell %s is sent too much: about %d {task}s a second, and %d of them by the {tenant} %s. "), cell, demand.Rate, demand.Busiest[tenant], tenant)
	switch {
	case len(demand.Busiest) == 1:
		return advice + "No other is busy there, so a move would not help."
	case len(d.Cells) == 1:
		return advice + fmt.Sprintf(d.App.Say("Add a cell with `{name} grow`, and then run `{name} balance %s --apply`."), d.Dir)
	}
	return advice + fmt.Sprintf(d.App.Say("Run `{name} balance %s --apply`."), d.Dir)
}
