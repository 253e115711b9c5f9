package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/textfile"
)

func (p *Program) newBundleCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bundle DIR",
		Short: "Bring each host's bundle up to date, after keys, tokens or settings changed",
		Long: `Write DIR/bundles/HOST afresh for each host that "init --hosts" laid out. A bundle
holds the configuration and that host's own keys, and neither the authority's key
nor a client's token.`,
		Example: "  {name} bundle run && rsync -a run/bundles/db1/ db1:/etc/{name}/",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := config.Load(p.App, args[0])
			if err != nil {
				return err
			}
			bundles, err := layout.WriteBundles(d)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "Wrote %d bundles, each in %s\n", bundles, layout.BundleDir(args[0], "HOST"))
			}
			return err
		},
	}
}

// readHosts returns no regions if no file is named.
func (p *Program) readHosts(file string) ([]layout.Region, error) {
	if file == "" {
		return nil, nil
	}
	text, err := textfile.Read(file)
	if err != nil {
		return nil, err
	}
	regions, err := layout.ParseHosts(p.App, text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return regions, nil
}
