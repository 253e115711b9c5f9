package succession

import (
	"slices"

	"larchfield.example/unidose/internal/core/wire"
)

// A Disk is what a machine has in its folder from a name that it does not hold. The zero value is no disk.
//
// The rule: a disk is erased only if its name's holder says that its own history has all that the disk has.
// That a successor has caught up is not enough. Three old disks are vouched for, the machine with the newer disk
// falls silent, and a spare takes its name. The spare catches up with a cell that has forgotten what that disk has.
type Disk struct {
	// Name is the id of the name.
	Name uint64
	// Committed is the last of its entries that it shows to be so, and Last the end of its log.
	// They are nil if the disk could not be read.
	Committed, Last *wire.Point
	// Holders are those in its checkpoint.
	Holders *wire.Holders
	// Damaged says that it never can be read.
	Damaged bool
	// Diverged says that its replica stopped with a history or a state that is not its cell's. It is an operator's to move.
	Diverged bool
}

// A Fate is what a machine does with a Disk.
type Fate int

const (
	// Keep leaves it where it is.
	Keep Fate = iota
	// Erase deletes it.
	Erase
	// SetAside moves it to where only an operator deletes it.
	SetAside
)

// FateOf judges the machine's disk by the words that the machine has heard.
func (s Seating) FateOf(machine string, disk Disk, heard Hearsay) Fate {
	id := s.NameOf(machine)
	switch {
	case disk.Name == 0, disk.Name == id, disk.Diverged:
		return Keep
	case id != 0 && s.holder(id).GetMachine() == "":
		return Keep // It has always had its own name, so somebody has given it the wrong folder.
	case disk.Last != nil && disk.Last.Index == 0:
		return Erase // It has no entry. Its machine began it before it had heard of a handover.
	case id != 0:
		// It offered to take that name with no disk, so this is a copy that was put back. The cell may be
		// unable to run without the machine, which therefore waits for nobody's word.
		return SetAside
	case !s.holder(disk.Name).GetCaughtUp():
		return Keep
	case disk.Damaged:
		return SetAside
	}
	successor, asked := heard[s.Holder(disk.Name)], s.asks(disk)
	if asked != nil && Compare(successor.GetHolders(), s.Holders) == 0 && slices.ContainsFunc(successor.GetHas(), asked.EqualVT) {
		return Erase
	}
	return Keep
}

// asks returns the entry that a successor must have. The disk's last entries may rightly be missing, since they may never
// have been committed. But a stamp shows that the cell has forgotten something since, so it must then have them all.
func (s Seating) asks(disk Disk) *wire.Point {
	if disk.Holders.GetRestoredMs() == s.Holders.GetRestoredMs() {
		return disk.Committed
	}
	return disk.Last
}

// Word is what the machine says of itself. While it must keep a disk, it can only take that disk's name back.
func (s Seating) Word(machine string, disk Disk) *wire.Word {
	word := &wire.Word{Holders: s.Holders}
	switch {
	case s.NameOf(machine) != 0:
	case disk.Name == 0:
		word.Offers = true
	case disk.Diverged:
		word.Only = disk.Name
	default:
		word.Offers, word.Only, word.Asks = s.CatchingUp(disk.Name), disk.Name, s.asks(disk)
	}
	return word
}
