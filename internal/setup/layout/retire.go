package layout

import (
	"slices"

	"larchfield.example/unidose/internal/setup/config"
)

// Retire takes a cell that owns nothing out of the deployment and its file. Its folders and keys stay.
func Retire(d *config.Deployment, name, heir string) error {
	d.Cells = slices.DeleteFunc(slices.Clone(d.Cells), func(cell config.Cell) bool { return cell.Name == name })
	for i := range d.Systems {
		// The heir shares each system, so none is left with no cells, which would mean all.
		d.Systems[i].Cells = slices.DeleteFunc(slices.Clone(d.Systems[i].Cells), func(cell string) bool { return cell == name })
	}
	for i := range d.Retired {
		if d.Retired[i].Heir == name {
			d.Retired[i].Heir = heir
		}
	}
	d.Retired = append(d.Retired, config.Retired{Name: name, Heir: heir, Saved: true})
	return d.Save()
}
