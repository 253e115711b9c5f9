package replicad

import (
	"cmp"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/setup/config"
)

// Settings returns the part of a configuration that changes results, in the form in
// which a cell keeps it in its log.
func Settings(d *config.Deployment) *wire.Settings {
	return replica.AllowingForLag(&wire.Settings{
		Total:    d.Ordering == config.OrderingTotal,
		WindowMs: d.Tasks.Window.Milliseconds(), AheadMs: d.Tasks.Ahead.Milliseconds(),
		DeadlineMs: d.Tasks.Deadline.Milliseconds(), RetentionMs: d.Tasks.Retention.Milliseconds(),
		MaxInFlight: uint32(d.Tasks.MaxInFlight), CallTicks: callTicks(d.Timing.Call),
		Deferrable: d.Tasks.Defer, MaxDeferred: uint32(d.Tasks.MaxDeferred),
		Agreed: d.App.Config.Agreed(d.Sections),
	})
}

// DoorTerms returns the cell's, as far as this replica has applied, or nil if that is nothing.
func (n *Node) DoorTerms() *engine.Terms { return n.terms.Load() }

func callTicks(call config.Duration) uint32 { return uint32(call.Duration/replica.TickInterval) + 1 }

// Instances returns those that the cell calls, in the form in which it keeps them in its log.
func Instances(d *config.Deployment, cell string) *wire.Instances {
	systems, hasNamed := d.CalledBy(cell), map[string]bool{}
	for _, s := range systems {
		hasNamed[s.Name] = hasNamed[s.Name] || s.Instance != ""
	}
	all := &wire.Instances{}
	for _, s := range systems {
		instance := &wire.Instance{System: s.Name, Name: s.Instance, Tenants: slices.Sorted(slices.Values(s.Tenants)), Rest: s.ServesRest()}
		if s.Timing.Call.Duration != 0 {
			instance.CallTicks = callTicks(s.Timing.Call)
		}
		// All the shims of a system that is one of a kind front it, so a new one needs no act.
		for i := 0; hasNamed[s.Name] && i < len(s.Shims); i++ {
			instance.Shims = append(instance.Shims, s.Shims[i].Name)
		}
		all.List = append(all.List, instance)
	}
	return all
}

func sameInstances(a, b *wire.Instances) bool {
	sorted := func(all *wire.Instances) []*wire.Instance {
		return slices.SortedFunc(slices.Values(all.List), func(a, b *wire.Instance) int {
			return cmp.Or(cmp.Compare(a.System, b.System), cmp.Compare(a.Name, b.Name))
		})
	}
	return slices.EqualFunc(sorted(a), sorted(b), (*wire.Instance).EqualVT)
}

// firstWindows says how many calls each of the cell's systems is sure to take at once.
func firstWindows(d *config.Deployment, cell string) (windows []*wire.FirstWindow) {
	for _, system := range d.Systems {
		if !system.Serves(cell) {
			continue
		}
		calls := shim.SureWindow(connector.CallSockets(&system), len(d.CellsOf(&system)))
		if d.Ordering == config.OrderingTotal && !system.Ordered {
			calls = 1
		}
		if calls > 0 {
			windows = append(windows, &wire.FirstWindow{System: system.Name, Instance: wire.InstanceID(system.Instance), Calls: calls})
		}
	}
	return windows
}
