package config

import (
	"fmt"
	"slices"
)

// Serves reports whether the cell's calls go to this system.
func (s *System) Serves(cell string) bool { return len(s.Cells) == 0 || slices.Contains(s.Cells, cell) }

// ShareSystems reports whether two cells call the very same outside systems.
func (d *Deployment) ShareSystems(a, b string) bool {
	return !slices.ContainsFunc(d.Systems, func(s System) bool { return s.Serves(a) != s.Serves(b) })
}

// Region returns the named cell and all that share its outside systems.
func (d *Deployment) Region(cell string) []string {
	return slices.DeleteFunc(d.CellNames(), func(other string) bool { return !d.ShareSystems(cell, other) })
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

// service checks that each cell has exactly one of each system. With two, calls of
// one bin could go to different cabinets.
func (v *validator) service(d *Deployment) {
	cells := d.CellNames()
	for _, s := range d.Systems {
		for _, cell := range s.Cells {
			v.require(slices.Contains(cells, cell), "system %s: cells: there is no cell %q", s.Name, cell)
		}
		for _, cell := range cells {
			if s.Serves(cell) {
				v.unique(fmt.Sprintf("system %s at %s", s.Name, s.Address), "service", s.Name+" for cell "+cell)
			}
		}
	}
	for _, cell := range cells {
		for _, name := range SystemNames() {
			served := slices.ContainsFunc(d.Systems, func(s System) bool { return s.Name == name && s.Serves(cell) })
			v.require(served, "system %s: is missing for cell %s", name, cell)
		}
	}
}
