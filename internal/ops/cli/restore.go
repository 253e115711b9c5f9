package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"path/filepath"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/backup"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
)

const restoreAttestation = `By restoring, you attest that the old replicas and shims are off, or locked out of the
outside systems. If they can still reach those, a call may be performed twice.`

func (p *Program) newRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DIR --from URL",
		Short: "Fill the replicas' empty data folders from a backup, for a start that is fenced",
		Long: restoreAttestation + `

Restore fills the folders of each cell that has lost them all, and leaves alone a cell
that has lost none. In a host's bundle it fills that host's, and leaves alone a cell
that still runs at other hosts. Start the shims and all five
replicas afterwards. The cell is then fenced, until "{name} unfence" has brought back
from the action logs what came after the backup.

If DIR has no {name}.toml, the configuration is restored first. Put your copies of
keys/ca.key and token there beforehand, or new ones are made. It is safe to run again
if it is interrupted. "{name} backup --help" describes URL.`,
		Example: `  {name} restore run --from s3://backups/{name}
  {name} restore new --from s3://backups/{name} --key backup.key --configuration`,
		Args: cobra.ExactArgs(1),
	}
	var restore backup.Restore
	flags, from := cmd.Flags(), offerVault(cmd, "from")
	flags.StringVar(&restore.Cell, "cell", "", "restore only this `CELL`")
	flags.StringVar(&restore.Backup, "backup", "", "with --cell, restore the backup of this `NAME`, as --verify lists it (default: the newest)")
	onlyConfiguration := flags.Bool("configuration", false, "restore only the configuration, so that you can give it other addresses")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		ctx, dir := cmd.Context(), args[0]
		if restore.Say = log.New(cmd.OutOrStdout(), "", 0).Printf; !*onlyConfiguration {
			restore.Say(restoreAttestation)
		}
		if restore.Backup != "" && restore.Cell == "" {
			return errors.New("--backup needs --cell")
		}
		if restore.Vault, err = from.open(dir); err != nil {
			return err
		}
		restore.Deployment, err = config.Load(p.App, dir)
		if errors.Is(err, fs.ErrNotExist) {
			restore.Deployment, err = p.restoreConfiguration(ctx, from, restore, dir)
		} else if err == nil && *onlyConfiguration && layout.IsRecreated(dir) {
			restore.Say("The configuration in %s came from a backup already, and stays as it is.", dir)
			_, err = layout.WriteBundles(restore.Deployment) // An earlier run may have died before it had written them.
		} else if *onlyConfiguration {
			return fmt.Errorf("%s is not empty: it has a configuration already", dir)
		}
		if err != nil || *onlyConfiguration {
			return err
		}
		if err := restore.Run(ctx); err != nil {
			return err
		}
		restore.Say("%s", p.App.Say("Now start the shims and all the replicas. A restored cell is fenced until you run `{name} unfence`."))
		return nil
	}
	return cmd
}

// restoreConfiguration goes by the latest backup of any cell.
func (p *Program) restoreConfiguration(ctx context.Context, from *vaultFlags, restore backup.Restore, dir string) (*config.Deployment, error) {
	cells, err := from.cellsIn(ctx, restore.Vault)
	if err != nil {
		return nil, err
	}
	files, err := restore.LatestFiles(ctx, cells)
	if err != nil {
		return nil, err
	}
	if dir, err = filepath.Abs(dir); err != nil {
		return nil, err
	}
	// The key comes first, since this is not run again once the folder has a configuration.
	if err := keys.KeepBackupKey(dir, restore.Key); err != nil {
		return nil, err
	}
	if err := setAsideIfRevoked(ctx, restore, cells, dir); err != nil {
		return nil, err
	}
	made, err := layout.Recreate(p.App, dir, files)
	if err != nil {
		return nil, err
	}
	restore.Say("Restored the configuration to %s, with new keys for the nodes.", dir)
	if made.Authority {
		restore.Say("The authority is new, so give %s to every client.", keys.CAFile(dir))
	}
	if made.Token {
		restore.Say("The deployment's token is new. The earlier tokens still work.")
	}
	d, err := config.Load(p.App, dir)
	if err != nil {
		return nil, fmt.Errorf("this build refuses the backup's configuration. Mend it, and run this again with --configuration: %w", err)
	}
	_, err = layout.WriteBundles(d)
	return d, err
}
