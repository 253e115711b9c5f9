package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/serial"
	"larchfield.example/unidose/internal/lab/workload"
	"larchfield.example/unidose/internal/ops/recovery"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

type allergyQuery struct {
	Hospital string `json:"hospital"`
	OrderID  string `json:"order_id"`
}

type allergyAnswer struct {
	Allergic bool `json:"allergic"`
}

// withAllergies gives an application a version 1, with a new system, a new rejection and a new note.
func withAllergies[R any](app once.App[R]) *once.App[R] {
	allergies, run := once.NewCall[allergyQuery, allergyAnswer]("allergies", once.ReadOnly, once.Since(1)), app.Run
	app.Version, app.Calls = 1, append(app.Calls[:len(app.Calls):len(app.Calls)], allergies)
	app.Standins = []once.Standin{once.NewStandin("allergies", func() func(allergyQuery) allergyAnswer {
		return func(q allergyQuery) allergyAnswer { return allergyAnswer{q.OrderID == "o17" || q.OrderID == "o41"} }
	})}
	app.Run = func(t *once.Task, request R) error {
		if t.Version() >= 1 {
			answer, err := allergies.Do(t, allergyQuery{t.Tenant(), t.ID()})
			if t.Note("allergic", answer.Allergic); err != nil || answer.Allergic {
				return once.Reject("allergy")
			}
		}
		return run(t, request)
	}
	return &app
}

var twoVersions = func() *workload.Workload {
	load := *pharmacysim.Workload
	load.App, load.Chain = withAllergies(*pharmacy.App).Definition(), load.Chain+1
	load.Lie += `,"allergic":true` // Or a reply that is meant to be unusable would be a sound one to the new call.
	load.Model = func(system string, supply int) outside.Model {
		if standin := load.App.Standins[system]; standin != nil {
			return standin(nil)
		}
		return pharmacysim.Workload.Model(system, supply)
	}
	load.Audit = func(run workload.Evidence) (map[string]int, error) { return serial.Audit(&load, run) }
	return &load
}()

func TestCellsChangeTheirVersionAmidFaults(t *testing.T) {
	t.Parallel()
	playIfUpgrading := func(seed uint64) Result {
		if drawSetup(twoVersions, seed).upgradeFrom == nil {
			return Result{}
		}
		return Run(twoVersions, seed, nil)
	}
	reached := sweepFresh(t, "versions", max(seedsPerCore, *seeds*3/4), playIfUpgrading)
	t.Logf("%d raises, %d with older tasks under way; %d nodes stopped for a late rollback",
		reached["cell raised"], reached["cell raised with older tasks under way"], reached["node stopped because it lacks the cell's version"])
}

func TestUpgradesThatOnceFailed(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{225399476339200, 27952420591289, 212421851458755, 212421851458800, 212421851458873, 212421851458903, 10867687271556, 204954909446744, 75155414827381, 4738729254540,
		92116116095473, 92116116095768, 92116116096145, 92116116096244, 92116116096567, 43041793711407, 104039611247211, 129028519903594, 184195380349768, 277037345631985} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := Run(twoVersions, seed, nil).Err; err != nil {
				t.Error(err)
			}
		})
	}
}

func upgradingSetup() setup {
	s := calmSetup(twoVersions)
	s.upgradeFrom = &wire.CellVersion{Library: wire.NewestLibrary}
	return s
}

func (s scene) isRaised() bool { return s.cell.furthest().Version().GetRules() == 1 }

func TestNoCellIsRaisedWhileANodeIsDownOrRolledBack(t *testing.T) {
	play(t, upgradingSetup(), func(s scene) {
		nodes := s.upgradables(s.cell)
		settle := func() {
			s.wait(3 * time.Second)
			for range 5 {
				s.askForRaise(s.cell)
			}
			s.wait(time.Second)
		}
		for _, node := range nodes {
			node.crash()
			*node.build = s.builds[0]
			node.start()
			s.wait(time.Second)
		}
		for _, node := range []upgradable{nodes[s.random.IntN(replica.Size)], nodes[replica.Size]} {
			node.crash()
			settle()
			s.expect(!s.isRaised(), "the cell was raised while %s was down", node.process)
			*node.build = s.upgrade.old
			node.start()
			settle()
			s.expect(!s.isRaised(), "the cell was raised after %s was rolled back", node.process)
			s.installNewBuild()
		}
		settle()
		s.expect(s.isRaised(), "the cell was not raised")
	})
}

func TestAnOrderInFlightAtTheRaiseEndsUnderItsOwnRules(t *testing.T) {
	setup := upgradingSetup()
	setup.system("cabinet").minLatency, setup.system("cabinet").maxLatency = time.Second, 1100*ms
	play(t, setup, func(s scene) {
		s.installNewBuild()
		s.wait(8 * time.Second)
		before := s.placed(plainDrug)
		s.wait(400 * ms)
		s.askForRaise(s.cell)
		s.await("the cell is raised", s.isRaised)
		s.expect(!before.final, "the order has ended already")
		after := s.placed(plainDrug)
		for i, o := range []*order{before, after} {
			s.awaitDispensed(o)
			s.expect(s.performed("allergies", o) == i, "order %s was checked %d times", o.ID, s.performed("allergies", o))
		}
	})
}

// The old build must not take over the log's last entries, since it could never decide them.
func TestACellThatCrashesAmidItsRaiseAndIsRolledBackCanStillGoForward(t *testing.T) {
	t.Run("the power is cut at once", func(t *testing.T) {
		rollBackAmidRaise(t, func(r *replicaNode) bool { return !r.up })
	})
	t.Run("its operator has had time to act", func(t *testing.T) {
		rollBackAmidRaise(t, func(*replicaNode) bool { return false })
	})
}

// rollBackAmidRaise cuts the power after five seconds, or as soon as any replica is so.
func rollBackAmidRaise(t *testing.T, isSo func(*replicaNode) bool) {
	play(t, upgradingSetup(), func(s scene) {
		s.installNewBuild()
		s.wait(8 * time.Second)
		s.askForRaise(s.cell)
		holdsRaise := func(r *replicaNode) bool {
			last, err := wire.DecodeEntry(r.disk.entries[len(r.disk.entries)-1].Data)
			return err == nil && last.RaisesTo() != nil
		}
		for s.cell.count(holdsRaise) < 3 && s.err == nil {
			s.run(10 * us)
		}
		s.expect(!s.isRaised(), "the raise has been applied")
		for _, r := range s.cell.replicas {
			r.crash()
		}
		s.startAllOn(s.upgrade.old)
		s.until(5*time.Second, func() bool { return s.cell.count(isSo) > 0 })
		for _, r := range s.cell.replicas {
			r.losePower()
		}
		s.startAllOn(s.builds[0])
		s.await("the cell is raised", s.isRaised)
	})
}

func TestASystemThatOnlyNewRulesCallMayLackItsLog(t *testing.T) {
	t.Parallel()
	replay := recovery.Replay{App: twoVersions.App, Without: []string{"allergies"}}
	if !slices.ContainsFunc(replay.Instances(), func(in *wire.Instance) bool { return in.System == "allergies" }) {
		t.Error("unfence would refuse --without allergies, as a system that does not exist")
	}
}
