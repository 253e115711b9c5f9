// Package commands has the pharmacy's tools for testing a deployment, which are part of
// its binary: the stand-ins' models, the load, the audit and the demonstration.
package commands

import (
	"maps"

	"larchfield.example/unidose/internal/lab/systems"
	"larchfield.example/unidose/internal/ops/cli"
)

// Add gives the tools to the pharmacy's program.
func Add(p *cli.Program) {
	// A system that the pharmacy adds brings its own stand-in, which must be kept.
	maps.Copy(p.App.Standins, systems.Models)
	p.InitFlags = initFlags
	p.Own = append(p.Own, cli.InGroup(cli.GroupTest, newDemoCommand(), newLoadCommand(), newAuditCommand(), newWaitsCommand(), newMergeCommand())...)
}
