package spared

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/succession"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/setup/config"
)

func ownerOf(d *config.Deployment, cell config.Cell) string { return d.ID + "/" + cell.Name }

// WriteHolders puts them in the folder of one of the cell's machines.
func WriteHolders(d *config.Deployment, cell config.Cell, dir string, holders *wire.Holders) error {
	return store.WriteHolders(dir, ownerOf(d, cell), holders)
}

// readHolders returns nil unless the folder has holders of this cell. An idle spare's folder has nothing else to
// say whose it is, and its machine's word alone would move the names of whatever cell it joined.
func readHolders(d *config.Deployment, cell config.Cell, dir string) *wire.Holders {
	holders := store.ReadHolders(dir)
	if holders.GetOwner() == ownerOf(d, cell) {
		holders.Owner = ""
		return holders
	}
	if holders == nil || holders.Owner != "" {
		return nil
	}
	// Format 13 named no owner. Its holders count beside a disk of the cell, or if they name only the cell's machines.
	isStranger := func(holder *wire.Holder) bool {
		return holder.Machine != "" && !slices.ContainsFunc(cell.Machines(), func(m config.Replica) bool { return m.Name == holder.Machine })
	}
	if id, _ := nameOn(d, cell, dir); id != 0 || len(holders.List) > 0 && !slices.ContainsFunc(holders.List, isStranger) {
		return holders
	}
	return nil
}

// nameOn returns the id of the name whose disk the folder has, or zero.
func nameOn(d *config.Deployment, cell config.Cell, dir string) (uint64, error) {
	var names []string
	for _, replica := range cell.Replicas {
		names = append(names, replica.Name)
	}
	return store.NameOn(dir, d.ID, names)
}

// SeatedOnDisk returns the cell as the latest of its data folders on this machine has it.
func SeatedOnDisk(d *config.Deployment, cell config.Cell) config.Cell {
	var latest *wire.Holders
	for _, machine := range cell.Machines() {
		latest = succession.Later(latest, readHolders(d, cell, machine.Data))
	}
	return cell.Seated(latest)
}

// Restored returns the holders of a cell that is restored now. Each name is back on its own machine, and
// they come after any of the lost cell's, which a machine that was left out may still speak of.
func Restored(d *config.Deployment, cell config.Cell) *wire.Holders {
	return &wire.Holders{RestoredMs: max(time.Now().UnixMilli(), SeatedOnDisk(d, cell).Holders.GetRestoredMs()+1)}
}
