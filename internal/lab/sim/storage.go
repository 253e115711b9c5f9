package sim

import (
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

const maxBackups = 4

func (r *replicaNode) syncTime() time.Duration {
	return r.w.between(r.w.setup.sync/4, r.w.setup.sync+r.slowDisk)
}

func (r *replicaNode) writeLog(write *replica.LogWrite) {
	if r.logWrite != nil {
		r.w.fail("%s began a log write during another", r)
	}
	r.logWrite = write
	r.whileAlive(r.syncTime()+r.slowness.log, func() {
		r.disk.writeLog(write)
		r.logWrite = nil
		r.do(func() {
			if !write.KeepsMarker {
				r.marker = write.Marker
			}
			r.replaced = r.replaced && r.marker != nil
			if write.Marker != nil && !r.replaced {
				r.diskLost = false
			}
			if write.Marker != nil && r.cell.replicas[r.id-1] == r {
				r.cell.caughtUpAt[r.id] = r.w.now
			}
			r.core.LogWritten()
		})
	})
}

func (r *replicaNode) writeCheckpoint(write *replica.CheckpointWrite) {
	if r.checkpointWrite != nil {
		r.w.fail("%s began a checkpoint during another", r)
	}
	r.cell.checkDigest(r, write.Checkpoint.Index, write.Checkpoint.Digest)
	r.checkCheckpoint(write.Checkpoint)
	if slices.ContainsFunc(write.Writes, func(write engine.Write) bool { return write.Value == nil && write.Batch == nil }) {
		r.w.reached["checkpoint with expiries"]++
	}
	r.checkpointWrite = write
	installs := r.installs
	r.whileAlive(4*r.syncTime()+r.slowness.checkpoint, func() {
		if r.installs != installs {
			return
		}
		r.disk.writeCheckpoint(write)
		r.cell.checkFiles(r)
		r.checkpointWrite = nil
		r.do(func() {
			if r.installs == installs {
				r.core.CheckpointWritten()
			}
		})
	})
}

// sendSnapshot can fail on the way there, and its receipt on the way back.
func (r *replicaNode) sendSnapshot(send replica.SnapshotSend) {
	w, peer, copied := r.w, r.cell.replicaAt(r.holders(), send.To), r.disk.clone()
	passes := func(from, to *replicaNode) bool {
		return to.up && w.network.link(from.process, to.process).cuts == 0 && !w.chance(w.network.weather.lost)
	}
	ended, incarnation := false, r.incarnation
	end := func(delivered bool) {
		if !ended && r.incarnation == incarnation {
			ended = true
			r.after(w.hop(), func() { r.core.SnapshotSent(send, delivered) })
		}
	}
	w.after(time.Second, func() { end(false) })
	arrive := func() {
		if peer == nil || !passes(r, peer) || copied.checkpoint == nil || r.countsAs(peer.holders()) == 0 || peer.id == r.id {
			end(false)
			return
		}
		peer.do(func() {
			peer.core.WithEngine(func() {
				peer.core.SnapshotReceived(r.id, send.Offer, copied.checkpoint, func() error { return peer.install(copied) })
				end(passes(peer, r))
			})
		})
	}
	r.after(send.Pause, func() {
		if r.core.StandsBySnapshot() {
			w.after(w.spread(ms, 400*ms), arrive)
		} else {
			end(false)
		}
	})
}

func (r *replicaNode) install(snapshot *disk) error {
	w := r.w
	w.logf("%s installs a snapshot at %d", r, snapshot.checkpoint.Index)
	w.reached["snapshot installed"]++
	r.disk.checkpoint, r.disk.stored, r.disk.archive = snapshot.checkpoint, snapshot.stored, nil
	r.checkpointWrite = nil
	r.installs++
	if len(w.setup.faults) > 0 && !w.setup.minority && w.chance(0.2) {
		w.later(0, func() {
			w.reached["crash between a snapshot and the log write"]++
			r.crash()
			w.undo(r.start)
		})
	}
	return nil
}

func (r *replicaNode) backUp() {
	r.backups = append(r.backups, r.disk.clone())
	if len(r.backups) > maxBackups {
		i := r.w.random.IntN(maxBackups)
		r.backups = slices.Delete(r.backups, i, i+1)
	}
}

// swapDisk crashes the replica and gives it another disk, unless the cell has
// lost as many as it may. The marker stays as it was.
func (r *replicaNode) swapDisk(other *disk) {
	r.crash()
	if r.mayLoseDisk() {
		r.w.logf("%s gets a disk with head {%v}", r, other.head)
		r.disk, r.diskLost, r.passedAsCurrent = other.clone(), true, false
		if r.host != nil && r.host.replica() == r {
			r.host.takeDisk(other)
		}
	}
}

// vouch is an honest operator's, but a careless one's: it is never given for an old
// disk, and always for one that the replica itself should know to be blank.
func (r *replicaNode) vouch() {
	r.do(func() {
		switch {
		case r.core.Status().Trusted, r.diskLost && !r.disk.beganBlank:
		case r.core.Vouch(replica.Word{}) != nil:
			r.w.reached["vouch refused"]++
		case r.diskLost:
			r.w.fail("%s took an operator's word for a disk that has not caught up", r)
		default:
			r.w.logf("%s is vouched for", r)
			r.w.reached["replica trusted by a vouch"]++
		}
	})
}
