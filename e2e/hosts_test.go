package e2e

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/durable"
)

// onHosts gives each replica and shim a host of its own name. It runs from that host's
// copy of its bundle, and sees no change to the deployment's folder until deliver.
func onHosts(d *config.Deployment) {
	for i := range d.Cells[0].Replicas {
		d.Cells[0].Replicas[i].Host = d.Cells[0].Replicas[i].Name
	}
	for _, system := range d.Systems {
		system.Shims[0].Host = system.Shims[0].Name
	}
}

// hosted returns the nodes that have a host.
func (c *cell) hosted() (names []string) {
	for _, node := range c.deployment.Nodes("") {
		if node.Host != "" {
			names = append(names, node.Name)
		}
	}
	return names
}

// folderOf returns the folder that a node runs from.
func (c *cell) folderOf(name string) string {
	if slices.Contains(c.hosted(), name) {
		return filepath.Join(c.deployment.Dir, "hosts", name)
	}
	return c.deployment.Dir
}

// deliver copies each host's bundle to it, a file at a time, as rsync does.
func (c *cell) deliver(hosts ...string) {
	c.t.Helper()
	for _, host := range hosts {
		bundle := os.DirFS(layout.BundleDir(c.deployment.Dir, host))
		must(c.t, fs.WalkDir(bundle, ".", func(path string, entry fs.DirEntry, err error) error {
			target := filepath.Join(c.folderOf(host), path)
			if err != nil {
				return err
			}
			if entry.IsDir() {
				return os.MkdirAll(target, 0o700)
			}
			text, err := fs.ReadFile(bundle, path)
			if err != nil {
				return err
			}
			return durable.Replace(target, bytes.NewReader(text))
		}))
	}
}
