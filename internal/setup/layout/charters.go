package layout

import (
	"errors"
	"os"
	"slices"

	"larchfield.example/unidose/internal/setup/charter"
	"larchfield.example/unidose/internal/setup/config"
)

// grantCharters gives new cells the right to be founded. A replica of this machine finds its charter
// in its data folder. One on another host must not get it with its bundle, which is handed out again
// when a disk is lost. So that charter stays in the deployment's folder, for an operator to spend.
func grantCharters(d *config.Deployment, cells ...config.Cell) error {
	for _, cell := range cells {
		for _, replica := range cell.Replicas {
			folder := replica.Data
			if replica.Host != "" {
				folder = dataFolder(d.Dir, replica.Name)
			}
			if err := charter.Grant(folder, d.ID, replica.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

// TakeCharter brings a replica its charter from the deployment's own folder, if its data folder is
// elsewhere. It is spent there first, so none is left there, even if the data folder began as a copy.
func TakeCharter(d *config.Deployment, replica config.Replica) error {
	from := dataFolder(d.Dir, replica.Name)
	if held, err := charter.Held(from, d.ID, replica.Name); !held {
		return err
	}
	first, err := os.Stat(from)
	if own, _ := os.Stat(replica.Data); err != nil || os.SameFile(first, own) {
		return err
	}
	if err := charter.Spend(from); err != nil {
		return err
	}
	return charter.Grant(replica.Data, d.ID, replica.Name)
}

// leftCharters returns the folders in the deployment's own that have a charter of the cell.
func leftCharters(d *config.Deployment, cell *config.Cell) (folders []string, err error) {
	for _, replica := range cell.Replicas {
		folder := dataFolder(d.Dir, replica.Name)
		if held, err := charter.Held(folder, d.ID, replica.Name); err != nil {
			return nil, err
		} else if held {
			folders = append(folders, folder)
		}
	}
	return folders, nil
}

// MayFound reports whether the deployment's folder still has the right to found the cell. That
// takes most of its charters, so the replicas can't have had it too.
func MayFound(d *config.Deployment, cell *config.Cell) (bool, error) {
	folders, err := leftCharters(d, cell)
	return len(folders) > config.CellSize/2, err
}

// SpendCharters gives up the right to found the cell, if the deployment's folder has it.
func SpendCharters(d *config.Deployment, cell *config.Cell) error {
	folders, err := leftCharters(d, cell)
	for _, folder := range folders {
		err = errors.Join(err, charter.Spend(folder))
	}
	return err
}

// holdsData overlooks a charter, which is all that an interrupted Init or Grow leaves.
func holdsData(folder string) bool {
	left, _ := os.ReadDir(folder)
	return slices.ContainsFunc(left, func(file os.DirEntry) bool { return file.Name() != charter.File })
}
