package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine/incidents"
	"larchfield.example/unidose/internal/ops/standin"
)

// playOverEachProtocol plays with a cabinet whose calls share a socket, and with one where each has its own.
func playOverEachProtocol(t *testing.T, script func(s scene, cabinet *system)) {
	t.Parallel()
	for _, sockets := range []int{0, 8} {
		t.Run(fmt.Sprint(sockets, " sockets"), func(t *testing.T) {
			setup := defaultSetup()
			setup.system("cabinet").sockets, setup.system("cabinet").ordered = sockets, false
			playWithAndWithoutStore(t, setup, func(s scene) {
				s.awaitDispensed(s.placedApart(0, freeDrug))
				script(s, s.system("cabinet"))
			})
		})
	}
}

func withoutStore(given setup) setup {
	given.systems = slices.Clone(given.systems)
	for i := range given.systems {
		given.systems[i].store = false
	}
	return given
}

func playWithAndWithoutStore(t *testing.T, given setup, script func(s scene)) {
	t.Run("store", func(t *testing.T) { play(t, given, script) })
	t.Run("no store", func(t *testing.T) { play(t, withoutStore(given), script) })
}

// losesItsFirstCall has the cabinet restart in place before it has read that order's call.
func (s scene) losesItsFirstCall() *order {
	cabinet := s.system("cabinet")
	s.wait(time.Second)
	cabinet.pause()
	o := s.placedApart(0, freeDrug)
	s.wait(time.Second)
	cabinet.crash()
	cabinet.start()
	s.wait(s.setup.deadline / 2)
	return o
}

func TestAControllerWithStoreThatRestartsBeforeItsFirstReplyNeedsNobody(t *testing.T) {
	play(t, defaultSetup(), func(s scene) {
		o := s.losesItsFirstCall()
		doubts := s.cell.leader().engine().Doubts()
		s.expect(len(doubts) == 0 && s.reached["settled as void"] > 0, "the doubts are %+v", doubts)
		s.awaitDispensed(o)
	})
}

func TestAControllerWithoutStoreThatRestartsBeforeItsFirstReplyLeavesOneDoubt(t *testing.T) {
	play(t, withoutStore(defaultSetup()), func(s scene) {
		s.expectReleases(s.losesItsFirstCall(), 0)
		doubts := s.cell.leader().engine().Doubts()
		s.expect(len(doubts) == 1 && doubts[0].AddressChanged, "the doubts are %+v", doubts)
		s.awaitDispensed(s.placedApart(0, freeDrug))
	})
}

// The shim dies with the dose's controller, so it sees no connection end.
func TestASpareRepeatsNoFirstCall(t *testing.T) {
	for name, shimDies := range map[string]bool{"cabinet": true, "billing": false, "formulary": false} {
		t.Run(name, func(t *testing.T) {
			playWithAndWithoutStore(t, defaultSetup(), func(s scene) {
				first := s.system(name)
				first.lostReplies = 1
				o := s.placedApart(0, plainDrug)
				s.await("its call is performed", func() bool { return s.performed(name, o) > 0 })
				if shimDies {
					first.shims[0].crash()
				}
				first.crash()
				first.lostReplies = 0
				first.replaceBySpare()
				if first.start(); shimDies {
					first.shims[0].start()
				}
				s.wait(s.setup.call)
				s.expect(s.performed(name, o) == 1, "it was performed %d times", s.performed(name, o))
			})
		})
	}
}

func TestASpareAtTheSameAddressReleasesNoDoseAgain(t *testing.T) {
	playOverEachProtocol(t, func(s scene, cabinet *system) {
		o := s.placedApart(0, freeDrug)
		s.await("its dose is released", func() bool { return s.performed("cabinet", o) > 0 })
		cabinet.crash()
		cabinet.replaceBySpare()
		cabinet.start()
		s.awaitDispensed(s.placedApart(0, freeDrug))
		cabinet.shims[0].crash()
		cabinet.shims[0].start()
		s.wait(s.setup.deadline / 2)
		s.expectReleases(o, 1)
		doubts := s.cell.leader().engine().Doubts()
		s.expect(len(doubts) == 1 && doubts[0].AddressChanged, "the doubts are %+v", doubts)
	})
}

func TestAControllerThatRestartsInPlaceNeedsNobody(t *testing.T) {
	playOverEachProtocol(t, func(s scene, cabinet *system) {
		cabinet.pause()
		o := s.placedApart(0, freeDrug)
		s.wait(time.Second)
		cabinet.crash()
		cabinet.start()
		s.awaitDispensed(o)
		s.expect(s.reached["settled as void"] > 0, "the call was not lost")
	})
}

// The calls share a bin, whose newest is asked about first, and only the oldest was performed.
func TestAControllerThatRestartsBeforeItsFirstReplyIsKnownByACallThatItPerformed(t *testing.T) {
	playWithAndWithoutStore(t, defaultSetup(), func(s scene) {
		cabinet := s.system("cabinet")
		cabinet.lostReplies = 1
		orders := []*order{s.placed(freeDrug)}
		s.await("its dose is released", func() bool { return s.performed("cabinet", orders[0]) > 0 })
		cabinet.pause()
		orders = append(orders, s.placed(freeDrug), s.placed(freeDrug))
		s.wait(time.Second)
		cabinet.crash()
		cabinet.lostReplies = 0
		cabinet.start()
		s.wait(s.setup.call)
		for _, o := range orders {
			s.expectReleases(o, 1)
			s.awaitDispensed(o)
		}
	})
}

// playAtAQuietCell gives the script a hospital whose cabinet has answered only another cell.
func playAtAQuietCell(t *testing.T, script func(s scene, cabinet *system, quiet int)) {
	setup := defaultSetup()
	setup.cells = 2
	playWithAndWithoutStore(t, setup, func(s scene) {
		s.awaitDispensed(s.placedApart(0, freeDrug))
		script(s, s.system("cabinet"), s.quietTenant())
	})
}

// quietTenant returns one whose cell is not the first tenant's.
func (s scene) quietTenant() int {
	quiet := 1
	for s.firstHome(s.tenant(quiet)) == s.firstHome(s.tenant(0)) {
		quiet++
	}
	return quiet
}

func TestACellIsToldOfTheLastCallThatItsControllerAnsweredToAnother(t *testing.T) {
	playAtAQuietCell(t, func(s scene, cabinet *system, quiet int) {
		cabinet.pause()
		o := s.placedApart(quiet, freeDrug)
		s.wait(time.Second)
		cabinet.crash()
		cabinet.start()
		s.wait(s.setup.call)
		s.expectReleases(o, 1)
	})
}

func TestANewCellBelievesNoSpareThoughTheShimDiedWithTheController(t *testing.T) {
	playAtAQuietCell(t, func(s scene, cabinet *system, quiet int) {
		cabinet.lostReplies = 1
		o := s.placedApart(quiet, freeDrug)
		s.wait(time.Second)
		cabinet.shims[0].crash()
		cabinet.crash()
		cabinet.lostReplies = 0
		cabinet.replaceBySpare()
		cabinet.start()
		cabinet.shims[0].start()
		s.wait(s.setup.call)
		s.expectReleases(o, 1)
	})
}

// The second performance's reply is lost, and the controller repeats it only when it is quizzed with that call.
func TestASecondDoseThatOnlyAQuizHearsOfIsAnIncident(t *testing.T) {
	for name, test := range map[string]struct {
		sockets            int
		standby, otherCell bool
	}{
		"the same shim":           {},
		"on a socket of its own":  {sockets: 8},
		"a standby":               {standby: true},
		"another cell's question": {otherCell: true},
	} {
		t.Run(name, func(t *testing.T) {
			setup := defaultSetup()
			setup.cells = 2
			setup.system("cabinet").sockets, setup.system("cabinet").ordered = test.sockets, false
			if test.standby {
				setup.system("cabinet").shims = 2
			}
			playWithAndWithoutStore(t, setup, func(s scene) {
				cabinet, asking := s.system("cabinet"), 0
				s.awaitDispensed(s.placedApart(0, freeDrug))
				first := cabinet.log[0]
				call, err := cabinet.model.ParseCall(first.Call, first.Request)
				s.expect(err == nil, "%v", err)
				cabinet.model.Perform(call, standin.Plan{}, s.clock().UnixMicro())
				if test.otherCell {
					asking = s.quietTenant()
				}
				cabinet.pause()
				lost := s.placedApart(asking, freeDrug)
				s.wait(time.Second)
				if cabinet.crash(); test.standby {
					cabinet.shims[0].crash()
				}
				cabinet.start()
				s.await("the lost call is made again", func() bool { return s.performed("cabinet", lost) > 0 })
				s.wait(time.Second)
				raised := s.homeOf(s.tenant(0)).furthest().Incidents()
				s.expect(len(raised) == 1 && raised[0].Kind == incidents.PerformedTwice, "the incidents are %v", raised)
				s.retried, s.setup.retrying = append(s.retried, first.Call), true
			})
		})
	}
}

func TestARestartNeedsNobodyThoughOnlyAnEarlierShimSawTheControllerAnswer(t *testing.T) {
	playAtAQuietCell(t, func(s scene, cabinet *system, quiet int) {
		s.wait(time.Second)
		cabinet.shims[0].crash()
		cabinet.shims[0].start()
		s.wait(time.Second)
		cabinet.pause()
		o := s.placedApart(quiet, freeDrug)
		s.wait(time.Second)
		cabinet.crash()
		cabinet.start()
		s.wait(s.setup.call)
		s.expectReleases(o, 1)
	})
}

func TestACellThatAwaitsAReplyLearnsOfLaterCallsBeforeTheShimDies(t *testing.T) {
	playAtAQuietCell(t, func(s scene, cabinet *system, quiet int) {
		cabinet.lostReplies = 1
		o := s.placedApart(quiet, freeDrug)
		s.await("its dose is released", func() bool { return s.performed("cabinet", o) > 0 })
		cabinet.lostReplies = 0
		s.awaitDispensed(s.placedApart(0, freeDrug))
		s.wait(100 * time.Millisecond)
		cabinet.shims[0].crash()
		known := s.homeOf(s.tenant(quiet)).furthest().Epoch("cabinet").Whereabouts.Answered
		s.expect(string(known) == cabinet.log[len(cabinet.log)-1].Call, "a copy that knows %s would pass", known)
	})
}

func TestEveryCellLearnsOfASpareBeforeTheShimDies(t *testing.T) {
	playAtAQuietCell(t, func(s scene, cabinet *system, quiet int) {
		cabinet.pause()
		s.placedApart(0, freeDrug)
		s.wait(time.Second)
		cabinet.crash()
		cabinet.replaceBySpare()
		cabinet.start()
		s.wait(time.Second)
		cabinet.shims[0].crash()
		known := s.homeOf(s.tenant(quiet)).furthest().Epoch("cabinet").Whereabouts
		s.expect(len(known.Answered) == 0, "the spare's calls would be quizzed with %s", known.Answered)
	})
}
