package layout

import (
	"errors"
	"path/filepath"
	"time"

	"larchfield.example/unidose/internal/setup/charter"
	"larchfield.example/unidose/internal/setup/config"
)

// charterFolder is where a replica's charter waits. It is beside the nodes' disks and in none of them, so a
// disk may be mounted or emptied before its first start, and a copy from before then holds no charter.
func charterFolder(d *config.Deployment, replica config.Replica) string {
	return dataFolder(d.Dir, filepath.Join(".charters", replica.Name))
}

// grantCharters gives new cells the right to be founded. No bundle holds it, since that is handed out
// again when a disk is lost. So the charter of a replica on another host stays here, for an operator to spend.
func grantCharters(d *config.Deployment, cells ...config.Cell) error {
	for _, cell := range cells {
		for _, replica := range cell.Replicas {
			if err := charter.Grant(charterFolder(d, replica), d.ID, replica.Name); err != nil {
				return err
			}
			if err := charter.NoteOrigin(charterFolder(d, replica), time.Now()); err != nil {
				return err
			}
		}
	}
	return nil
}

// charterLife is for how long a replica may take its charter by itself, if a system is real. A copy of
// the deployment's folder that is installed again after a loss looks new in all but its age.
const charterLife = time.Hour

// These leave the founding to a person, who alone can know whether the cell has served.
var (
	errCopiedCharter = errors.New("its charter is a copy, so the cell may have been founded before")
	errLapsedCharter = errors.New("a system is real and its charter is not from the last hour, so the cell may have been founded before")
)

func checkOrigin(d *config.Deployment, folder string) error {
	origin, err := charter.ReadOrigin(folder)
	switch {
	case err != nil:
		return err
	case origin.IsPutBack:
		return errCopiedCharter
	case d.RealSystems() != nil && time.Since(origin.GrantedAt).Abs() > charterLife:
		return errLapsedCharter
	}
	return nil
}

// TakeCharter moves a replica's charter, if one waits, to its disk. It comes before that disk is opened.
// So a crash that leaves two is harmless: the next start comes here again before either is used.
func TakeCharter(d *config.Deployment, replica config.Replica) error {
	from := charterFolder(d, replica)
	if held, err := charter.Held(from, d.ID, replica.Name); !held {
		return err
	}
	if err := checkOrigin(d, from); err != nil {
		return err
	}
	err := charter.Grant(replica.Data, d.ID, replica.Name)
	if err == nil {
		err = charter.Spend(from)
	}
	if err != nil {
		return errors.Join(err, charter.Spend(replica.Data))
	}
	return nil
}

// leftCharters returns the folders in the deployment's own that have a charter of the cell.
func leftCharters(d *config.Deployment, cell *config.Cell) (folders []string, err error) {
	for _, replica := range cell.Replicas {
		folder := charterFolder(d, replica)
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
