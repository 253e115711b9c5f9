package sim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAnOrderSurvivesWhenOneOfItsThreeReplicasReturnsWithAnOlderDisk(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		knowing, forgetful, ignorant := replicas[:2], replicas[2], replicas[3:]
		older := forgetful.disk.clone()

		// The order is committed on three replicas.
		mend := s.isolate(processesOf(ignorant...)...)
		o := s.order(plainDrug)
		s.expectAnswer(o, knowing[0], http.StatusOK)
		position := o.record.Position

		// One returns with an older disk, and the other two are cut off.
		forgetful.swapDisk(older)
		forgetful.start()
		mend()
		mend = s.isolate(processesOf(knowing...)...)

		// Three replicas reach each other and none has the order, so the cell waits.
		s.wait(10 * time.Second)
		s.expectNoService()
		for _, r := range replicas {
			s.expectAnswer(o, r, http.StatusServiceUnavailable)
		}

		mend()
		s.demandRest()
		o.final = false
		s.expectAnswer(o, forgetful, http.StatusOK)
		s.expect(o.record.Position == position, "the order moved from position %d to %d", position, o.record.Position)
		s.expectReleases(o, 1)
	})
}

func TestWithThreeReplicasDownNothingIsAcknowledgedOrReleased(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		down := s.cell.leaderFirst()[2:]
		for _, r := range down {
			r.crash()
		}
		o := s.placed(plainDrug)
		s.wait(10 * time.Second)
		s.expect(o.record == nil, "a client was told %+v", o.record)
		s.expect(s.performed("formulary", o) == 0, "the formulary was called")
		s.expectReleases(o, 0)

		down[0].start()
		s.awaitDispensed(o)
	})
}

func TestADivergedReplicaStops(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		r := s.cell.leaderFirst()[1]
		r.crash()
		var state wire.EngineState
		s.expect(state.UnmarshalVT(r.disk.checkpoint.Engine) == nil, "the checkpoint can't be read")
		state.LastAdmission++
		state.LastPosition++
		r.disk.checkpoint.Engine, r.tampered = wire.Marshal(&state), true
		r.start()

		s.await("it stops", func() bool { return !r.up })
		s.expect(errors.Is(r.stopped, replica.ErrDiverged), "it stopped with %v", r.stopped)
		s.awaitDispensed(s.placed(plainDrug))

		// An empty disk cures it.
		r.swapDisk(blankDisk())
		r.tampered = false
	})
}

func TestOneWrongClockChangesNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	play(t, defaultSetup(), func(s scene) {
		old := s.placed(plainDrug)
		s.awaitDispensed(old)
		replicas := s.cell.leaderFirst()
		// With two replicas down, the wrong clock is one of only three.
		replicas[3].crash()
		replicas[4].crash()

		for _, r := range replicas[:2] {
			for _, wrong := range []time.Duration{year, -year} {
				inFlight := s.placed(controlledDrug)
				s.wait(30 * ms)
				r.setClock(wrong)
				s.awaitDispensed(inFlight)
				s.expectAnswer(s.order(plainDrug), r, http.StatusOK)
				s.expectAnswer(old, r, http.StatusOK)
			}
			r.setClock(0)
			s.wait(time.Second)
		}
	})
}

func TestAWholeCellRestartsByItselfAfterAPowerCut(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.placed(controlledDrug)
		s.await("its dose is released", func() bool { return s.performed("cabinet", o) > 0 })
		for _, r := range s.cell.replicas {
			r.losePower()
		}
		s.start()
		s.awaitDispensed(o)
	})
}

func TestARestartWithMachinesMissingWaitsForAVouch(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		before := s.placed(plainDrug)
		s.awaitDispensed(before)
		for _, r := range s.cell.replicas {
			r.losePower()
		}
		present := s.cell.replicas[:4]
		for _, r := range present {
			r.start()
		}
		after := s.placed(plainDrug)
		s.wait(10 * time.Second)
		s.expectNoService()
		s.expectReleases(after, 0)

		for _, r := range present[:3] {
			r.vouch()
		}
		s.awaitDispensed(after)
		s.expectAnswer(before, present[0], http.StatusOK)
		s.expectReleases(before, 1)
	})
}

func TestACellOfThreeSurvivesAProcessRestart(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		replicas[3].losePower()
		replicas[4].losePower()
		for _, r := range replicas[:3] {
			o := s.placed(controlledDrug)
			s.wait(100 * ms)
			r.crash()
			r.start()
			s.awaitDispensed(o)
		}
	})
}

func TestALeaderThatLeansOnASuspectGivesWay(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		leader, suspect, far := replicas[0], replicas[1], replicas[3:]
		// Two peers answer the leader, but only one counts. That one reaches everybody.
		s.part(processesOf(leader, suspect), processesOf(far...))
		suspect.losePower()
		suspect.start()
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestALeaderThatCannotReachASuspectGivesWayToAPeerThatCan(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		leader, suspect := replicas[0], replicas[1]
		suspect.losePower()
		s.part(processesOf(leader), processesOf(suspect))
		suspect.start()
		s.await("the suspect is trusted", func() bool { return suspect.status().Trusted })
		leader.crash()
		replicas[2].crash()
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestALeaderThatStrandsAShimsThirdVoterGivesWay(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		replicas := s.cell.leaderFirst()
		// The leader commits, but of those that it feeds, only two reach the shim.
		s.part(processesOf(replicas[:2]...), []*process{replicas[4].process, s.shim("cabinet-shim1").process})
		s.awaitDispensed(s.placed(plainDrug))
	})
}

func TestASnapshotCarriesAnOrderInFlightWithItsReplies(t *testing.T) {
	setup := defaultSetup()
	setup.keepLogBytes = 1
	play(t, setup, func(s scene) {
		r := s.cell.leaderFirst()[1]
		r.swapDisk(blankDisk())
		s.system("billing").pause()
		o := s.placed(plainDrug)
		s.wait(2 * time.Second)

		r.start()
		s.await("it serves", func() bool { return r.status().Serving })
		s.expect(r.installs > 0, "it caught up without a snapshot")
		const cabinet, billing = 1, 2
		record := s.decodeRecord(r.engine().Record(o.Tenant, o.ID))
		s.expect(record.Calls[cabinet].Reply != nil && record.Calls[billing].Reply == nil, "it has the order as %+v", record)

		s.system("billing").resume()
		s.awaitDispensed(o)
	})
}
