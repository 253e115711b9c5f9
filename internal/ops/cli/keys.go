package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

func (p *Program) newKeysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "keys DIR [NODE...]",
		Short: "Renew the nodes' certificates, which running nodes take up",
		Long: `Keys gives the named nodes, or every node, a new key and a certificate for the
hosts now in DIR/{name}.toml, and brings the bundles up to date. A certificate
lasts 45 days, so run this every day from a timer. No node need be running.

A node uses its new file in keys/nodes within two seconds, for new connections,
with no restart. Clients notice nothing. DIR/keys/issued.log records who ran it.

The earlier keys stay good until they expire, unless --revoke is given. That waits
for the nodes to have the new files, and then does what "{name} revoke" does. On
separate machines, hand out the bundles and then run "{name} revoke" yourself.`,
		Example: `  {name} keys run
  {name} keys run shim-{node} --revoke --why "its key was in a support ticket"`,
		Args: cobra.MinimumNArgs(1),
	}
	// --revoke ends the replaced keys at once, and not when they expire. That gain was not measured.
	// It is off because it cuts their connections, which a daily renewal must not do. With every
	// node's key revoked, the slowest task took 590 and 804 ms in two runs, against about 580 when
	// calm. Turn it on if a key may be stolen. See journal/keys.md.
	revokeToo := cmd.Flags().Bool("revoke", false, "also revoke the keys that these replace")
	revoke := offerRevoking(cmd, cmd.Flags().String("why", "", "with --revoke, the reason, which each cell records with your token's name"))
	cmd.MarkFlagsRequiredTogether("revoke", "why")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := config.Load(p.App, args[0])
		if err != nil {
			return err
		}
		if err := layout.IssueKeys(d, args[1:]...); err != nil {
			return err
		}
		if _, err := layout.WriteBundles(d); err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), "Issued new certificates. Each node uses its own once the file is on its machine.")
		if err != nil || !*revokeToo {
			return err
		}
		return revoke(d, args[1:])
	}
	return cmd
}
