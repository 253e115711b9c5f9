package spared

import (
	"time"

	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
)

// SeatedOnDisk returns the cell as the latest of its data folders on this machine has it.
func SeatedOnDisk(cell config.Cell) config.Cell {
	var latest *wire.Holders
	for _, machine := range cell.Machines() {
		if kept := store.ReadHolders(machine.Data); succession.Compare(kept, latest) > 0 {
			latest = kept
		}
	}
	return cell.Seated(latest)
}

// Restored returns the holders of a cell that is restored now. Each name is back on its own machine, and
// they come after any of the lost cell's, which a machine that was left out may still speak of.
func Restored(cell config.Cell) *wire.Holders {
	return &wire.Holders{RestoredMs: max(time.Now().UnixMilli(), SeatedOnDisk(cell).Holders.GetRestoredMs()+1)}
}
