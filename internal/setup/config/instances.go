package config

import (
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
)

// theRest is written in place of a list of tenants.
const theRest = "*"

// SystemTiming is one system's own Timing. What is zero is as the deployment has it.
type SystemTiming struct {
	// Silence is how long the system may be silent while it is busy. That of its shims is not its own.
	Silence Duration `toml:"silence"`
	Call    Duration `toml:"call"`
}

// TimingOf returns the timing that holds for calls to the system.
func (d *Deployment) TimingOf(s *System) SystemTiming {
	return SystemTiming{cmp.Or(s.Timing.Silence, d.Timing.Silence), cmp.Or(s.Timing.Call, d.Timing.Call)}
}

// Label is what people call it, such as "ledger/boston".
func (s *System) Label() string { return wire.Label(s.Name, s.Instance) }

// ServesRest reports whether it serves the tenants that no other instance lists.
func (s *System) ServesRest() bool { return len(s.Tenants) == 0 && !s.Retired }

// Fronted returns the instances that the named shim stands in front of. They are all of one system.
func (d *Deployment) Fronted(shim string) []*System {
	return d.systemsWith(func(s *System) bool {
		return slices.ContainsFunc(s.Shims, func(member Shim) bool { return member.Name == shim })
	})
}

// Played returns the instances that the named stand-in plays. They are all of one system.
func (d *Deployment) Played(standin string) []*System {
	return d.systemsWith(func(s *System) bool { return s.Standin != nil && s.Standin.Name == standin })
}

// CalledBy returns the instances that serve the cell.
func (d *Deployment) CalledBy(cell string) []*System {
	return d.systemsWith(func(s *System) bool { return s.Serves(cell) })
}

// ShimsOf names the shims that serve the cell, each once.
func (d *Deployment) ShimsOf(cell string) (names []string) {
	for _, s := range d.CalledBy(cell) {
		for _, shim := range s.Shims {
			names = append(names, shim.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (d *Deployment) systemsWith(wanted func(*System) bool) (systems []*System) {
	for i := range d.Systems {
		if wanted(&d.Systems[i]) {
			systems = append(systems, &d.Systems[i])
		}
	}
	return systems
}

func (d *Deployment) takeTenants(written table, s *System) error {
	key := d.App.Words.Tenant + "s"
	value, found := lookUp(written, key)
	names, isList := value.([]any)
	if !found || value == theRest || len(names) == 1 && names[0] == theRest {
		return nil
	}
	for _, name := range names {
		if tenant, isText := name.(string); isText {
			s.Tenants = append(s.Tenants, tenant)
		}
	}
	if s.Retired = len(names) == 0; !isList || len(s.Tenants) < len(names) {
		return fmt.Errorf("system %s: %s: %v is neither %q nor a list of ids in quotes", s.Label(), key, value, theRest)
	}
	return nil
}

func (v *validator) instance(s *System) {
	at := "system " + s.Label() + ": "
	if s.Instance != "" {
		v.name(at+"instance", s.Instance)
	}
	for _, tenant := range s.Tenants {
		err := app.CheckName("it", tenant)
		v.require(err == nil, "%s%ss: %q: %v", at, v.app.Words.Tenant, tenant, err)
	}
	if s.Timing.Silence.Duration != 0 {
		v.timeout(at+"timing.silence", s.Timing.Silence)
	}
	if s.Timing.Call.Duration != 0 {
		v.timeout(at+"timing.call", s.Timing.Call)
	}
}

// instancesOf checks that a cell has each system, and no two instances of one for any tenant. With
// two, calls of one lane could go to different systems.
func (v *validator) instancesOf(d *Deployment, cell string) {
	names, served := map[uint64]string{}, map[string]bool{}
	for _, s := range d.CalledBy(cell) {
		setting, where := "system "+s.Label()+" at "+s.Address, " for cell "+cell
		if v.unique(setting, "service", s.Label()+where) && s.ServesRest() {
			v.unique(setting, "service", s.Name+" of all other "+v.app.Words.Tenant+"s"+where)
		}
		for _, tenant := range s.Tenants {
			v.unique(setting, "service", s.Name+" of "+tenant+where)
		}
		id := wire.InstanceID(s.Instance)
		v.require(cmp.Or(names[id], s.Instance) == s.Instance, "%s: instance: its name has the same hash as %q, so choose another", setting, names[id])
		names[id], served[s.Name] = s.Instance, served[s.Name] || !s.Retired
	}
	// One that is new in a later version may be added once every node runs this build. No cell is raised without it.
	for _, name := range engine.Systems(d.App.Rules.At(0)) {
		v.require(served[name], "system %s: is missing for cell %s", name, cell)
	}
}
