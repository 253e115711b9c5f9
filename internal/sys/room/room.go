// Package room says how much of a disk is left, and keeps some of it back for when something else takes the rest.
package room

import "golang.org/x/sys/unix"

// Disk is a file system's size, and how much of it this user may still fill, in bytes.
type Disk struct{ Size, Free uint64 }

// Of measures the file system that has the folder.
func Of(dir string) (Disk, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(dir, &stat)
	return Disk{stat.Blocks * uint64(stat.Bsize), stat.Bavail * uint64(stat.Bsize)}, err
}

// Share is that part of the disk, but no more than most. A file system that gives no size has no bound.
func (d Disk) Share(parts, most uint64) uint64 {
	if d.Size == 0 {
		return most
	}
	return min(d.Size/parts, most)
}

// The states of a Reading.
const (
	Ample = "ample"
	Low   = "low"
	Full  = "full"
)

// Reading is how a replica's disk stands. It is Low with less free than LowBytes, and Full with less than SpareBytes.
type Reading struct {
	State      string `json:"state"`
	FreeBytes  uint64 `json:"free_bytes"`
	LowBytes   uint64 `json:"low_bytes"`
	SpareBytes uint64 `json:"spare_bytes"`
}

// Use is what a replica has on a disk.
type Use struct {
	// Stored is all its state, and Rewritten the part that is now and then written again beside itself.
	Stored, Rewritten uint64
}

// maxWorkingBytes is several times what a cell at its limits needs to finish its tasks, and the trail of millions of reads.
const maxWorkingBytes = 1 << 30

// Judge follows an earlier reading. A disk that was Full needs a quarter more to cease to be, so that files which
// come and go don't open and shut the cell. The warning comes while the state can still grow by a quarter.
func (d Disk) Judge(use Use, earlier Reading) Reading {
	spare := d.Share(4, maxWorkingBytes) + use.Rewritten
	r := Reading{Ample, d.Free, spare + max(spare/2, use.Stored/4), spare}
	if earlier.State == Full {
		r.SpareBytes += spare / 4
	}
	switch {
	case d.Size == 0:
	case r.FreeBytes < r.SpareBytes:
		r.State = Full
	case r.FreeBytes < r.LowBytes:
		r.State = Low
	}
	return r
}
