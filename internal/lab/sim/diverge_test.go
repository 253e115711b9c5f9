package sim

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// clockRules note what their replica's own clock reads, as no rules may.
type clockRules struct {
	engine.Rules
	reading int
}

func (r clockRules) Start(request []byte) (engine.Program, error) {
	program, err := r.Rules.Start(request)
	return clockProgram{program, r.reading}, err
}

type clockProgram struct {
	engine.Program
	reading int
}

func (p clockProgram) CheckResend(other engine.Program, latestMS, skewMS int64) engine.Refusal {
	return p.Program.CheckResend(other.(clockProgram).Program, latestMS, skewMS)
}

func (p clockProgram) Same(other engine.Program) bool {
	return p.Program.Same(other.(clockProgram).Program)
}

// Run notes the reading only while the formulary is asked. The replicas' digests then
// differ for good, and the audit can still judge the order.
func (p clockProgram) Run(task *engine.Task) engine.Outcome {
	if _, reply := task.Progress(0); len(reply) == 0 {
		task.Note(fmt.Appendf(nil, `"at":%d`, p.reading))
	}
	return p.Program.Run(task)
}

// readClocks starts a replica for each reading, all on one new build, and has them run an order.
func (s scene) readClocks(readings ...int) *order {
	s.stopAll()
	id := s.newBuild(false).id
	for i, reading := range readings {
		r := s.cell.replicas[i]
		r.build, r.tampered = &build{Rules: clockRules{s.load.App.Rules, reading}, id: id}, true
		r.start()
	}
	s.await("they serve", func() bool {
		return s.cell.count(func(r *replicaNode) bool { return r.status().Serving }) == len(readings)
	})
	// The cell halts at the first checkpoint that differs, so the order starts just after one.
	s.wait(2 * time.Second) // The shims open new epochs.
	s.await("a checkpoint has just been taken", func() bool {
		return s.cell.furthest().AllTicks()%10 == 0
	})
	o := s.order(plainDrug)
	o.avoids = s.cell.replicas[len(readings):]
	s.place(o)
	s.await("its dose is released", func() bool { return s.performed("cabinet", o) == 1 })
	return o
}

func (s scene) diverged() int {
	return s.cell.count(func(r *replicaNode) bool { return r.status().Halt == engine.HaltDiverged })
}

// keepOneDisk is the runbook's way out.
func (s scene) keepOneDisk() {
	s.stopAll()
	for _, r := range s.cell.replicas[1:] {
		r.disk, r.diskLost, r.passedAsCurrent = blankDisk(), true, false
	}
	s.startAllOn(s.newBuild(false))
	s.await("all serve", func() bool { return s.cell.count(func(r *replicaNode) bool { return r.status().Serving }) == 5 })
	for _, r := range s.cell.replicas {
		r.tampered = false
	}
}

func TestACellHaltsWhenNoThreeCanAgreeAndGoesOnFromOneDisk(t *testing.T) {
	t.Parallel()
	for _, readings := range [][]int{{1, 2, 3, 4, 5}, {1, 1, 2, 2, 3}, {1, 2, 3, 4}} {
		t.Run(fmt.Sprint(readings), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				earlier := s.readClocks(readings...)
				s.await("the cell halts", func() bool { return s.diverged() == len(readings) })

				// The halt outlasts a restart, even of too few replicas to prove it again.
				s.stopAll()
				for _, r := range s.cell.replicas[:3] {
					r.start()
				}
				s.wait(5 * time.Second)
				s.expect(s.diverged() == 3, "%d replicas are halted", s.diverged())
				later := s.order(plainDrug)
				s.expectAnswer(later, s.cell.replicas[0], http.StatusServiceUnavailable)
				s.expectReleases(later, 0)

				s.keepOneDisk()
				s.place(later)
				s.awaitDispensed(later)
				s.awaitDispensed(earlier)
			})
		})
	}
}

func TestAMissingDigestIsAwaitedAndThenThreeThatDifferHaltTheCell(t *testing.T) {
	t.Parallel()
	for _, readings := range [][]int{{1, 2, 3}, {1, 1, 2}, {1, 1, 2, 3}} {
		t.Run(fmt.Sprint(readings), func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				s.readClocks(readings...)
				s.wait(2 * time.Second)
				s.expect(s.diverged() == 0, "the cell has halted, though those that are late might agree with one that is up")
				s.wait(5 * time.Second)
				s.expect(s.diverged() == len(readings), "%d replicas say that they can't agree", s.diverged())
				s.keepOneDisk()
			})
		})
	}
}

// spoilLeader has bad memory halve the leader's window for doses, while two followers are down.
// They will need snapshots.
func (s scene) spoilLeader() (bad *replicaNode, away, sound []*replicaNode) {
	replicas := s.cell.leaderFirst()
	for _, r := range replicas {
		r.tampered = true // expectOnlyItStops judges them.
	}
	bad, away, sound = replicas[0], replicas[1:3], replicas[3:]
	for _, r := range away {
		r.crash()
	}
	s.wait(3 * time.Second)
	bad.engine().Settings().WindowMs /= 2
	return bad, away, sound
}

func (s scene) expectOnlyItStops(bad *replicaNode) {
	s.t.Helper()
	s.await("a replica stops", func() bool { return s.cell.count(func(r *replicaNode) bool { return !r.up }) > 0 })
	s.expect(errors.Is(bad.stopped, replica.ErrDiverged), "%s had the bad memory, but another has stopped", bad)
	s.await("the others serve", func() bool { return s.cell.count(func(r *replicaNode) bool { return r.status().Serving }) == 4 })
	for _, r := range s.cell.replicas {
		s.expect(r == bad || r.engine().Settings().WindowMs == s.setup.settings().WindowMs, "%s has the wrong window", r)
		r.tampered = false
	}
	s.awaitDispensed(s.placed(plainDrug))
	s.wait(2 * time.Second) // So that its snapshot is from after any halt.
	bad.swapDisk(blankDisk())
}

func shortLogSetup() setup {
	setup := defaultSetup()
	setup.keepLogBytes = 1
	return setup
}

func TestALeaderThatDivergesWhileTwoAreDownIsNotCopiedToThem(t *testing.T) {
	play(t, shortLogSetup(), func(s scene) {
		bad, away, _ := s.spoilLeader()
		s.wait(10 * time.Second)
		for _, r := range away {
			r.start()
		}
		s.expectOnlyItStops(bad)
	})
}

func TestAnOutvotedReplicaSendsNoSnapshotWhileThoseWhoOutvotedItAreSilent(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts: ", restarts), func(t *testing.T) {
			play(t, shortLogSetup(), func(s scene) {
				bad, away, sound := s.spoilLeader()
				s.await("it stops serving", func() bool { return !bad.status().Serving })
				s.wait(3 * time.Second)
				if restarts {
					s.stopAll() // Only this puts its wrong state on its disk.
					bad.start()
					s.expect(bad.engine().Settings().WindowMs != s.setup.settings().WindowMs, "its disk is sound, which shows nothing")
				}
				for _, r := range sound {
					r.crash()
				}
				for _, r := range away {
					r.start()
				}
				s.wait(10 * time.Second)
				for _, r := range sound {
					r.start()
				}
				s.expectOnlyItStops(bad)
			})
		})
	}
}

// One against one is no reason to forget that it was one against two.
func TestAnOutvotedReplicaStaysSoWhenOneOfThoseWhoOutvotedItLosesItsDisk(t *testing.T) {
	play(t, shortLogSetup(), func(s scene) {
		bad, away, sound := s.spoilLeader()
		s.await("it stops serving", func() bool { return !bad.status().Serving })
		s.wait(3 * time.Second)
		sound[0].swapDisk(blankDisk())
		sound[0].start()
		s.wait(time.Second) // The other gives up the lead.
		for _, r := range away {
			r.start()
		}
		s.wait(80 * ms) // The blank one is heard, but no snapshot has yet arrived.
		s.expect(!bad.core.StandsBySnapshot(), "%s would now copy its state to others", bad)
		s.expectOnlyItStops(bad)
	})
}

func TestACellGoesOnFromOneDiskThatWasOutvoted(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.readClocks(1, 2, 2, 3, 3)
		s.await("the cell halts", func() bool { return s.diverged() == replica.Size })
		s.wait(3 * time.Second)
		s.keepOneDisk()
	})
}

func TestTwoOutvotedReplicasDoNotPassTheLeadBetweenThem(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.readClocks(1, 2, 3, 3)
		outvoted := s.cell.replicas[:2]
		s.await("two are outvoted", func() bool { return !outvoted[0].status().Serving && !outvoted[1].status().Serving })
		s.wait(200 * ms)
		// Some of these elections go to an outvoted one, which must then choose a successor.
		for range 4 {
			leader, term := s.cell.leader(), s.term()
			for _, r := range s.cell.replicas[2:4] {
				r.slowDisk = 5 * ms // So an outvoted one would be the cheapest.
			}
			if leader != nil {
				leader.crash()
				leader.start()
			}
			s.wait(time.Second)
			s.expect(s.term() <= term+4, "the term rose from %d to %d", term, s.term())
		}
		s.keepOneDisk()
	})
}

// The checkpoint that is contradicted never reaches its disk.
func TestAnOutvotedReplicaThatCrashesComesBackWithoutItsMistake(t *testing.T) {
	play(t, shortLogSetup(), func(s scene) {
		bad, away, sound := s.spoilLeader()
		s.await("it stops serving", func() bool { return !bad.status().Serving })
		s.wait(50 * ms)
		for _, r := range sound {
			r.crash()
		}
		bad.crash()
		bad.start()
		startEach(away...)
		s.wait(10 * time.Second)
		startEach(sound...)
		s.await("all serve", func() bool {
			return s.cell.count(func(r *replicaNode) bool { return r.status().Serving }) == replica.Size
		})
		for _, r := range s.cell.replicas {
			s.expect(r.engine().Settings().WindowMs == s.setup.settings().WindowMs, "%s has the wrong window", r)
			r.tampered = false
		}
		s.awaitDispensed(s.placed(plainDrug))
	})
}

// Its log would have another hash from there on, and pass for a history that the cell has forgotten.
func TestAnEntryThatIsSpoiledInOneReplicasMemoryFencesNothing(t *testing.T) {
	t.Parallel()
	for name, rank := range map[string]int{"the leader's": 0, "a follower's": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				bad := s.cell.leaderFirst()[rank]
				bad.tampered = true
				var entries []*raftpb.Entry
				s.await("it has an entry that it has not applied", func() bool {
					if bad.logWrite != nil {
						entries = bad.logWrite.Entries
					}
					return len(entries) > 0 && entries[0].GetIndex() > bad.status().Applied
				})
				entries[0].Data[7] ^= 1 // It is in the stamp, so the entry still decodes.
				s.wait(2 * time.Second)
				s.expect(errors.Is(bad.stopped, replica.ErrDamaged), "it has stopped with %v", bad.stopped)
				s.awaitDispensed(s.placed(plainDrug))
				bad.swapDisk(blankDisk())
				bad.tampered = false
			})
		})
	}
}

// The point that it tells its peers and the shims would be in no history, so they would take it for a forgotten one.
func TestAPointThatIsSpoiledInOneReplicasMemoryFencesNothing(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*wire.Lineage){
		"the running hash": func(l *wire.Lineage) { l.Chain ^= 1 << 40 },
		"the latest hash":  func(l *wire.Lineage) { l.Hashes[len(l.Hashes)-1] ^= 1 },
		"the stretch":      func(l *wire.Lineage) { l.Stretch ^= 2 },
		"the index":        func(l *wire.Lineage) { l.Index ^= 1 << 20 },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				bad := oneOf(s.random, s.cell.replicas...)
				bad.tampered = true
				spoil(bad.engine().Lineage())
				s.wait(2 * time.Second)
				s.expect(bad.stopped != nil, "it has not stopped")
				s.awaitDispensed(s.placed(plainDrug))
				bad.tampered = false // Its disk is sound.
				bad.start()
			})
		})
	}
}
