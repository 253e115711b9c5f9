package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/node/replicad"
	"larchfield.example/unidose/internal/node/spared"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
)

// ErrNotEmpty refuses a folder that may hold something which the backup lacks.
var ErrNotEmpty = errors.New("a data folder is not empty")

// A Restore fills the empty data folders of the replicas whose keys the deployment's folder has. In a host's bundle those are that host's.
type Restore struct {
	Vault
	Deployment *config.Deployment
	// Cell, if set, is the only one to restore. Backup may then name another than its newest.
	Cell, Backup string
	Say          func(format string, args ...any)
}

// Run leaves alone a cell that has lost none of those folders, or that lives on at other hosts. It writes nothing
// unless every other has lost them all, and has a backup. After an error the process must end.
func (r Restore) Run(ctx context.Context) error {
	failed := make(chan error, 1)
	fail := func(err error) {
		select {
		case failed <- err:
		default:
		}
	}
	go func() { fail(r.run(ctx, fail)) }() // A write to a disk that has failed may never return.
	return <-failed
}

func (r Restore) run(ctx context.Context, fail func(error)) error {
	lost, err := r.lostCells(ctx, fail)
	if err != nil {
		return err
	}
	for _, cell := range lost {
		if err := r.withManifest(ctx, cell.Name, func(*Manifest) error { return nil }); err != nil {
			return err
		}
	}
	for _, cell := range lost {
		if err := r.withManifest(ctx, cell.Name, func(m *Manifest) error { return r.fill(ctx, cell, m) }); err != nil {
			return err
		}
	}
	return nil
}

type lostCell struct {
	*config.Cell
	disks []store.Options
}

func (r Restore) lostCells(ctx context.Context, fail func(error)) (lost []lostCell, err error) {
	d := r.Deployment
	if _, err := d.Cell(r.Cell); r.Cell != "" && err != nil {
		return nil, err
	}
	refusal := fmt.Errorf("%s has the key of no replica to restore", d.Dir)
	var leftAlone []string
	for _, cell := range d.Cells {
		disks := r.disksHere(cell.Replicas, fail)
		if disks == nil || r.Cell != "" && r.Cell != cell.Name {
			continue
		}
		occupied, err := store.Occupied(r.disksHere(cell.Machines(), fail))
		if err != nil {
			return nil, err
		}
		if len(occupied) < len(disks) && len(disks) < len(cell.Replicas) {
			survivor, unreached, err := survivorOf(ctx, d, &cell)
			if err != nil {
				return nil, err
			}
			if survivor != "" {
				refusal = fmt.Errorf("cell %s: %w at %s, and needs no restore: start this host's replicas on empty folders. To restore it all the same, stop all five", cell.Name, ErrAlive, survivor)
				leftAlone = append(leftAlone, fmt.Sprintf("cell %s: left alone, since %v at %s, and will fill its empty folders itself", cell.Name, ErrAlive, survivor))
				continue
			}
			if mayBeAnother := r.Cell == "" && len(d.Cells) > 1; mayBeAnother && unreached > config.CellSize/2 {
				return nil, fmt.Errorf("cell %s: %w. Run this with --cell for each cell that is lost", cell.Name, ErrOutOfReach)
			}
		}
		if occupied == nil {
			lost = append(lost, lostCell{&cell, disks})
			continue
		}
		refusal = fmt.Errorf("%w, and may be newer than the backup: %s. To restore cell %s all the same, stop its replicas and set those aside",
			ErrNotEmpty, strings.Join(occupied, ", "), cell.Name)
		if len(occupied) < len(disks) {
			return nil, refusal
		}
		leftAlone = append(leftAlone, fmt.Sprintf("cell %s: left alone, since none of its folders is empty", cell.Name))
	}
	if lost == nil {
		return nil, refusal
	}
	for _, said := range leftAlone {
		r.Say("%s", said)
	}
	return lost, nil
}

func (r Restore) disksHere(machines []config.Replica, fail func(error)) (disks []store.Options) {
	for _, machine := range machines {
		if _, err := os.Stat(keys.NodeFile(r.Deployment.Dir, machine.Name)); err == nil || machine.Host == "" {
			disks = append(disks, replicad.StoreOptions(r.Deployment, machine, fail))
		}
	}
	return disks
}

func (r Restore) withManifest(ctx context.Context, cell string, use func(*Manifest) error) (err error) {
	useOwn := func(m *Manifest) error {
		if err := m.CheckDeployment(r.Deployment); err != nil {
			return err
		}
		return use(m)
	}
	if r.Backup == "" {
		err = r.withNewest(ctx, cell, useOwn)
	} else if m, unread := r.Manifest(ctx, cell, r.Backup); unread != nil {
		err = unread
	} else {
		err = useOwn(m)
	}
	if err != nil {
		return fmt.Errorf("cell %s: %w", cell, err)
	}
	return nil
}

// CheckDeployment fails if the backup is of another.
func (m *Manifest) CheckDeployment(d *config.Deployment) error {
	if m.Deployment != d.ID {
		return fmt.Errorf("%w, %s, and %s is of %s", ErrOtherDeployment, m.Deployment, d.File(), d.ID)
	}
	return nil
}

func (r Restore) fill(ctx context.Context, cell lostCell, m *Manifest) error {
	r.Say("cell %s: restoring %v", cell.Name, m)
	if err := layout.SpendCharters(r.Deployment, cell.Cell); err != nil {
		return err
	}
	if err := store.Restore(cell.disks, r.Deployment.App.Rules, m.Head, func(take func(dump.Piece) error) error {
		return r.read(ctx, cell.Name, m.Objects, func(_ Object, piece dump.Piece) error {
			if piece.Kind == configKind {
				return nil
			}
			return take(piece)
		})
	}); err != nil {
		return err
	}
	holders := spared.Restored(r.Deployment, *cell.Cell)
	for _, disk := range cell.disks {
		if err := spared.WriteHolders(r.Deployment, *cell.Cell, disk.Dir, holders); err != nil {
			return err
		}
		r.Say("cell %s: filled %s", cell.Name, disk.Dir)
	}
	if time.Now().UnixMilli()-m.AtMS > celltime.MaxStepMS {
		r.Say(r.Deployment.App.Say("cell %s: the backup is over an hour old, so run `{name} confirm-time` with --passed before `{name} unfence`"), cell.Name)
	}
	return nil
}
