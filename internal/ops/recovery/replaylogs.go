package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
)

// A restored cell has forgotten who was reassigned, so any instance that it or the configuration
// has may have been called in the lost time. A replay needs the logs of them all.

// Instances lists those whose logs are needed. A tenant may have been in another cell
// and called that cell's, which are here as retired.
func (r Replay) Instances() []*wire.Instance {
	all := r.ownInstances()
	for _, in := range r.onlyNeighbours() {
		all = append(all, &wire.Instance{System: in.System, Name: in.Name})
	}
	return append(all, r.awaitedInstances(byLabel(all))...)
}

// onlyNeighbours lists those of the Neighbours that the cell has nothing to do with, each once.
func (r Replay) onlyNeighbours() (only []*wire.Instance) {
	listed := byLabel(r.ownInstances())
	for _, in := range r.Neighbours {
		if listed[in.Label()] == nil {
			listed[in.Label()], only = in, append(only, in)
		}
	}
	return only
}

// ownInstances lists those that the cell is to have. One that the configuration lacks is retired.
func (r Replay) ownInstances() []*wire.Instance {
	all, listed := slices.Clone(r.Configured.GetList()), byLabel(r.Configured.GetList())
	for _, system := range r.App.Systems() {
		if engine.FirstToCall(r.App.Rules, system) > 0 && r.Logs[system] == nil && !slices.Contains(r.Without, system) {
			continue // A new one is called only once it is configured.
		}
		if !slices.ContainsFunc(all, func(in *wire.Instance) bool { return in.System == system }) {
			listed[system] = &wire.Instance{System: system, Rest: true}
			all = append(all, listed[system])
		}
	}
	for _, in := range r.Restored.GetList() {
		if listed[in.Label()] == nil {
			all = append(all, &wire.Instance{System: in.System, Name: in.Name})
		}
	}
	return all
}

func byLabel(instances []*wire.Instance) map[string]*wire.Instance {
	found := make(map[string]*wire.Instance, len(instances))
	for _, in := range instances {
		found[in.Label()] = in
	}
	return found
}

func (r Replay) checkLogsAreGiven(needed []*wire.Instance) error {
	isAccountedFor := func(label string) bool { return len(r.Logs[label]) > 0 || slices.Contains(r.Without, label) }
	if missing := slices.DeleteFunc(slices.Sorted(maps.Keys(byLabel(needed))), isAccountedFor); len(missing) > 0 {
		return fmt.Errorf("the action log of %s is missing: give it with --log %s=FILE, or see --without", someOf(missing), missing[0])
	}
	return nil
}

func someOf(labels []string) string {
	if more := len(labels) - maxSigns; more > 0 {
		return fmt.Sprintf("%s and %d more", someOf(labels[:maxSigns]), more)
	}
	return strings.Join(labels, ", ")
}

// recallInstances keeps the calls that follow the fence from going to instances that have been replaced.
func (r Replay) recallInstances(ctx context.Context) error {
	wanted := operator.OfSameSystems(r.ownInstances(), r.Restored)
	if r.Restored == nil || maps.EqualFunc(byLabel(r.Restored.List), byLabel(wanted), (*wire.Instance).EqualVT) {
		return nil
	}
	r.Say("giving cell %s the configuration's instances", r.Cell)
	return r.Cells.Act(ctx, r.Cell, &wire.Act{Id: r.Random() | 1, Why: r.Why, Kind: &wire.Act_Assign{Assign: &wire.Instances{List: wanted}}})
}

// checkReachable fails if a tenant whose move was forgotten is back in a cell that does not call its instance.
// Its calls would go to another's.
func (s *search) checkReachable() error {
	for _, in := range s.onlyNeighbours() {
		for _, tenant := range in.Tenants {
			if s.covers(tenant) && s.serving[tenantAt{in.System, tenant}] == "" {
				return fmt.Errorf("%s is in cell %s, which does not call its instance %s: add that cell to the table's cells, hand out the file, and run this again", tenant, s.Cell, in.Label())
			}
		}
	}
	return nil
}

// A tenantAt is a tenant of one system. With no tenant, it stands for all that no instance lists.
type tenantAt struct{ system, tenant string }

func (s *search) noteServed(in *wire.Instance) {
	for _, tenant := range in.Tenants {
		s.serving[tenantAt{in.System, tenant}] = in.Label()
	}
	if in.Rest {
		s.serving[tenantAt{in.System, ""}] = in.Label()
	}
}

// logsOf labels the system's logs that might have a call of the tenant: that of its instance, and each that has any other.
func (s *search) logsOf(system, tenant string) []string {
	labels := s.loggedIn[system][tenant]
	if own := cmp.Or(s.serving[tenantAt{system, tenant}], s.serving[tenantAt{system, ""}]); own != "" && !s.unread[own] && !slices.Contains(labels, own) {
		return append(slices.Clip(labels), own)
	}
	return labels
}
