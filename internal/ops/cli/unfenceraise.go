package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

// oldLibrarySign is the name by which --despite leaves a fenced cell at its library.
const oldLibrarySign = "library:old"

// raiseLibrary gives a fenced cell back the library that the deployment had reached. It leaves only a new one at library 0,
// which knows of no lost time: that runs the tasks whose cancellations it has forgotten, and uses its exports' slots again.
func raiseLibrary(ctx context.Context, w io.Writer, whole *config.Deployment, replicas *onceclient.Client, cell *config.Cell, why string, logsAreEmpty bool) error {
	d, err := whole.Part([]string{cell.Name})
	if err != nil {
		return err
	}
	recorded, err := layout.ReadVersion(d.Dir)
	if err != nil {
		return err
	}
	reports := survey.AskThrough(ctx, replicas, d.Nodes(""))
	if !survey.IsFenced(reports) {
		return nil // The replay says what is wrong.
	}
	versions := survey.VersionsIn(d, reports)
	from := versions.Cells[cell.Name]
	to := &wire.CellVersion{Rules: from.Rules, Library: recorded.GetLibrary()}
	if isNew := logsAreEmpty && !slices.ContainsFunc(reports, showsAPast); !isNew && max(from.Library, to.Library) == 0 {
		to.Library = max(1, versions.Common.Library)
	}
	if from.Covers(to) {
		return nil
	}
	if obstacles := versions.Obstacles(to); obstacles != "" {
		return notYetError{fmt.Errorf("cell %s can't go to %s: %s", cell.Name, to.Text(), obstacles)}
	}
	if err := raise(ctx, d, replicas, cell, to, why); err != nil {
		return err
	}
	_, err = fmt.Fprintf(w, "cell %s is raised from %s to %s, so no older build can run it\n", cell.Name, from.Text(), to.Text())
	return err
}

// showsAPast reports whether a replica is fenced for more than its blank disks. The command found would then refuse its cell too.
func showsAPast(report survey.Report) bool {
	fence := report.Status.Fence
	if fence == nil {
		return false
	}
	return len(fence.Witnesses) != 1 || fence.Witnesses[0].Name != engine.BlankDisks
}
