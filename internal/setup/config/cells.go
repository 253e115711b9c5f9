package config

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"time"

	"larchfield.example/unidose/internal/sys/sleep"
)

// watchInterval is how soon a running node learns of a new cell.
const watchInterval = 250 * time.Millisecond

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
	var seen os.FileInfo
	for sleep.For(ctx, watchInterval) {
		info, err := os.Stat(d.File())
		if err != nil || seen != nil && info.ModTime().Equal(seen.ModTime()) && info.Size() == seen.Size() {
			continue
		}
		seen = info
		if latest, err := Load(d.App, d.Dir); err == nil && latest.ID == d.ID {
			changed(latest)
		} else {
			slog.Warn("the configuration changed, and is left unread", "path", d.File(), "error", err)
		}
	}
}
