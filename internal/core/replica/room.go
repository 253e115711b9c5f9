package replica

// A replica whose disk has no room left must stop, and equal disks fill together. So a cell admits no new task unless three
// replicas have room to spare, and keeps the rest for the tasks that it has, and for reads and commands. The leader counts
// them at each tick, and the engine refuses, since only that can tell a new task from a resend.

// NoteRoom says whether the disk has room to spare. It has until the replica is told otherwise.
func (r *Replica) NoteRoom(spare bool) { r.diskFull = !spare }

// disksAreFull counts only the room of those that could commit an entry. If none is full, what the cell lacks is not room.
func (r *Replica) disksAreFull() bool {
	roomy, anyFull := 0, false
	count := func(trusted, full bool) {
		if anyFull = anyFull || full; trusted && !full {
			roomy++
		}
	}
	count(r.trust.trusted, r.diskFull)
	for _, peer := range r.heard() {
		count(peer.heartbeat.Trusted, peer.heartbeat.DiskFull)
	}
	return anyFull && roomy < quorum
}
