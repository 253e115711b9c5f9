package layout

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/durable"
)

// namesFile lists every cell that has had keys, also those that have since left the configuration.
// The placement, the other cells' cursors and the action logs go on knowing such a cell by its
// name alone, and would take a new cell of that name for it.
func namesFile(d *config.Deployment) string { return filepath.Join(d.Dir, "keys", "cell-names") }

// usedNames returns the names of all the cells that the deployment has or has had.
func usedNames(d *config.Deployment) ([]string, error) {
	listed, err := os.ReadFile(namesFile(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := slices.Concat(strings.Fields(string(listed)), d.CellNames(), slices.Collect(maps.Keys(d.Heirs())))
	slices.Sort(names)
	return slices.Compact(names), nil
}

func recordNames(d *config.Deployment) error {
	names, err := usedNames(d)
	if err != nil {
		return err
	}
	return durable.Replace(namesFile(d), strings.NewReader(strings.Join(names, "\n")+"\n"))
}

// newCellName returns a name that no cell of the deployment has had.
func newCellName(d *config.Deployment) (string, error) {
	used, err := usedNames(d)
	if err != nil {
		return "", err
	}
	// An earlier build kept no list, but its founding cells are known.
	founding, err := ReadPlacement(d)
	if err != nil {
		return "", err
	}
	for index := len(d.Cells); ; index++ {
		if name := cellName(index); !slices.Contains(used, name) && !slices.Contains(founding.Cells, name) {
			return name, nil
		}
	}
}
