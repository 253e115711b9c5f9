package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/ops/backup"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/bucket"
	"larchfield.example/unidose/internal/sys/sleep"
)

func (p *Program) newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup DIR --to URL",
		Short: "Back up every cell, encrypted, to a folder or an S3-compatible store",
		Long: `Backup copies each cell from one of its followers while {task}s flow, with the
configuration. It sends only what the place lacks, reads that back, and then deletes what has
expired or been replaced. The backup has all that was acknowledged before the command began.

URL is file:///PATH or s3://BUCKET/PREFIX. For a store, set AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY, and AWS_ENDPOINT_URL and AWS_REGION as it needs.

The key is DIR/keys/backup.key, which the first backup makes if init did not.
Nothing can be restored without it, so keep a copy off these machines.`,
		Example: `  {name} backup run --to file:///mnt/backups/{name}
  {name} backup run --to s3://backups/{name} --every 1m
  {name} backup run --to s3://backups/{name} --verify`,
		Args: cobra.ExactArgs(1),
	}
	flags, b := cmd.Flags(), &backups{Program: p, readToken: offerTokenFile(cmd), vaultFlags: offerVault(cmd, "to")}
	every := flags.Duration("every", 0, "go on, with a backup each `DURATION`, whatever fails")
	verify := flags.Bool("verify", false, "take no backup, but read back all that is there")
	// --with-keys saves handing clients a new ca.pem after a disaster. That gain was not measured. It is off because the backup
	// and its key could then pass for any node. Give it if you have no safer place for those two files. See journal/backup.md.
	flags.BoolVar(&b.withKeys, "with-keys", false, "also back up the authority's key and the deployment's token")
	flags.DurationVar(&b.patience, "patience", time.Minute, "how long to keep trying a cell")
	cmd.MarkFlagsMutuallyExclusive("every", "verify")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		b.dir, b.out = args[0], log.New(cmd.OutOrStdout(), "", 0)
		b.trouble, b.used = log.New(cmd.ErrOrStderr(), "", 0), &backup.Place{Dir: b.dir, URL: b.place}
		switch {
		case *verify:
			return b.verify(cmd.Context())
		case !flags.Changed("every"):
			return b.takeAll(cmd.Context())
		case *every <= 0:
			return errors.New("--every must be above zero, such as 1m")
		}
		return b.repeat(cmd.Context(), *every)
	}
	return cmd
}

// vaultFlags say where the backups are, and their key.
type vaultFlags struct{ place, keyFile string }

func offerVault(cmd *cobra.Command, placeFlag string) *vaultFlags {
	f := &vaultFlags{}
	cmd.Flags().StringVar(&f.place, placeFlag, "", "the `URL` of the backups: file:///PATH or s3://BUCKET/PREFIX")
	cmd.Flags().StringVar(&f.keyFile, "key", "", "the `FILE` with the backups' key (default: DIR/keys/backup.key)")
	_ = cmd.MarkFlagRequired(placeFlag) // The flag is there.
	return f
}

var errNoBackupKey = errors.New("the backups' key is missing")

// open returns the bucket even if the key is missing.
func (f *vaultFlags) open(dir string) (vault backup.Vault, err error) {
	if vault.Bucket, err = bucket.Open(f.place); err != nil {
		return vault, err
	}
	path := cmp.Or(f.keyFile, keys.BackupFile(dir))
	if vault.Key, err = keys.ReadBackupKey(path); errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: put your copy at %s, or name it with --key", errNoBackupKey, path)
	}
	return vault, err
}

// cellsIn fails if the vault has no backup.
func (f *vaultFlags) cellsIn(ctx context.Context, vault backup.Vault) ([]string, error) {
	cells, err := backup.Cells(ctx, vault.Bucket)
	if cells == nil && err == nil {
		err = fmt.Errorf("%w at %s, or only a partial one", backup.ErrNone, f.place)
	}
	return cells, err
}

// backups is one run of the command.
type backups struct {
	*Program
	*vaultFlags
	dir          string
	withKeys     bool
	patience     time.Duration
	readToken    func(*config.Deployment) (string, error)
	out, trouble *log.Logger
	used         *backup.Place
	// busy has, by its cell's name, when each backup that is under way began.
	busy sync.Map
}

// repeat fails only if the command can never work. A cell that is slow or away holds up no other's next backup.
func (b *backups) repeat(ctx context.Context, gap time.Duration) error {
	if _, err := b.prepare(); err != nil && !b.mayMakeKey(err) {
		return err
	}
	b.out.SetFlags(log.LstdFlags)
	b.trouble.SetFlags(log.LstdFlags)
	var rounds sync.WaitGroup
	defer rounds.Wait()
	for more := true; more; more = sleep.For(ctx, gap) {
		rounds.Go(func() {
			if err := b.takeAll(ctx); err != nil && ctx.Err() == nil {
				b.trouble.Print(err)
			}
		})
	}
	return nil
}

// prepare reads the folder afresh, since cells are added and tokens replaced.
func (b *backups) prepare() (job backup.Job, err error) {
	job.Patience, job.Place = b.patience, b.used
	job.Warn = func(cell string, trouble error) { b.trouble.Printf("cell %s: %v", cell, trouble) }
	if job.Deployment, err = config.Load(b.App, b.dir); err != nil {
		return job, err
	}
	if job.Token, err = b.readToken(job.Deployment); err != nil {
		return job, err
	}
	if job.Files, err = layout.ReadFiles(job.Deployment, b.withKeys); err != nil {
		return job, err
	}
	job.Vault, err = b.open(b.dir)
	return job, err
}

func (b *backups) mayMakeKey(err error) bool {
	return errors.Is(err, errNoBackupKey) && b.keyFile == ""
}

// prepareWithKey makes a key for a deployment that has none, unless the place shows that it has had one.
func (b *backups) prepareWithKey(ctx context.Context) (backup.Job, error) {
	job, missing := b.prepare()
	if !b.mayMakeKey(missing) {
		return job, missing
	}
	if cells, err := backup.Cells(ctx, job.Bucket); cells != nil || err != nil {
		return job, cmp.Or(err, missing)
	}
	if err := keys.MakeBackupKey(b.dir); err != nil {
		return job, err
	}
	return b.prepare()
}

func (b *backups) takeAll(ctx context.Context) error {
	job, err := b.prepareWithKey(ctx)
	if err != nil {
		return err
	}
	remind := sync.OnceFunc(func() {
		b.out.Printf("Nothing can be restored without %s. Keep a copy off these machines.", cmp.Or(b.keyFile, keys.BackupFile(b.dir)))
	})
	errs := make([]error, len(job.Deployment.Cells))
	var taking sync.WaitGroup
	for i, cell := range job.Deployment.Cells {
		if began, busy := b.busy.LoadOrStore(cell.Name, time.Now()); busy {
			if lasted := time.Since(began.(time.Time)); lasted > b.patience {
				b.trouble.Printf("cell %s: no backup is begun, since the last is still under way after %v", cell.Name, lasted.Round(time.Second))
			}
			continue
		}
		taking.Go(func() {
			defer b.busy.Delete(cell.Name)
			taken, err := job.Run(ctx, &cell)
			if err != nil {
				errs[i] = fmt.Errorf("cell %s: %w", cell.Name, err)
			}
			if taken == nil {
				return
			}
			if b.out.Printf("cell %s: %v", cell.Name, taken); taken.First {
				remind()
			}
		})
	}
	taking.Wait()
	return errors.Join(errs...)
}

// verify needs no running cell. With --key it needs no deployment either, and checks the cells that the place has.
func (b *backups) verify(ctx context.Context) error {
	vault, err := b.open(b.dir)
	if err != nil {
		return err
	}
	var cells []string
	d, err := config.Load(b.App, b.dir)
	if err == nil {
		cells = d.CellNames()
	} else if errors.Is(err, fs.ErrNotExist) {
		cells, err = b.cellsIn(ctx, vault)
	}
	for _, cell := range cells {
		if failed := b.verifyCell(ctx, vault, d, cell); failed != nil {
			err = errors.Join(err, fmt.Errorf("cell %s: %w", cell, failed))
		}
	}
	return err
}

// verifyCell takes any deployment's backups if d is nil.
func (b *backups) verifyCell(ctx context.Context, vault backup.Vault, d *config.Deployment, cell string) error {
	found, failed := vault.Verify(ctx, cell)
	if len(found.Whole) == 0 {
		return failed
	}
	if d != nil {
		if err := found.Whole[0].CheckDeployment(d); err != nil {
			return err
		}
	}
	b.out.Printf("cell %s: %v, is whole", cell, found.Whole[0])
	for _, other := range found.Whole[1:] {
		b.out.Printf("cell %s: so is %v, from a history that the cell has left", cell, other)
	}
	for _, partial := range found.Partial {
		b.trouble.Printf("cell %s: %v", cell, partial)
	}
	return failed
}
