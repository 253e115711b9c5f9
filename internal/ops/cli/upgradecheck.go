package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/preflight"
)

// offerCheck gives the command upgrade a flag that checks, in place of all that it would do.
func (p *Program) offerCheck(cmd *cobra.Command) {
	check := cmd.Flags().Bool("check", false, "change nothing, but list all that this build would refuse in the deployment")
	cmd.MarkFlagsOneRequired("why", "check")
	cmd.MarkFlagsMutuallyExclusive("why", "check")
	raise := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("check") {
			return raise(cmd, args)
		}
		if !*check {
			return errors.New("give --check or --why")
		}
		found := preflight.Check(cmd.Context(), p.App, args[0], tokenReaderOf(cmd))
		for _, note := range found.Notes {
			fmt.Fprintln(cmd.OutOrStdout(), note)
		}
		if found.Problems != nil {
			return fmt.Errorf("this build would refuse the deployment:\n%w", errors.Join(found.Problems...))
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "This build refuses nothing here. For what it answers differently, read the changelog.")
		return err
	}
}
