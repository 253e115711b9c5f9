package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"unidose/internal/config"
	"unidose/internal/layout"
)

func newKeysCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keys DIR",
		Short: "Issue new node certificates, which running nodes take up",
		Long: `Keys gives every replica and shim a new key and certificate for the hosts now in
DIR/unidose.toml. The authority stays the same, so clients and running nodes
keep working. A node uses its new file in keys/nodes within a second, for new
connections, with no restart. It does not revoke the earlier certificates.
DIR/keys/issued.log records who ran it.`,
		Example: "  unidose keys run",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := config.Load(args[0])
			if err != nil {
				return err
			}
			if err := layout.IssueKeys(d); err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Issued new certificates. Each node uses its own once the file is on its machine.")
			return err
		},
	}
}
