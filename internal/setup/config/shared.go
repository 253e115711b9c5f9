package config

import (
	"cmp"
	"reflect"
	"slices"
)

// One shim or stand-in may serve thousands of instances. The file describes it in the first table
// that has it, and the others only name it. In a Deployment each System has it whole.

// firsts has what the tables so far were the first to give.
type firsts struct {
	// fronted are the systems that gave their own shims, by their names.
	fronted  map[string][]*System
	shims    map[string]Shim
	standins map[string]*Standin
}

func newFirsts() firsts {
	return firsts{map[string][]*System{}, map[string]Shim{}, map[string]*Standin{}}
}

func (f firsts) add(s *System) {
	if f.usualShims(s) == nil && len(s.Shims) > 0 {
		f.fronted[s.Name] = append(f.fronted[s.Name], s)
	}
	for _, shim := range s.Shims {
		f.shims[shim.Name] = cmp.Or(f.shims[shim.Name], shim)
	}
	if s.Standin != nil {
		f.standins[s.Standin.Name] = cmp.Or(f.standins[s.Standin.Name], s.Standin)
	}
}

// usualShims returns those of a table that lists none: the shims of the system's first table for the same cells.
func (f firsts) usualShims(s *System) []Shim {
	for _, first := range f.fronted[s.Name] {
		if len(first.Cells) == 0 || slices.Equal(first.Cells, s.Cells) {
			return first.Shims
		}
	}
	return nil
}

// completeShims fills in what the table left to an earlier one.
func (f firsts) completeShims(s *System) {
	if len(s.Shims) == 0 {
		s.Shims = slices.Clone(f.usualShims(s))
	}
	for i, shim := range s.Shims {
		first := f.shims[shim.Name]
		s.Shims[i] = Shim{shim.Name, cmp.Or(shim.Data, first.Data), cmp.Or(shim.Host, first.Host), cmp.Or(shim.Monitor, first.Monitor)}
	}
}

// abridgedSystems returns the systems as the file has them.
func (d *Deployment) abridgedSystems() []System {
	abridged, f := slices.Clone(d.Systems), newFirsts()
	for i := range abridged {
		s := &abridged[i]
		if s.Shims = slices.Clone(s.Shims); slices.Equal(s.Shims, f.usualShims(s)) {
			s.Shims = nil
		}
		for j, shim := range s.Shims {
			if f.shims[shim.Name] == shim {
				s.Shims[j] = Shim{Name: shim.Name}
			}
		}
		if s.Standin != nil && reflect.DeepEqual(s.Standin, f.standins[s.Standin.Name]) {
			s.Standin = &Standin{Name: s.Standin.Name}
		}
		f.add(&d.Systems[i])
	}
	return abridged
}

// A process is what all the instances that share a node must agree on.
type process struct{ system, data, host, monitor string }

// shared checks a node that several instances may have. It reports whether this is the first of them.
func (v *validator) shared(role Role, name string, p process) (first bool) {
	setting := string(role) + " " + name
	earlier, known := v.processes[setting]
	switch {
	case !known:
		v.processes[setting] = p
		v.node(role, name)
	case earlier.system != p.system:
		v.require(false, "%s: name: %q is already used by a %s of system %s", setting, name, role, earlier.system)
	default:
		v.require(earlier == p, "%s: two tables give it different data, host or monitor. After the first, give only its name", setting)
	}
	return !known
}
