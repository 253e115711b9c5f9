package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine/waiting"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/once/onceclient"
)

// A tenant is replayed from all of its logs at once, or not at all. So a fence can be lifted without a log if every
// tenant that may have called its instance waits. A later run replays those, from every log that they may have a line in.

// A scope is what one replay covers.
type scope struct {
	// instances are those whose logs are read. tenants are replayed, if they are the cell's.
	instances []*wire.Instance
	tenants   *wire.TenantSet
	// late says that they have waited, and that the cell serves the others.
	late bool
}

// leftOut returns those that will wait once the fence is lifted, or nil.
func (s *scope) leftOut() *wire.TenantSet {
	if others := waiting.Not(s.tenants); !s.late && !waiting.IsEmpty(others) {
		return others
	}
	return nil
}

// unknownCallers follows a label in Despite, by which nobody waits for a log whose callers are unknown.
const unknownCallers = ":callers"

// knownCallers goes by the cell as it is once a replay has begun, and by the configuration.
func (r Replay) knownCallers(known *wire.Tenancies) waiting.Callers {
	callers := waiting.Callers{}
	callers.AddAll(known.FormerCallers)
	callers.AddAll(known.Waiting.GetCallers())
	callers.AddDirectory(r.Restored.GetList())
	callers.AddDirectory(r.ownInstances())
	for _, in := range r.Neighbours {
		callers.Add(in.Label(), waiting.Only(in.Tenants...))
	}
	r.addAlsoWaiting(callers)
	return callers
}

func (r Replay) addAlsoWaiting(callers waiting.Callers) {
	for _, label := range r.Without {
		callers.Add(label, waiting.Only(r.AlsoWaiting...))
	}
}

// scopeOfFence leaves out the tenants that wait already, from an earlier lost time, or that a run which died has left out.
func (r Replay) scopeOfFence(callers waiting.Callers, already *wire.TenantSet) (scope, error) {
	neighbours := byLabel(r.onlyNeighbours())
	for _, label := range r.Without {
		if waiting.IsEmpty(callers[label]) && neighbours[label] == nil && !slices.Contains(r.Despite, label+unknownCallers) {
			return scope{}, fmt.Errorf(r.App.Say("%s is retired, and nothing shows whom it served. Name with --also-waits each {tenant} that it served in the lost time. If there was none, add --despite %[1]s%s"),
				label, unknownCallers)
		}
	}
	isMissing := func(in *wire.Instance) bool { return slices.Contains(r.Without, in.Label()) }
	return scope{instances: slices.DeleteFunc(r.Instances(), isMissing), tenants: waiting.Not(waiting.Either(callers.Of(r.Without), already))}, nil
}

// whoWaits is for the act that lifts the fence. A log may have shown a call that no assignment explains.
func (s *search) whoWaits(callers waiting.Callers) *wire.Waiting {
	tenants := s.scope.leftOut()
	if tenants == nil {
		return nil
	}
	for label, log := range s.outlines {
		callers.Add(label, waiting.Both(waiting.Only(log.tenants...), tenants))
	}
	return &wire.Waiting{Tenants: tenants, Without: s.Without, Callers: callers.List(tenants)}
}

// endWait replays each tenant that waits for none of the logs that are still missing. It reports false if there is none.
func (r Replay) endWait(ctx context.Context) (ended bool, err error) {
	callers := waiting.Callers{}
	callers.AddAll(r.Waiting.GetCallers())
	r.addAlsoWaiting(callers)
	still := callers.Of(r.Without)
	covered := scope{tenants: waiting.Both(r.Waiting.GetTenants(), waiting.Not(still)), late: true}
	if waiting.IsEmpty(covered.tenants) {
		return false, nil
	}
	covered.instances = slices.DeleteFunc(r.Instances(), func(in *wire.Instance) bool {
		return waiting.IsEmpty(waiting.Both(callers[in.Label()], covered.tenants))
	})
	if err := r.checkLogsAreGiven(covered.instances); err != nil {
		return false, err
	}
	lift := &wire.Fence{Replay: &wire.Replay{Run: r.Random(), WaitingMark: r.Waiting.Mark}}
	lift.Waiting = &wire.Waiting{Tenants: still, Without: r.Without, Callers: callers.List(still)}
	if err := r.Cells.Replay(ctx, r.Cell, &wire.ReplayStep{After: lift.Replay}); err != nil {
		return false, err
	}
	r.Say("holding the logs against %s in cell %s", Describe(r.App, covered.tenants), r.Cell)
	found, err := r.search(ctx, covered, r.unreachable(ctx), r.Waiting.Mark)
	if err != nil {
		return false, err
	}
	if err := r.show(ctx, found, lift); err != nil {
		return false, err
	}
	return true, r.lift(ctx, found, lift)
}

// unreachable names the cells that a run goes on without. A tenant that waits has not moved, so they can only be witnesses.
func (r Replay) unreachable(ctx context.Context) []string {
	if !r.RiskTwoOwners {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Cells.Names()), func(cell string) bool {
		_, err := r.Cells.Tenancies(ctx, cell)
		return err == nil
	})
}

// awaitedInstances lists, as retired, those that only the tenants which wait still have to do with.
func (r Replay) awaitedInstances(listed map[string]*wire.Instance) (instances []*wire.Instance) {
	for _, callers := range r.Waiting.GetCallers() {
		if listed[callers.Label] == nil {
			system, name, _ := strings.Cut(callers.Label, "/")
			instances = append(instances, &wire.Instance{System: system, Name: name})
		}
	}
	return instances
}

func (r Replay) checkLabels() error {
	known := byLabel(r.Instances())
	for _, label := range slices.Concat(slices.Sorted(maps.Keys(r.Logs)), r.Without) {
		if known[label] == nil {
			return fmt.Errorf("there is no system %q, only %s", label, someOf(slices.Sorted(maps.Keys(known))))
		}
	}
	for _, label := range r.Without {
		if len(r.Logs[label]) > 0 {
			return fmt.Errorf("%s is given both a log and --without", label)
		}
	}
	if len(r.AlsoWaiting) > 0 && len(r.Without) == 0 {
		return errors.New("--also-waits needs --without")
	}
	return nil
}

// covers reports whether the tenant's lines are replayed.
func (s *search) covers(tenant string) bool {
	return s.owned[tenant] && waiting.Has(s.scope.tenants, tenant)
}

// narrow leaves out of a page the calls that the logs need not have, and the tasks that the replay leaves alone.
func (s *scope) narrow(page onceclient.CallAttempts, isUnread func(instance string) bool) onceclient.CallAttempts {
	page.Attempts = slices.DeleteFunc(page.Attempts, func(attempt onceclient.CallAttempt) bool {
		return isUnread(attempt.Instance) || s.late && !waiting.Has(s.tenants, callid.Tenant(attempt.Call))
	})
	page.Unfinished = slices.DeleteFunc(page.Unfinished, func(task onceclient.Unfinished) bool { return !waiting.Has(s.tenants, task.Tenant) })
	return page
}

// Describe names some tenants for a person.
func Describe(a *app.Definition, tenants *wire.TenantSet) string {
	switch {
	case !tenants.GetAllBut():
		return someOf(tenants.GetNames())
	case len(tenants.Names) == 0:
		return a.Say("every {tenant}")
	}
	return a.Say("every {tenant} but ") + someOf(tenants.Names)
}
