package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
)

// checkSystems tells the operator what only a shim's log would otherwise say.
func checkSystems(cmd *cobra.Command, d *config.Deployment) error {
	warnings, err := mapping.Check(d)
	for _, warning := range slices.Concat(d.Warnings, warnings) {
		cmd.PrintErrln("warning:", warning)
	}
	return err
}
