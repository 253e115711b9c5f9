package config

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

// watchInterval is how soon a running node learns of a new cell.
const watchInterval = 250 * time.Millisecond

// retryInterval is how soon it reads again a configuration that it could not take up.
const retryInterval = time.Second

// Retired is a cell that is gone for good.
type Retired struct {
	Name string `toml:"name"`
	// Heir serves the tenants that began there, and have never moved by themselves.
	Heir string `toml:"heir"`
	// Saved says that its export, trail and acts are in the deployment's folder. Builds before format 14 saved none.
	Saved bool `toml:"saved"`
}

// Heirs has that of each retired cell.
func (d *Deployment) Heirs() map[string]string {
	heirs := map[string]string{}
	for _, retired := range d.Retired {
		heirs[retired.Name] = retired.Heir
	}
	return heirs
}

// CellNames lists the cells in the order of the file.
func (d *Deployment) CellNames() (names []string) {
	for _, cell := range d.Cells {
		names = append(names, cell.Name)
	}
	return names
}

// Cell returns the named cell.
func (d *Deployment) Cell(name string) (*Cell, error) {
	i := slices.IndexFunc(d.Cells, func(cell Cell) bool { return cell.Name == name })
	if i < 0 {
		return nil, d.missing("cell", name)
	}
	return &d.Cells[i], nil
}

// URLs returns the root of each replica's client API.
func (c Cell) URLs() (urls []string) {
	for _, replica := range c.Replicas {
		urls = append(urls, replica.URL())
	}
	return urls
}

// Watch calls changed with the deployment as its file has it, once soon and then
// whenever the file changes, until ctx ends. It passes over a file that is invalid
// or another deployment's.
func (d *Deployment) Watch(ctx context.Context, changed func(*Deployment)) {
	d.Follow(ctx, func(latest *Deployment) error {
		changed(latest)
		return nil
	})
}

// Follow is Watch for one who may fail to take a change up. What fails is tried again
// until it succeeds, since a file that the configuration names may come after it.
func (d *Deployment) Follow(ctx context.Context, takeUp func(*Deployment) error) {
	var taken os.FileInfo
	var complaint string
	for wait := watchInterval; sleep.For(ctx, wait); {
		info, err := os.Stat(d.File())
		if err != nil || taken != nil && info.ModTime().Equal(taken.ModTime()) && info.Size() == taken.Size() {
			continue
		}
		if err = d.reload(takeUp); err == nil {
			taken, complaint, wait = info, "", watchInterval
			continue
		}
		if err.Error() != complaint {
			slog.Warn("the configuration changed, and is left unread", "path", d.File(), "error", err)
		}
		taken, complaint, wait = nil, err.Error(), retryInterval
	}
}

func (d *Deployment) reload(takeUp func(*Deployment) error) error {
	latest, err := Load(d.App, d.Dir)
	if err != nil {
		return err
	}
	if latest.ID != d.ID {
		return errors.New("it is another deployment's")
	}
	return takeUp(latest)
}
