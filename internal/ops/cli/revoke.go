package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

func (p *Program) newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke DIR {NODE... | --all} --why REASON",
		Short: "Revoke every key of a node but its current one",
		Long: `Revoke ends every key that the named nodes have had, except the one now in
DIR/keys/nodes. If that one may be stolen too, first run "{name} keys DIR NODE".
It needs the authority's key and an admin's token, and not the stolen file.

Every cell records the revocation in its log. Replicas and shims then cut the open
connections of those keys, and refuse new ones. It is also written to
DIR/keys/revoked.json and the bundles, for new machines and for these commands.

It refuses if the nodes that would be left running are too few: under three
replicas of a cell, or no shim of a system.`,
		Example: `  {name} revoke run a3 --why "its old disk was not erased"
  {name} revoke run --all --why "last month's backups were exposed"`,
		Args: cobra.MinimumNArgs(1),
	}
	all := cmd.Flags().Bool("all", false, "revoke the earlier keys of every node")
	revoke := offerRevoking(cmd, requireWhy(cmd))
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if *all == (len(args) > 1) {
			return errors.New("either name the nodes, or say --all")
		}
		d, err := config.Load(p.App, args[0])
		if err != nil {
			return err
		}
		return revoke(d, args[1:])
	}
	return cmd
}

// offerRevoking gives cmd the flags of a revocation. It returns what revokes the earlier
// keys of the named nodes, or with no names those of every node.
func offerRevoking(cmd *cobra.Command, why *string) func(d *config.Deployment, nodes []string) error {
	readToken := offerTokenFile(cmd)
	// --force ends a stolen key without waiting for its replacement to be delivered. That gain was not
	// measured. It is off because it can stop a cell. Turn it on if a thief is at work.
	// journal/keys.md speaks of the guard that it passes over, but not of the flag.
	force := cmd.Flags().Bool("force", false, "revoke even if that stops a cell, or leaves a system with no shim")
	patience := cmd.Flags().Duration("patience", 20*time.Second, "how long to wait for the nodes to hold their current keys, and for the cells")
	return func(d *config.Deployment, nodes []string) error {
		token, err := readToken(d)
		if err != nil {
			return err
		}
		if len(nodes) == 0 {
			nodes = layout.KeyHolders(d)
		}
		if err := operator.Revoke(cmd.Context(), d, token, operator.Revoking{Nodes: nodes, Why: *why, Force: *force, Patience: *patience}); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Revoked every key but the current one of: %s\n", strings.Join(nodes, " "))
		return err
	}
}
