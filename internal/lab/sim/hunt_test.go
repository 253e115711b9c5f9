package sim

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/workload"
)

var quarry = flag.String("hunt", "", "in place of the tests, run seeds until one catches this planted bug, which must be built in")

const (
	// plantedSeeds is how many seeds the simulator gets to catch a bug.
	plantedSeeds = 10_000
	// A hunt starts on huntingCores. A long one would be left to run alone, so it takes one more for each runsPerCore runs.
	huntingCores, runsPerCore = 4, 25
)

// habitats say, of the bugs that only a rare kind of run can reach, which kind that is. The
// hunt skips the other seeds, which saves time and gives the simulator no more chances.
var habitats = map[string]func(setup) bool{
	"a hospital is served without its log":                                   lacksLogs,
	"a hospital that waits for a log makes the calls that it owes":           lacksLogs,
	"an order that waits for a log fails at its deadline":                    lacksLogs,
	"a second restore forgets who waited":                                    lacksLogs,
	"a machine that has lost its name counts beside its successor":           hasSpares,
	"a name is handed over as it is proposed":                                hasSpares,
	"a disk is erased before its successor has caught up":                    hasSpares,
	"a lifted fence stamps no holders":                                       restoresWithSpares,
	"a zone gets a third name":                                               hasSpares,
	"a lifted fence takes no homes from the other cells":                     setup.restoresAmidMoves,
	"a restored cell keeps the orders in flight of a hospital that has left": setup.restoresAmidMoves,
	"parked orders that are copied again are billed again":                   func(s setup) bool { return s.restoresAmidMoves() && s.outage },
	"a hospital's old cell still bills its parked orders":                    parksAndMoves,
	"parked orders are billed before their hospital has arrived":             parksAndMoves,
	"a replay passes over the parked orders":                                 func(s setup) bool { return s.restore && s.outage },
	"a lifted fence brings no forgotten order back":                          func(s setup) bool { return s.restore },
	"a replayed order takes a new position":                                  func(s setup) bool { return s.restore },
	"a shorter retention applies to what is already written":                 func(s setup) bool { return s.retentionCut },
	"a second reply is dropped once its epoch is over":                       func(s setup) bool { return s.retrying },
	"a second reply is not relayed as one":                                   func(s setup) bool { return s.retrying && s.moving.moves > 0 },
	"a moved hospital's incidents are left behind":                           provesAndMoves,
	"proof that comes after a move is not relayed":                           provesAndMoves,
	"a replica that remembers a lost history is heeded":                      func(s setup) bool { return s.restore },
	"a cancellation stays behind when its hospital moves":                    func(s setup) bool { return s.cancelling && s.moving.moves > 0 },
	"a cancellation does not cover the override":                             overridesAndCancels,
	"a cancelled order can be overridden":                                    overridesAndCancels,
	"an override passes over every check":                                    func(s setup) bool { return s.overriding },
	"a replay forgets the order that was overridden":                         func(s setup) bool { return s.overriding && s.restore },
	"a call that a lookup did not find is sent again":                        callsVendors,
	"any error counts as not performed":                                      callsVendors,
	"a call that changes something is repeated":                              callsVendors,
	"a call goes to the wrong instance":                                      reassigns,
	"a hospital is reassigned with a call under way":                         reassigns,
	"a call that is out follows its hospital as if it were void":             reassigns,
	"no late void is held against a person":                                  func(s setup) bool { return s.guessing },
	"an instance is changed in its sleep":                                    reassigns,
	"a cancelled task's call is redelivered":                                 func(s setup) bool { return s.cancelling && callsVendors(s) },
	"any build may decide an entry":                                          changesBuilds,
	"another build's digest is not compared":                                 changesBuilds,
	"a late offer restarts a move that was undone":                           movesOften,
	"a frozen hospital still admits orders":                                  movesOften,
	"the leader's uptime alone measures the time":                            func(s setup) bool { return s.dwellsOn(counterGoesWrong.name) },
	"a step of three clocks ages doses":                                      func(s setup) bool { return s.dwellsOn(clocksJump.name) },
	"a dose counts twice when its proof comes in time":                       func(s setup) bool { return s.guessing },
	"a reply that the cell could not place is forgotten":                     func(s setup) bool { return s.guessing },
	"a reply that differs in its ref is an incident":                         func(s setup) bool { return s.guessing },
	"only the latest shim that was asked to settle is believed": func(s setup) bool {
		return slices.ContainsFunc(s.systems, func(system systemSetup) bool { return system.shims > 1 && system.settle }) &&
			(s.dwellsOn("shim pauses") || s.dwellsOn("shim is cut off") || s.dwellsOn("partition"))
	},
}

// workloadFor has links, discharges and movements for the bugs that need them.
func workloadFor(bug string) *workload.Workload {
	if strings.HasPrefix(bug, onAWard) {
		return auditedTwice(pharmacysim.Ward)
	}
	if strings.HasPrefix(bug, amongNumbers) {
		return auditedTwice(pharmacysim.Numbers)
	}
	return pharmacysim.Workload
}

const onAWard, amongNumbers = "on a ward, ", "among shared numbers, "

func lacksLogs(s setup) bool { return s.without != 0 }

func reassigns(s setup) bool { return s.reassigning }

// scenarios name the test that catches a bug which seeds find too seldom to be relied on.
var scenarios = map[string]string{
	"a replica that is heard is replaced":                     "TestAMachineThatIsOnlySlowKeepsItsName",
	"a machine helps to commit the loss of its name":          "TestAHandoverForgetsNothingThoughItsSpareIsUnheardToo",
	"suspects wait for a machine that is losing its name":     "TestAHandoverEndsThoughTheTwoDisksThatLackedItAreLost",
	"an outage of the whole cell counts as silence":           "TestTheEndOfAnOutageReplacesNobody",
	"a disk is erased on hearsay":                             "TestANewerDiskIsKeptThoughNothingFencesTheCellThatLacksIt",
	"a successor has whatever it is asked about":              "TestANewerDiskIsKeptThoughNothingFencesTheCellThatLacksIt",
	"a fenced cell hands over names":                          "TestAFencedCellHandsOverNoName",
	"holders that the log lacks fence no cell":                "TestHoldersThatTheLogLacksFenceTheCell",
	"three lost disks wait for no spare":                      "TestMachinesThatKnowOfNoHandoverFormNoCell",
	"a raise overlooks the spares":                            "TestASpareOnAnOlderBuildHoldsBackTheRaiseOrGetsNoName",
	"a spare that lacks the version gets a name":              "TestASpareOnAnOlderBuildHoldsBackTheRaiseOrGetsNoName",
	"a suspect's acknowledgments count":                       "TestACopyOnAnotherMachineIsVouchedForOnlyOnceTheOldOneHasBeenOff",
	"any digest confirms an answer":                           "TestAMinorityThatDecidesOtherwiseShowsAClientNothing",
	"a build takes over on two notes":                         "TestNoBuildTakesOverWhileThreeReplicasCannotSayHowFarTheyActed",
	"a build takes over a raise that it can't decide":         "TestACellThatCrashesAmidItsRaiseAndIsRolledBackCanStillGoForward",
	"a raise overlooks a shim that is down":                   "TestNoCellIsRaisedWhileANodeIsDownOrRolledBack",
	"a raise gives the tasks in flight the new rules":         "TestAnOrderInFlightAtTheRaiseEndsUnderItsOwnRules",
	"a job that began while its replica was trusted may vote": "TestAJobThatComesBackToAReplicaThatHasTurnedSuspectCastsNoVote",
	"another machine's disk can be vouched for":               "TestACopyOnAnotherMachineIsVouchedForOnlyOnceTheOldOneHasBeenOff",
	"a spare's void is believed":                              "TestASpareAtTheSameAddressReleasesNoDoseAgain",
	"a debt's wait never doubles":                             "TestEachHospitalGetsOneMoreDoseAtEachDoublingWhileTheRegisterHangs",
	"all tenants share one credit":                            "TestEachHospitalGetsOneMoreDoseAtEachDoublingWhileTheRegisterHangs",
	"a debt that is in doubt is forgiven":                     "TestEachHospitalGetsOneMoreDoseAtEachDoublingWhileTheRegisterHangs",
	"one charter founds a cell":                               "TestBlankDisksAreFencedThoughEveryWitnessIsLost",
	"a void ignores redeliveries":                             "TestAVoidFromBeforeARedeliveryBillsNobodyTwice",
	"a key is taken to be kept for good":                      "TestNoCallIsRedeliveredOnceItsKeyMayHaveExpired",
	"a leader that hears too few charters fences the cell":    "TestANewCellWaitsForItsThirdCharter",
	"a silent system is never found to be away":               "TestABusySystemThatHangsIsFoundAwayBeforeItsShimGivesUp",
	"a replica that replays begins a new note":                "TestNoBuildTakesOverWhileThreeReplicasCannotSayHowFarTheyActed",
	"an outvoted replica goes on as if it were sound":         "TestAnOutvotedReplicaStaysSoWhenOneOfThoseWhoOutvotedItLosesItsDisk",
	"a badly placed leader holds on":                          "TestALeaderThatStrandsAShimsThirdVoterGivesWay",
	"time that a slow machine held back ages doses":           "TestTimeThatASlowMachineHeldBackIsMadeUpAndAgesNoDose",
	"a restart is taken for a reboot":                         "TestACellThatWasStoppedForDaysGoesOnByItselfIfThreeMachinesRanOn",
	"the middle one of three clocks measures an outage":       "TestTwoClocksALittleFastDoNotSetTheTimeWhileTwoOtherReplicasAreDown",
	"one clock's word for an outage ages doses":               "TestAnOutageThatOnlyOneClockSpeaksForAgesNoDose",
	"a lane is settled oldest first":                          "TestCallsThatADeadShimLeftInItsConnectionKeepTheirOrder",
	"a new machine goes on with the old one's life":           "TestAReplacedMachineThatComesBackCountsForNothingUntilItHasRejoined",

	"a copy resumes from a slot of a lost history":                "TestAMoveFromARestoredCellGoesOnFromNoCopyOfTheLostHistory",
	"a checkpoint is written before it is confirmed":              "TestOneReplicaFeedsTwoThatAreFarBehindWhileTheOtherTwoAreDown",
	"an unconfirmed checkpoint is copied on one replica's word":   "TestOneWrongReplicaDoesNotBecomeThreeThoughNobodyHasOutvotedIt",
	"a new leader keeps a date that most got late":                "TestALeaderThatWasFrozenDatesNoOrderEarly",
	"a frozen leader's date stands":                               "TestALeaderThatWasFrozenDatesNoOrderEarly",
	"a date is final before its entry is committed":               "TestALeaderThatWasFrozenDatesNoOrderEarly",
	"a thawed cell dates its orders while it can't tell the time": "TestALeaderThatWasFrozenDatesNoOrderEarly",
	"a confirmed outage ages no dose":                             "TestAfterDaysOffACellWaitsForItsOperatorAndReleasesNothingThatWasInFlight",
	"the wall clocks' word for a reboot ages doses":               "TestFastClocksAcrossARebootOfTheWholeCellEndNoDoseEarly",
}

// dwellsOn reports whether the fault is one of only a few that the run draws from.
func (s setup) dwellsOn(name string) bool {
	return len(s.faults) <= 8 && slices.ContainsFunc(s.faults, func(f fault) bool { return f.name == name })
}

func callsVendors(s setup) bool {
	return slices.ContainsFunc(s.systems, func(system systemSetup) bool { return system.vendor.errors > 0 })
}

func changesBuilds(s setup) bool { return s.dwellsOn("replicas change their build") }

func overridesAndCancels(s setup) bool { return s.overriding && s.cancelling }

func movesOften(s setup) bool { return s.moving.moves >= 6 }

func parksAndMoves(s setup) bool { return s.outage && s.moving.moves > 0 }

func provesAndMoves(s setup) bool { return (s.guessing || s.retrying) && s.moving.moves > 0 }

// hunt prints the first failure that it finds.
func hunt(bug string) {
	var taken, played atomic.Uint64
	var caught atomic.Bool
	var hunters sync.WaitGroup
	var hunter func()
	load := workloadFor(bug)
	hunter = func() {
		for seed := taken.Add(1); seed <= plantedSeeds && !caught.Load(); seed = taken.Add(1) {
			if livesIn := habitats[bug]; livesIn != nil && !livesIn(drawSetup(load, seed)) {
				continue
			}
			runs := int(played.Add(1))
			if runs%runsPerCore == 0 && huntingCores+runs/runsPerCore <= runtime.GOMAXPROCS(0) {
				hunters.Go(hunter)
			}
			if err := Run(load, seed, nil).Err; err != nil && !caught.Swap(true) {
				fmt.Printf("in run %d, seed %d failed %v\n", runs, seed, err)
			}
		}
	}
	for range huntingCores {
		hunters.Go(hunter)
	}
	hunters.Wait()
}
