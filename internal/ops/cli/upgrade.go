package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

// restartPatience is how long an upgrade waits for a node that may only be restarting.
const restartPatience, upgradeGap = 10 * time.Second, 200 * time.Millisecond

// A notYetError is a reason not to upgrade that may pass by itself.
type notYetError struct{ error }

func (p *Program) newUpgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade DIR (--why TEXT | --check)",
		Short: "Raise the cells to the newest version that all of their nodes have",
		Long: `A new build behaves as the old one until this is run, and can be rolled back until
then. Run it once every replica, spare and shim runs the new build. It can't be undone.

New {task}s then get the new rules, and those under way end by the rules that they
began with. No node is restarted, and no {task} fails.

It raises nothing while any node is out of touch, and says which. Running it again is
safe. "{name} status" shows the versions, and "{name} acts" who raised them.

Before any node is given a new build, run that build with --check. It changes nothing,
and lists all that it would refuse in the files, in the disks that are on this machine,
and in the running cells. It exits with 1 if there is any.`,
		Example: `  {name} upgrade run --check
  {name} upgrade run --why "release 1.4 has run for a day"`,
		Args: cobra.ExactArgs(1),
	}
	why := cmd.Flags().String("why", "", "the reason, which each cell records with your token's name")
	p.operate(cmd, func(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client) error {
		return onceNodesAreBack(ctx, func() error { return upgrade(ctx, cmd.OutOrStdout(), deployment, replicas, *why) })
	})
	p.offerCheck(cmd)
	return cmd
}

// onceNodesAreBack tries again after a notYetError, for as long as a restart may take.
func onceNodesAreBack(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		err := try()
		if _, mayPass := errors.AsType[notYetError](err); !mayPass || time.Since(began) > restartPatience {
			return err
		}
		if !sleep.For(ctx, upgradeGap) {
			return err
		}
	}
}

func raise(ctx context.Context, d *config.Deployment, replicas *onceclient.Client, cell *config.Cell, to *wire.CellVersion, why string) error {
	raise := &wire.Raise{To: to, Instances: replicad.Instances(d, cell.Name)}
	err := operator.Act(ctx, replicas, cell, &wire.Act{Why: why, Kind: &wire.Act_Raise{Raise: raise}})
	if err != nil && strings.Contains(err.Error(), engine.RaiseAgain) {
		return notYetError{err}
	}
	return err
}

// upgrade only chooses the version, and explains. It is each cell that finds whether the raise is safe.
func upgrade(ctx context.Context, w io.Writer, d *config.Deployment, replicas *onceclient.Client, why string) error {
	reports := survey.AskThrough(ctx, replicas, d.Nodes(""))
	versions := survey.VersionsIn(d, reports)
	for _, r := range reports {
		if versions.Cells[r.Node.Cell] == nil {
			return fmt.Errorf("cell %s: %w", r.Node.Cell, r.Err)
		}
	}
	to := versions.Common
	if versions.Reached(to) && !versions.Reached(versions.Newest) {
		return fmt.Errorf("the cells can't go to %s: %s", versions.Newest.Text(), versions.Obstacles(versions.Newest))
	}
	if obstacles := versions.Obstacles(to); obstacles != "" && !versions.Reached(to) {
		return notYetError{fmt.Errorf("the cells can't go to %s: %s", to.Text(), obstacles)}
	}
	err := errors.Join(inEachCell(d.Cells, func(_ int, cell *config.Cell) error {
		if versions.Cells[cell.Name].Covers(to) {
			return nil
		}
		return raise(ctx, d, replicas, cell, to, why)
	})...)
	if err != nil {
		return err
	}
	for _, cell := range d.Cells {
		if name := cell.Name; versions.Cells[name].Covers(to) {
			fmt.Fprintf(w, "cell %s is at %s, the newest that its nodes have\n", name, versions.Cells[name].Text())
		} else {
			fmt.Fprintf(w, "cell %s is raised from %s to %s\n", name, versions.Cells[name].Text(), to.Text())
		}
	}
	return recordVersion(d, to)
}

// recordVersion lets the cells that are founded from now on begin at that version.
func recordVersion(d *config.Deployment, version *wire.CellVersion) error {
	if recorded, err := layout.ReadVersion(d.Dir); err == nil && recorded.Covers(version) {
		return nil
	}
	if err := layout.WriteVersion(d.Dir, version); err != nil {
		return fmt.Errorf("the cells are raised, but a new one would begin at an older version; run upgrade again where the deployment's folder can be written: %w", err)
	}
	return nil
}

// printVersions is for status.
func (p *Program) printVersions(w io.Writer, d *config.Deployment, reports []survey.Report) {
	versions := survey.VersionsIn(d, reports)
	fmt.Fprintln(w)
	for _, cell := range d.Cells {
		at := versions.Cells[cell.Name]
		if at == nil {
			continue
		}
		fmt.Fprintf(w, "Cell %s is at %s.", cell.Name, at.Text())
		for _, r := range reports {
			if oldest := r.Status.Versions.OldestInUse; r.Node.Cell == cell.Name && r.Status.Role == "leader" && oldest < at.Rules {
				fmt.Fprintf(w, p.App.Say(" Some {task}s of rules %d have yet to end."), oldest)
			}
		}
		fmt.Fprintln(w)
	}
	switch newest, obstacles := versions.Newest.Text(), versions.Obstacles(versions.Newest); {
	case versions.Reached(versions.Newest):
	case obstacles == "":
		fmt.Fprintf(w, p.App.Say("Every node has %s. To go to that for good, run `{name} upgrade`.\n"), newest)
	default:
		fmt.Fprintf(w, "Some nodes have %s, but %s.\n", newest, obstacles)
	}
}
