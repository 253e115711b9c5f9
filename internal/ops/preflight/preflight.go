// Package preflight finds what this build would refuse in a deployment that an earlier one runs. It changes nothing.
package preflight

import (
	"context"
	"errors"
	"fmt"
	"os"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/ops/survey"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/mapping"
)

// quorum is how many of a cell's disks must be part of its clean stop.
const quorum = config.CellSize/2 + 1

// Findings are all that one check has to say.
type Findings struct {
	// Problems would each keep a node from starting, a cell from serving, or a system from using its abilities.
	Problems []error
	// Notes say what was found in order, and what can't be seen from here.
	Notes []string
}

// Check looks at the files in dir, the disks that are on this machine, and the cells that answer.
func Check(ctx context.Context, a *app.Definition, dir string, readToken func(*config.Deployment) (string, error)) (f Findings) {
	d, err := config.Examine(a, dir)
	if f.add(err); d == nil {
		f.note("Nothing else was checked, since the file can't be read.")
		return f
	}
	for _, loss := range d.Warnings {
		f.add(errors.New(loss))
	}
	warnings, err := mapping.Check(d)
	f.add(err)
	f.Notes = append(f.Notes, warnings...)
	for _, issuer := range d.Issuers {
		if issuer.TenantsClaim == "" && issuer.DemandsTenantsClaim() {
			f.note(a.Say(`Issuer %s: a JWT with no claim "{tenant}s" gets no {tenant}. If its provider sends none, set {tenant}s_claim.`), issuer.Name)
		}
	}
	if f.checkDisks(d) { // Only a replica's machine needs these files.
		f.add(access.CheckIssuers(a, d.Dir, d.Issuers))
		_, err := keys.LoadCompany(d.Doors.Files)
		f.add(err)
	}
	f.checkCells(ctx, d, readToken)
	return f
}

func (f *Findings) add(problem error) {
	if problem != nil {
		f.Problems = append(f.Problems, problem)
	}
}

func (f *Findings) note(format string, args ...any) {
	f.Notes = append(f.Notes, fmt.Sprintf(format, args...))
}

// checkDisks reports whether any is on this machine.
func (f *Findings) checkDisks(d *config.Deployment) (seen bool) {
	for _, cell := range d.Cells {
		var unseen []string
		for _, member := range spared.SeatedOnDisk(d, cell).Replicas {
			switch format, err := store.Examine(replicad.StoreOptions(d, member, nil)); {
			case errors.Is(err, os.ErrNotExist):
				unseen = append(unseen, member.Name)
			case err != nil:
				f.add(fmt.Errorf("%s: %w", member.Name, err))
			case format == migrate.Format:
				f.note("%s: its disk is in this build's format.", member.Name)
			default:
				f.note("%s: its disk converts from format %d to %d, after a clean stop.", member.Name, format, migrate.Format)
			}
		}
		if unseen != nil {
			f.note("The disks of %v are not here. Run this on their machines too.", unseen)
		}
		seen = seen || len(unseen) < len(cell.Replicas)
	}
	return seen
}

func (f *Findings) checkCells(ctx context.Context, d *config.Deployment, readToken func(*config.Deployment) (string, error)) {
	token, err := readToken(d)
	var reports []survey.Report
	if err == nil {
		reports, err = survey.AskAs(ctx, d.Dir, token, d.Nodes(""))
	}
	if err != nil {
		f.note("No cell was asked how it is: %v.", err)
		return
	}
	answered, silence := map[string][]survey.Report{}, map[string]error{}
	for _, r := range reports {
		if r.Err != nil {
			silence[r.Node.Cell] = r.Err
			continue
		}
		answered[r.Node.Cell] = append(answered[r.Node.Cell], r)
	}
	for _, cell := range d.CellNames() {
		if answered[cell] == nil {
			f.note("Cell %s does not answer, so only its files were checked: %v.", cell, silence[cell])
			continue
		}
		f.add(checkRunning(d.App, cell, answered[cell]))
		f.noteDoubts(cell, answered[cell])
	}
}

// noteDoubts is no refusal: they convert whole, and an upgrade may be what an outage needs.
func (f *Findings) noteDoubts(cell string, reports []survey.Report) {
	doubts := 0
	for _, r := range reports {
		doubts = max(doubts, r.Status.InDoubt)
	}
	if doubts > 0 {
		f.note("Cell %s has %d in doubt. After a conversion, a call that was never performed waits for `reconcile` or a person, "+
			"unless it went over lines or mllp on a connection that had answered another. Let them clear first, if you can.", cell, doubts)
	}
}

// checkRunning is given the reports of the cell's replicas that answered.
func checkRunning(a *app.Definition, cell string, reports []survey.Report) error {
	if survey.IsFenced(reports) {
		return fmt.Errorf("cell %s is fenced: lift its fence with the build that it runs", cell)
	}
	own, serving := a.Rules.Versions(), 0
	for _, r := range reports {
		if !r.Status.Serving {
			continue
		}
		versions := r.Status.Versions
		if versions.Cell.Rules > own.Newest.Rules || versions.OldestInUse < own.Oldest.Rules {
			return fmt.Errorf("cell %s uses rules %d to %d, and this build has %s", cell, versions.OldestInUse, versions.Cell.Rules, own.Text())
		}
		serving++
	}
	if serving < quorum {
		return fmt.Errorf("cell %s: only %d replicas serve, and a clean stop takes %d", cell, serving, quorum)
	}
	return nil
}
