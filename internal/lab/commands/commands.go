// Package commands has the pharmacy's tools for testing a deployment, which are part of
// its binary: the stand-ins' models, the load, the audit and the demonstration.
package commands

import (
	"maps"

	"github.com/spf13/pflag"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/systems"
	"larchfield.example/unidose/internal/ops/cli"
)

// Add gives the tools to the pharmacy's program.
func Add(p *cli.Program) {
	// A system that the pharmacy adds brings its own stand-in, which must be kept.
	maps.Copy(p.App.Standins, systems.Models)
	p.Weights = weighAsLoadDoes
	p.Own = append(p.Own, cli.InGroup(cli.GroupTest, newDemoCommand(), newLoadCommand(), newAuditCommand(), newWaitsCommand(), newMergeCommand())...)
}

func weighAsLoadDoes(flags *pflag.FlagSet) func() (map[string]float64, error) {
	traffic := load.FreshTraffic()
	flags.IntVar(&traffic.Hospitals, "hospitals", traffic.Hospitals, "spread h001 up to this one evenly over the cells, as load weighs them")
	flags.Float64Var(&traffic.Skew, "skew", traffic.Skew, "the Zipf exponent of those hospitals")
	return func() (map[string]float64, error) {
		if err := traffic.Validate(); err != nil {
			return nil, err
		}
		return traffic.Weights(), nil
	}
}
