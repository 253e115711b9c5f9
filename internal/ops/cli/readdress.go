package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
)

func (p *Program) newReaddressCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "readdress DIR HOST=ADDRESS...",
		Short: "Give a machine a new address, which running nodes take up",
		Long: `Readdress puts every node of each HOST at its new ADDRESS, which is a name or an IP
address. The ports stay. Where the deployment names no hosts, give a node's name.

It changes DIR/{name}.toml, gives those nodes new keys, and brings the bundles up to
date. No node need be running, and comments that you added to the file are not kept.

The other nodes dial the new address as soon as their copy of the file has it, with
no restart. See docs/operating/cells.md#a-machine-at-a-new-address.`,
		Example: "  {name} readdress run db3=10.2.0.17",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			addresses := map[string]string{}
			for _, arg := range args[1:] {
				host, address, found := strings.Cut(arg, "=")
				if !found {
					return fmt.Errorf("%q is not HOST=ADDRESS", arg)
				}
				if _, twice := addresses[host]; twice {
					return fmt.Errorf("%s is given twice", host)
				}
				addresses[host] = address
			}
			d, err := config.Load(p.App, args[0])
			if err != nil {
				return err
			}
			rekeyed, err := layout.Readdress(d, addresses)
			if err != nil {
				return err
			}
			next := "Copy every host's bundle to it afresh, and start the nodes at their new address.\n"
			if len(rekeyed) > 0 {
				next += fmt.Sprintf("Then lock the old machine out: %s revoke %s %s --why \"a new address\"\n", p.App.Name, args[0], strings.Join(rekeyed, " "))
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. %s", d.File(), next)
			return err
		},
	}
}
