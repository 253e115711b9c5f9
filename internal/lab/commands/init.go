package commands

import (
	"fmt"
	"math"

	"github.com/spf13/pflag"

	"larchfield.example/unidose/internal/lab/load"
	"larchfield.example/unidose/internal/setup/layout"
)

func initFlags(flags *pflag.FlagSet) func(*layout.Options) error {
	traffic := load.FreshTraffic()
	flags.IntVar(&traffic.Hospitals, "hospitals", traffic.Hospitals, "spread h001 up to this one evenly over the cells, as load weighs them")
	flags.Float64Var(&traffic.Skew, "skew", traffic.Skew, "the Zipf exponent of those hospitals")
	cabinets := flags.Int("cabinets", 0, "make `N` stand-in instances of the cabinet, on ports from 1,000 above the base, and deal h001, h002 and so on to them")
	return func(options *layout.Options) error {
		if err := traffic.Validate(); err != nil {
			return err
		}
		if flags.Changed("cabinets") && (*cabinets < 1 || *cabinets > math.MaxUint16) {
			return fmt.Errorf("--cabinets: %d is not between 1 and %d", *cabinets, math.MaxUint16)
		}
		options.Weights, options.Standins = traffic.Weights(), load.DealCabinets(*cabinets, traffic.Hospitals)
		return nil
	}
}
