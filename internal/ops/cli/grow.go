package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/layout"
)

func (p *Program) newGrowCommand() *cobra.Command {
	var growth layout.Growth
	var hostsFile string
	cmd := &cobra.Command{
		Use:   "grow DIR",
		Short: "Add a cell to a deployment, which may be running",
		Long: `Add a cell to DIR/{name}.toml, and issue its keys. Running shims and replicas take
it up as soon as their copy of that file has it. The cell owns no {tenant} until
one is moved to it. Comments that you added to the file are not kept.`,
		Example: `  {name} grow run
  {name} up run --cell b &
  {name} move run {tenant-id} b

  {name} grow run --hosts new-hosts.toml --beside a`,
		Args: cobra.ExactArgs(1),
	}
	p.operateOnTokens(cmd, func(ctx context.Context, stores operator.TokenStores) error {
		d, args := stores.Deployment, cmd.Flags().Args()
		regions, err := p.readHosts(hostsFile)
		if err != nil {
			return err
		}
		if len(regions) > 1 || len(regions) == 1 && regions[0].Cells != 1 {
			return fmt.Errorf("%s must have one region, of one cell", hostsFile)
		} else if len(regions) == 1 {
			growth.Hosts = regions[0].Hosts
		}
		// The new cell gets its tokens from tokens.toml, and some may have been changed from elsewhere.
		if merged, err := stores.Merge(ctx); err != nil || merged.Unfiled != nil {
			return errors.Join(err, merged.Unfiled)
		} else if merged.Missed != nil {
			fmt.Fprintf(cmd.ErrOrStderr(), p.App.Say("Run `{name} token sync` once every cell is up. These were not asked for their tokens:\n%v\n"), merged.Missed)
		}
		cell, err := layout.Grow(d, growth)
		if err != nil {
			return err
		}
		next := fmt.Sprintf(p.App.Say("{name} up %s --cell %s"), args[0], cell.Name)
		if hostsFile != "" {
			next = fmt.Sprintf(p.App.Say("copy every host's bundle to it afresh, and on the new cell's hosts: {name} up BUNDLE --host NAME --cell %s\nThen here, once: {name} found %s"), cell.Name, args[0])
		}
		if _, notOnKubernetes := openCluster(d); notOnKubernetes == nil {
			next = p.applyAndFound(args[0])
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Added cell %s. To run it, %s\n", cell.Name, next)
		return err
	})
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "a hosts `FILE` with the new cell's machines")
	cmd.Flags().StringVar(&growth.Beside, "beside", "", "share this `CELL`'s outside systems, where regions have their own")
	cmd.Flags().IntVar(&growth.BasePort, "base-port", 0, "first of its 100 ports (default: after the last cell's)")
	return cmd
}
