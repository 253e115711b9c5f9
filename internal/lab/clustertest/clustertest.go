// Package clustertest lays out deployments for tests.
package clustertest

import (
	"path/filepath"
	"testing"

	"larchfield.example/unidose/internal/ops/cluster"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/pharmacy"
)

// Deploy writes a deployment of one cell, and starts nothing. Its folder, markers
// and ports are the test's own until it ends. Each edit is made to the
// configuration before it is saved.
func Deploy(t *testing.T, edits ...func(*config.Deployment)) *config.Deployment {
	t.Helper()
	return DeployWithSpares(t, 0, edits...)
}

// DeployWithSpares is Deploy for a cell that has that many.
func DeployWithSpares(t *testing.T, spares int, edits ...func(*config.Deployment)) *config.Deployment {
	t.Helper()
	basePort, release, err := cluster.ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	d, err := layout.Init(pharmacy.Definition, t.TempDir(), layout.Options{BasePort: basePort, Spares: spares})
	if err != nil {
		t.Fatal(err)
	}
	d.MarkerDir = filepath.Join(d.Dir, "markers")
	for _, edit := range edits {
		edit(d)
	}
	if err := d.Save(); err != nil {
		t.Fatal(err)
	}
	return d
}
