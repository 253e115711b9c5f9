// Command unidose runs and operates a replicated pharmacy ordering service.
package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/lab/systems"
	"larchfield.example/unidose/internal/ops/cli"
	"larchfield.example/unidose/pharmacy/doors"
)

func main() { cli.Main(newRootCommand()) }

func newRootCommand() *cobra.Command {
	app := doors.App().Definition()
	app.Standins = systems.Models
	p := &cli.Program{App: app, Summary: "Replicated pharmacy ordering that never releases a dose twice", Weights: weighAsLoadDoes}
	return p.Root(append(cli.InGroup(cli.GroupUse, newOrderCommand(p)),
		cli.InGroup(cli.GroupTest, newDemoCommand(), newLoadCommand(), newAuditCommand(), newWaitsCommand(), newMergeCommand())...)...)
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
