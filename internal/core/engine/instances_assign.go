package engine

import (
	"fmt"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// An act replaces the directory. Each tenant then has the instances that it lists, and the engine has the calls follow.

// switchoverTicks is how long tenants wait for an operator's command that may have died.
const switchoverTicks = 10

// takeFirstInstances serves nobody if they make no sense, since a call must not go to the wrong one. An act can mend that.
func (p *pool) takeFirstInstances(all *wire.Instances) {
	if len(all.GetList()) == 0 {
		return
	}
	d, err := p.draftDirectory(all, nil)
	if err == nil {
		p.table.Set(directoryKey, wire.Marshal(all))
		p.useDirectory(d)
		return
	}
	retired := &wire.Instances{}
	for _, s := range p.systems {
		retired.List = append(retired.List, &wire.Instance{System: s.name})
	}
	p.takeFirstInstances(retired)
}

// checkedDirectory is draftDirectory for what a person has given.
func (p *pool) checkedDirectory(all *wire.Instances) (*directory, error) {
	for _, listing := range all.GetList() {
		if p.system(listing.System) == nil {
			return nil, fmt.Errorf("the rules of the cell's version call no system %q", listing.System)
		}
		if listing.Name != "" && ondisk.IsNoName(listing.Name) {
			return nil, fmt.Errorf("%.80q can't name an instance", listing.Name)
		}
	}
	return p.draftDirectory(all, nil)
}

// checkRemoved keeps an instance listed for as long as a replay would need its action log.
func (p *pool) checkRemoved(d *directory, expiredMS, retentionMS int64) error {
	for _, in := range p.directory.instances {
		if d.labelled(in.label) == nil && in.CalledMs != 0 && in.CalledMs > expiredMS {
			until := time.UnixMilli(in.CalledMs + retentionMS).UTC().Format(time.RFC3339)
			return fmt.Errorf("a restore would need the action log of %s until %s, so keep it listed until then, as retired", in.label, until)
		}
	}
	return nil
}

// leaves returns the tenant's instance of that system if the draft gives it another, or else nil.
func (p *pool) leaves(d *directory, tenant string, s *system) *instance {
	if in := p.directory.routeOf(tenant)[s.index]; in != d.routeOf(tenant)[s.index] && in.Instance != nobody {
		return in
	}
	return nil
}

// replace makes the draft of those listings the directory. It first has withdraw take each instance from the shims that lose it.
func (p *pool) replace(all *wire.Instances, d *directory, withdraw func(in *instance, next *wire.Instance)) {
	p.table.Set(directoryKey, wire.Marshal(all))
	p.keepFormerTenants(all)
	for _, in := range p.directory.instances {
		if d.labelled(in.label) == nil {
			withdraw(in, &wire.Instance{})
			p.fileEpoch(in) // It stays marked as awake, or a call that leaves it would rouse it into another's place.
		}
	}
	for i, in := range d.instances {
		if in.listing != nil && losesAShim(in.listing, d.listings[i]) {
			withdraw(in, d.listings[i])
		}
	}
	p.useDirectory(d)
	*p.switchover = nil
}

func losesAShim(before, after *wire.Instance) bool {
	switch {
	case before.Retired():
		return false
	case len(before.Shims) == 0:
		return after.Retired() || len(after.Shims) > 0
	}
	return slices.ContainsFunc(before.Shims, func(shim string) bool { return !after.MayFront(shim) })
}

// addSystems stores the instances of those that are new among the named ones. They serve once the pool is restored with them.
func (p *pool) addSystems(systems []string, added *wire.Instances) error {
	trial := &pool{table: p.table, epochFloor: p.epochFloor, directory: &directory{}, systems: newSystems(systems)}
	if _, err := trial.checkedDirectory(added); err != nil {
		return err
	}
	all := &wire.Instances{}
	if err := all.UnmarshalVT(p.table.Get(directoryKey)); err != nil {
		return err
	}
	called := slices.DeleteFunc(all.List, func(in *wire.Instance) bool { return p.system(in.System) == nil })
	p.table.Set(directoryKey, wire.Marshal(&wire.Instances{List: append(called, added.List...)}))
	return nil
}

// beginSwitchover adds to the tenants that wait already, which may have no task left by which to be found.
func (p *pool) beginSwitchover(keys []string) {
	if p.now.IsTotal() {
		return // There a call that waits is tied too.
	}
	keys = append(keys, (*p.switchover).GetKeys()...)
	slices.Sort(keys)
	*p.switchover = &wire.Switchover{Keys: slices.Compact(keys), UntilTick: p.now.Ticks() + switchoverTicks}
}

// isSwitching reports whether any tenant waits for a switchover.
func (p *pool) isSwitching() bool { return *p.switchover != nil }

// switches reports whether beginSwitchover was given that key.
func (p *pool) switches(key string) bool {
	_, listed := slices.BinarySearch((*p.switchover).GetKeys(), key)
	return listed
}

// reviewSwitchover is for each tick.
func (p *pool) reviewSwitchover() {
	if switchover := *p.switchover; switchover != nil && p.now.Ticks() >= switchover.UntilTick {
		*p.switchover = nil
		p.tasks.WakeAll()
	}
}
