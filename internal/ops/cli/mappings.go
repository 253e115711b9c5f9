package cli

import (
	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/mapping"
)

// checkMappings tells the operator what only a shim's log would otherwise say.
func checkMappings(cmd *cobra.Command, d *config.Deployment) error {
	warnings, err := mapping.Check(d)
	for _, warning := range warnings {
		cmd.PrintErrln("warning:", warning)
	}
	return err
}
