package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// The first entry that the restored three write is Raft's empty one, which begins no stretch.
// So until they apply the next, nothing shows that the fourth disk is of another history.
func TestTheDigestOfALostHistoryStopsNoBuild(t *testing.T) {
	t.Parallel()
	for _, lost := range []uint64{1, 3} {
		t.Run(fmt.Sprint(lost, " entries lost"), func(t *testing.T) {
			t.Parallel()
			s := atRest(t, defaultSetup())
			restored, ahead := s.cell.replicas[:3], s.cell.replicas[3]
			s.restoreToBeforeACheckpoint(restored, ahead, lost)
			next := s.newBuild(false)
			for _, r := range s.cell.replicas {
				r.build = next
			}
			startAndVouchFor(restored)
			ahead.start()
			s.wait(3 * time.Second)
			leader := s.cell.leader()
			s.expect(leader != nil && leader.status().Halt == replica.HaltBuild, "no leader says that it waits for the old build")
			for _, entry := range leader.disk.entries {
				s.expect(wire.BuildOf(entry.Data) != next.id, "the new build took over at entry %d, on a digest of the lost history", entry.GetIndex())
			}

			// The operator does as the leader asks.
			leader.crash()
			leader.build = s.builds[0]
			leader.start()
			s.await("the three are fenced", func() bool {
				return !slices.ContainsFunc(restored, func(r *replicaNode) bool { return r.status().Halt != engine.Fenced })
			})
		})
	}
}

// restoreToBeforeACheckpoint leaves all replicas down, and the restored ones with copies of one disk, whose log
// ends so many entries before the checkpoint of the one that is ahead.
func (s scene) restoreToBeforeACheckpoint(restored []*replicaNode, ahead *replicaNode, entries uint64) {
	first := ahead.disk.checkpoint.GetIndex()
	s.await("a checkpoint is written", func() bool { return ahead.disk.checkpoint.GetIndex() > first })
	s.wait(950 * ms)
	for i := range 50 { // A tick alone may leave the digest as it was, so orders share the next checkpoint's entry.
		s.after(time.Duration(i)*ms, func() { s.put(s.order(freeDrug), s.cell.leader(), time.Second, func() {}) })
	}
	backups := map[uint64][]*disk{}
	s.await("there are such backups", func() bool {
		if last := restored[0].disk.head.LastIndex; backups[last] == nil {
			for range restored {
				backups[last] = append(backups[last], restored[0].disk.clone())
			}
		}
		return backups[ahead.disk.checkpoint.GetIndex()-entries] != nil
	})
	chosen := backups[ahead.disk.checkpoint.Index-entries]
	for _, r := range s.cell.replicas {
		r.losePower()
	}
	s.wait(100 * ms) // Messages on their way are lost.
	for i, r := range restored {
		r.disk, r.diskLost, r.passedAsCurrent = chosen[i], true, false
		s.cell.inherit(r.disk)
	}
	ahead.outlived = true
	s.cell.forget()
}
