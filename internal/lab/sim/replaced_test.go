package sim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func (s scene) awaitRejoined(r *replicaNode) {
	s.t.Helper()
	s.await(r.name+" has rejoined", func() bool { return !r.diskLost && r.status().Serving })
}

func TestAReplacedMachineThatComesBackCountsForNothingUntilItHasRejoined(t *testing.T) {
	t.Parallel()
	// Those that the old machine meets may have only their disks' word for its replacement,
	// and one of them may have missed that altogether.
	for name, missed := range map[string]int{"both heard of it": 0, "one missed it": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) { s.replaceAndBringBack(missed, (*replicaNode).replace) })
		})
	}
}

func TestAMachineWhoseDiskWasCopiedAndVouchedForCountsForNothingWhenItComesBack(t *testing.T) {
	t.Parallel()
	for name, startVouched := range waysToVouch {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				s.replaceAndBringBack(1, func(r *replicaNode) oldMachine {
					r.crash()
					old := oldMachine{r.disk.clone(), r.marker, r.acted, r.machine.name}
					r.losePower()
					startVouched(r)
					return old
				})
			})
		})
	}
}

// replaceAndBringBack has the new machine commit an order with two others alone, and then leaves
// the old one with the remaining two. That many of those have missed the replacement.
func (s scene) replaceAndBringBack(missed int, replace func(*replicaNode) oldMachine) {
	replicas := shuffled(s.random, s.cell.replicas)
	knowing, r, ignorant := replicas[:2], replicas[2], replicas[3:]
	for _, away := range ignorant[:missed] {
		away.crash()
	}
	old := replace(r)
	s.awaitRejoined(r)
	ignorant[0].crash()
	ignorant[1].crash()
	o := s.placed(plainDrug)
	s.awaitDispensed(o)

	knowing[0].crash()
	knowing[1].crash()
	r.bringBack(old)
	ignorant[0].start()
	ignorant[1].start()
	s.wait(2 * time.Second)
	s.expectNoService()
	s.expect(!r.status().Trusted && r.status().DiskLoss == replica.RolledBack, "the old machine has %+v", r.status())

	knowing[0].start()
	s.awaitRejoined(r)
	s.expectAnswer(o, r, http.StatusOK)
	s.expectReleases(o, 1)
}

func TestAClaimThatOnlyAnAbsentReplicaHeardCostsNoTrustWhenThatReplicaReturns(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		s.wait(2 * time.Second)
		replicas := s.cell.leaderFirst()
		r, absent := replicas[3], replicas[4]
		backup := r.disk.clone()
		claimed := func(head *wire.LogHead) bool { return head.Lives[r.id-1] > backup.head.Lives[r.id-1] }
		r.losePower()
		r.slowness.log = 100 * ms
		r.start()
		s.await("it claims a life", func() bool { return r.logWrite != nil && claimed(r.logWrite.Head) })
		mend := s.isolate(r.process, absent.process)
		s.await("one peer has synced the claim", func() bool { return claimed(absent.disk.head) })
		absent.crash()
		r.swapDisk(backup)
		s.wait(100 * ms)
		mend()
		s.expect(!claimed(replicas[0].disk.head), "the leader has heard the claim, which shows nothing")
		r.start()
		s.awaitRejoined(r)

		replicas[0].crash()
		replicas[1].crash()
		absent.start()
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestAReplacedMachineThatHasRebootedCannotBeVouchedFor(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.replicas[0]
		old := r.replace()
		s.awaitRejoined(r)
		for _, peer := range s.cell.replicas[1:4] {
			peer.crash()
		}
		old.marker = nil
		r.bringBack(old)
		s.wait(time.Second)
		s.expect(r.core.Vouch(replica.Word{}) != nil, "it took the operator's word")
	})
}

func TestPowerCutsInTheMidstOfAClaimLeaveADiskThatCanBeVouchedFor(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.leaderFirst()[1]
		r.slowness.log = 30 * ms
		for range 20 {
			r.losePower()
			r.start()
			s.wait(s.between(20*ms, 120*ms))
			s.expect(r.status().DiskLoss == "", "it has %+v", r.status())
		}
	})
}

func TestACopyOnAnotherMachineIsVouchedForOnlyOnceTheOldOneHasBeenOff(t *testing.T) {
	t.Parallel()
	for name, switchedOff := range map[string]bool{"it was only cut off": false, "it was switched off": true} {
		t.Run(name, func(t *testing.T) {
			play(t, defaultSetup(), func(s scene) {
				knowing, r, ignorant := s.cell.replicas[:2], s.cell.replicas[2], s.cell.replicas[3:]
				ignorant[0].crash()
				ignorant[1].crash()
				old := r.moveToNewMachine()
				vouch := func(word replica.Word) (err error) {
					r.do(func() { err = r.core.Vouch(word) })
					return err
				}
				for range 2 { // No start on the new machine hides the old one.
					r.losePower()
					r.start()
					s.wait(time.Second)
					s.expect(errors.Is(vouch(replica.Word{}), replica.ErrOtherMachine), "it took the operator's word")
				}
				s.expectNoService()
				o := s.order(plainDrug)
				if switchedOff {
					old.marker = nil
					s.expect(vouch(replica.Word{OldMachineIsOff: true}) == nil, "it refused the operator's word")
					s.place(o)
					s.awaitDispensed(o)
					s.expect(r.disk.head.Machine == r.core.Machine, "the disk still names the old machine")
				}

				knowing[0].crash()
				knowing[1].crash()
				r.bringBack(old)
				ignorant[0].start()
				ignorant[1].start()
				s.wait(5 * time.Second)
				knowing[0].start()
				knowing[1].start()
				s.awaitDispensed(s.placed(plainDrug))
				s.place(o)
				s.awaitDispensed(o)
				s.expectStillDispensed(o)
				s.expectReleases(o, 1)
			})
		})
	}
}

// forgetByACopiedMachine has the first two replicas and a vouched copy of the third dispense an order, and run for that
// long. The third's own machine then meets the last two. They see just what they would if the first two were merely
// cut off. Only a shim knows better. The copy's machine is a clone, so the vouch can't be refused.
func forgetByACopiedMachine(t *testing.T, running time.Duration) (scene, *order) {
	t.Parallel()
	s := atRest(t, defaultSetup())
	knowing, r, ignorant := s.cell.replicas[:2], s.cell.replicas[2], s.cell.replicas[3:]
	for _, away := range s.cell.replicas[2:] {
		away.crash()
	}
	old := oldMachine{r.disk.clone(), r.marker, r.acted, r.machine.name}
	r.losePower()
	r.start()
	r.vouch()
	o := s.placed(plainDrug)
	s.awaitDispensed(o)
	s.wait(running)

	knowing[0].crash()
	knowing[1].crash()
	s.cell.forget()
	r.bringBack(old)
	ignorant[0].start()
	ignorant[1].start()
	s.await("the cell is fenced", func() bool {
		s.expectNoService()
		return r.status().Fence != nil
	})
	return s, o
}

func TestAMachineThatMeetsOnlyReplicasWhichMissedTheVouchForItsCopyReleasesNoSecondDose(t *testing.T) {
	s, o := forgetByACopiedMachine(t, 0)
	s.expectAnswer(o, s.cell.replicas[2], http.StatusServiceUnavailable)
	s.expectReleases(o, 1)
}

func TestWhatACopiedMachineMadeItsCellForgetIsKeptByTheOtherTwoAndComesBackWhole(t *testing.T) {
	s, o := forgetByACopiedMachine(t, 3*time.Second)
	knowing := s.cell.replicas[:2]
	for _, r := range knowing {
		r.outlived = true
		r.start()
	}
	s.wait(7 * time.Second)
	s.expectNoService()

	for _, r := range s.cell.replicas {
		r.crash()
	}
	for _, r := range s.cell.replicas[2:] {
		r.disk, r.diskLost, r.passedAsCurrent = blankDisk(), true, false
	}
	s.cell.forget()
	s.wait(time.Second) // A message that is still on its way would tell a shim of the lost history again.
	s.loseEveryShimsMemory()
	for _, r := range s.cell.replicas {
		r.outlived = false
		r.start()
	}
	s.await("the cell serves", func() bool { return knowing[0].status().Role != replica.Recovering && knowing[0].status().Serving })
	s.expectAnswer(o, knowing[0], http.StatusOK)
	s.expectReleases(o, 1)
}

func TestACellStartsByItselfAfterAPowerCutThoughOneDiskHangs(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := shuffled(s.random, s.cell.replicas)
		for _, r := range replicas {
			r.losePower()
		}
		hung := replicas[0]
		hung.slowness.log = time.Hour
		for _, r := range replicas {
			r.start()
		}
		s.awaitDispensed(s.placed(plainDrug))
		hung.slowness.log = 0
		hung.crash()
	})
}

func TestACellStartsByItselfAfterAPowerCutThoughTheDiskWithTheLongestLogHangs(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		hung := s.cell.leaderFirst()[0]
		s.await("its log alone is the longest", func() bool {
			return s.cell.count(func(r *replicaNode) bool { return r.disk.head.LastIndex >= hung.disk.head.LastIndex }) == 1
		})
		for _, r := range s.cell.replicas {
			r.logWrite = nil
			r.losePower()
		}
		s.wait(time.Second)
		hung.slowness.log = time.Hour
		for _, r := range s.cell.replicas {
			r.start()
		}
		s.awaitDispensed(s.placed(plainDrug))
		hung.slowness.log = 0
		hung.crash()
	})
}

func TestAReplicaThatFoundItsDiskRolledBackStillKnowsThatAfterAReboot(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.replicas[0]
		old := r.disk.clone()
		s.awaitDispensed(s.placed(plainDrug))
		s.wait(time.Second)
		r.swapDisk(old)
		for _, peer := range s.cell.replicas[1:] {
			peer.crash()
		}
		for range 2 {
			r.start()
			s.wait(time.Second)
			s.expect(r.status().DiskLoss == replica.RolledBack, "it has %+v", r.status())
			r.losePower()
		}
	})
}

func TestAStartOnAnOldCopyLeavesTheMarkerToJudgeTheNextDisk(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.replicas[0]
		old := r.disk.clone()
		s.awaitDispensed(s.placed(plainDrug))
		s.wait(time.Second)
		for _, each := range s.cell.replicas {
			each.crash()
		}
		current := r.disk.clone()
		for _, next := range []*disk{old, old, current} {
			r.swapDisk(next)
			r.start()
			s.wait(time.Second)
			got := r.status()
			s.expect(got.Trusted == (next == current) && got.Trusted != (got.DiskLoss == replica.RolledBack), "it has %+v", got)
		}
	})
}

func TestAnOldMachineThatCannotStartStillCountsAsALostDisk(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := shuffled(s.random, s.cell.replicas)
		r := replicas[0]
		old := r.replace()
		s.awaitRejoined(r)
		s.wait(time.Second)
		r.crash()
		r.start()
		s.expect(r.passedAsCurrent, "the new machine was not trusted by its marker")
		replicas[1].crash()
		replicas[2].crash()
		s.awaitDispensed(s.placed(plainDrug))

		sound := old.disk.head
		old.disk.head = proto.CloneOf(sound)
		old.disk.head.LastIndex, r.tampered = old.disk.head.LastIndex+1, true // Its log now lacks an entry.
		r.bringBack(old)
		s.expect(!r.up, "the old machine has started")
		s.cell.checkDurable(s.cell.applied)
		r.disk.head, r.tampered = sound, false
	})
}
