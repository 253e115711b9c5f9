package instances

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

// TakeFirst serves nobody if they make no sense, since a call must not go to the wrong one. An act can mend that.
func (p *Pool) TakeFirst(all *wire.Instances) {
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
		retired.List = append(retired.List, &wire.Instance{System: s.Name})
	}
	p.TakeFirst(retired)
}

// Draft is draftDirectory for what a person has given.
func (p *Pool) Draft(all *wire.Instances) (*Directory, error) {
	for _, listing := range all.GetList() {
		if p.System(listing.System) == nil {
			return nil, fmt.Errorf("the rules of the cell's version call no system %q", listing.System)
		}
		if listing.Name != "" && ondisk.IsNoName(listing.Name) {
			return nil, fmt.Errorf("%.80q can't name an instance", listing.Name)
		}
	}
	return p.draftDirectory(all, nil)
}

// CheckRemoved keeps an instance listed for as long as a replay would need its action log.
func (p *Pool) CheckRemoved(d *Directory, expiredMS, retentionMS int64) error {
	for _, in := range p.directory.instances {
		if d.labelled(in.Label) == nil && in.CalledMs != 0 && in.CalledMs > expiredMS {
			until := time.UnixMilli(in.CalledMs + retentionMS).UTC().Format(time.RFC3339)
			return fmt.Errorf("a restore would need the action log of %s until %s, so keep it listed until then, as retired", in.Label, until)
		}
	}
	return nil
}

// Leaves returns the tenant's instance of that system if the draft gives it another, or else nil.
func (p *Pool) Leaves(d *Directory, tenant string, s *System) *Instance {
	if in := p.directory.RouteOf(tenant)[s.Index]; in != d.RouteOf(tenant)[s.Index] && in.Instance != nobody {
		return in
	}
	return nil
}

// Replace makes the draft of those listings the directory. It first has withdraw take each instance from the shims that lose it.
func (p *Pool) Replace(all *wire.Instances, d *Directory, withdraw func(in *Instance, next *wire.Instance)) {
	p.table.Set(directoryKey, wire.Marshal(all))
	p.keepFormerTenants(all)
	for _, in := range p.directory.instances {
		if d.labelled(in.Label) == nil {
			withdraw(in, &wire.Instance{})
			p.fileEpoch(in) // It stays marked as awake, or a call that leaves it would rouse it into another's place.
		}
	}
	for i, in := range d.instances {
		if in.Listing != nil && losesAShim(in.Listing, d.listings[i]) {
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

// AddSystems stores the instances of those that are new among the named ones. They serve once the pool is restored with them.
func (p *Pool) AddSystems(systems []string, added *wire.Instances) error {
	trial := &Pool{now: p.now, table: p.table, epochFloor: p.epochFloor, directory: &Directory{}, systems: newSystems(systems)}
	if _, err := trial.Draft(added); err != nil {
		return err
	}
	all := &wire.Instances{}
	if err := all.UnmarshalVT(p.table.Get(directoryKey)); err != nil {
		return err
	}
	called := slices.DeleteFunc(all.List, func(in *wire.Instance) bool { return p.System(in.System) == nil })
	p.table.Set(directoryKey, wire.Marshal(&wire.Instances{List: append(called, added.List...)}))
	return nil
}

// BeginSwitchover adds to the tenants that wait already, which may have no task left by which to be found.
func (p *Pool) BeginSwitchover(keys []string) {
	if p.now.IsTotal() {
		return // There a call that waits is tied too.
	}
	keys = append(keys, (*p.switchover).GetKeys()...)
	slices.Sort(keys)
	*p.switchover = &wire.Switchover{Keys: slices.Compact(keys), UntilTick: p.now.Ticks() + switchoverTicks}
}

// IsSwitching reports whether any tenant waits for a switchover.
func (p *Pool) IsSwitching() bool { return *p.switchover != nil }

// Switches reports whether beginSwitchover was given that key.
func (p *Pool) Switches(key string) bool {
	_, listed := slices.BinarySearch((*p.switchover).GetKeys(), key)
	return listed
}

// ReviewSwitchover is for each tick.
func (p *Pool) ReviewSwitchover() {
	if switchover := *p.switchover; switchover != nil && p.now.Ticks() >= switchover.UntilTick {
		*p.switchover = nil
		p.tasks.WakeAll()
	}
}
