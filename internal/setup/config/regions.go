package config

import (
	"fmt"
	"maps"
	"slices"
)

// Serves reports whether the cell's calls go to this system.
func (s *System) Serves(cell string) bool { return len(s.Cells) == 0 || slices.Contains(s.Cells, cell) }

// ShareSystems reports whether two cells call the very same outside systems.
func (d *Deployment) ShareSystems(a, b string) bool {
	return !slices.ContainsFunc(d.Systems, func(s System) bool { return s.Serves(a) != s.Serves(b) })
}

// ShareInstances reports whether two cells call the very same instances for the tenant.
func (d *Deployment) ShareInstances(a, b, tenant string) bool {
	return d.MayExchange(a, b) && maps.Equal(d.instancesFor(a, tenant), d.instancesFor(b, tenant))
}

// instancesFor returns those that serve the tenant in that cell, by their systems.
func (d *Deployment) instancesFor(cell, tenant string) map[string]*System {
	serving := map[string]*System{}
	for _, s := range d.CalledBy(cell) {
		if slices.Contains(s.Tenants, tenant) || s.ServesRest() && serving[s.Name] == nil {
			serving[s.Name] = s
		}
	}
	return serving
}

// MayExchange reports whether any tenant can have moved between two cells. They then share some instance.
func (d *Deployment) MayExchange(a, b string) bool {
	return slices.ContainsFunc(d.Systems, func(s System) bool { return s.Serves(a) && s.Serves(b) })
}

// CellsOf returns the cells that the system serves.
func (d *Deployment) CellsOf(system *System) []Cell {
	return slices.DeleteFunc(slices.Clone(d.Cells), func(cell Cell) bool { return !system.Serves(cell.Name) })
}

// SystemOf returns the system of that cell that has the label. With no cell named, it must be
// the only one with that label.
func (d *Deployment) SystemOf(name, cell string) (*System, error) {
	var found *System
	for i, system := range d.Systems {
		if system.Label() != name || cell != "" && !system.Serves(cell) {
			continue
		}
		if found != nil {
			return nil, fmt.Errorf("regions have their own %s: name a cell that this one serves", name)
		}
		found = &d.Systems[i]
	}
	if found != nil {
		return found, nil
	}
	if first, err := d.System(name); err == nil && first.Label() != name {
		return nil, fmt.Errorf("%s has instances: name one, such as %s", name, first.Label())
	}
	return nil, d.missing("system", name)
}

// Part returns the deployment cut down to those cells and the systems that they
// call, or with none named the whole.
func (d *Deployment) Part(cells []string) (*Deployment, error) {
	if len(cells) == 0 {
		return d, nil
	}
	for _, name := range cells {
		if _, err := d.Cell(name); err != nil {
			return nil, err
		}
	}
	part := *d
	part.Cells = slices.DeleteFunc(slices.Clone(d.Cells), func(c Cell) bool { return !slices.Contains(cells, c.Name) })
	part.Systems = slices.DeleteFunc(slices.Clone(d.Systems), func(s System) bool { return !slices.ContainsFunc(cells, s.Serves) })
	return &part, nil
}

// service checks what each cell calls.
func (v *validator) service(d *Deployment) {
	cells := d.CellNames()
	for _, s := range d.Systems {
		for _, cell := range s.Cells {
			v.require(slices.Contains(cells, cell), "system %s: cells: there is no cell %q", s.Label(), cell)
		}
	}
	for _, cell := range cells {
		v.instancesOf(d, cell)
	}
}
