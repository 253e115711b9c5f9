package pharmacybench

import (
	"bytes"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/lab/enginebench"
	"larchfield.example/unidose/internal/lab/fresh"
	"larchfield.example/unidose/internal/lab/pharmacysim"
	"larchfield.example/unidose/internal/lab/workload"
)

// TestMain lets the test's binary be the engine's process.
func TestMain(m *testing.M) {
	enginebench.ServeIfAsked(pharmacysim.Workload.App)
	os.Exit(m.Run())
}

var longEverything = Shape{Hospitals: 6100, Skew: 1, LongIDs: true, Chart: 100}

func run(t *testing.T, shape Shape, dir string, edit func(*enginebench.Subject)) (*enginebench.Result, error) {
	t.Helper()
	return runFor(t, 600, shape, dir, edit)
}

func runFor(t *testing.T, tasks int, shape Shape, dir string, edit func(*enginebench.Subject)) (*enginebench.Result, error) {
	t.Helper()
	subject, err := shape.Subject()
	if err != nil {
		t.Fatal(err)
	}
	if edit != nil {
		edit(&subject)
	}
	return enginebench.Run(t.Context(), subject, enginebench.Options{
		Size: enginebench.Size{InFlight: 100, Stored: 2500}, Tasks: tasks, Seed: fresh.Seed(t), OldShare: 0.2, Dir: dir,
	})
}

func TestARunIsSteadyAndRepeatsAndAKeptFolderGoesOn(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "kept")
	var results []*enginebench.Result
	for _, in := range []string{"", dir, dir} {
		r, err := run(t, longEverything, in, nil)
		if err != nil {
			t.Fatal(err)
		}
		near := func(got, want int) bool { return got > want/2 && got < 2*want }
		if !near(r.InFlight, 100) || !near(r.Stored, 2500) || r.OldRecords == 0 || r.Outcomes["dispensed"] < r.Measured/2 {
			t.Errorf("it is not the state that was asked for:\n%v", r)
		}
		if min(r.LoopUS, r.OffUS, r.Allocations, r.LogBytes, r.DiskMiB, r.RestartS) <= 0 {
			t.Errorf("a figure is missing:\n%v", r)
		}
		results = append(results, r)
	}
	// At so low a rate, the ticks keep expiry up to date. So in a later run it pauses for the gap between two earlier ones.
	if first := results[0]; first.Expired < first.Measured/2 {
		t.Errorf("records do not expire:\n%v", first)
	}
	// A run that is far longer than those gaps must expire records from a kept folder too.
	if long, err := runFor(t, 5000, longEverything, dir, nil); err != nil || long.Expired < long.Measured/2 {
		t.Errorf("records of a kept folder do not expire (%v):\n%v", err, long)
	}
	if first, again := results[0], results[1]; first.Hash != again.Hash {
		t.Errorf("one seed gave the hashes %s and %s", first.Hash, again.Hash)
	}
	if filled, reused := results[1], results[2]; reused.Hash == filled.Hash || reused.Checked >= filled.Checked {
		t.Errorf("the kept folder was filled again, or got no new orders:\n%v", reused)
	}
	if _, err := run(t, Shape{Hospitals: 1}, dir, nil); err == nil || !strings.Contains(err.Error(), "was filled for") {
		t.Errorf("other traffic in the kept folder: %v", err)
	}
}

type forgetful struct{ *serial }

func (f forgetful) CheckHistory(hospital string, chart engine.Claim, position uint64, sinceMS int64, entries []engine.Entry) error {
	return f.serial.CheckHistory(hospital, chart, position, sinceMS, entries[min(1, len(entries)):])
}

func editEvents(edit func(*enginebench.Event)) func(*enginebench.Subject) {
	return func(s *enginebench.Subject) {
		traffic := s.Traffic
		s.Traffic = func(stretch enginebench.Stretch) iter.Seq[enginebench.Event] {
			return func(yield func(enginebench.Event) bool) {
				for event := range traffic(stretch) {
					if edit(&event); !yield(event) {
						return
					}
				}
			}
		}
	}
}

// editModel changes the replies of the first model that is made of the system, which is the engine's.
func editModel(system, old, replacement string) func(*enginebench.Subject) {
	return func(s *enginebench.Subject) {
		load, made := *s.Workload, false
		s.Workload = &load
		load.Model = func(name string, supply int) outside.Model {
			model := pharmacysim.Workload.Model(name, supply)
			if name != system || made {
				return model
			}
			made = true
			return func(text []byte) (outside.Request, error) {
				request, err := model(text)
				perform := request.Perform
				request.Perform = func() []byte { return bytes.Replace(perform(), []byte(old), []byte(replacement), 1) }
				return request, err
			}
		}
	}
}

func TestAWrongAnswerGivesNoFigures(t *testing.T) {
	for want, edit := range map[string]func(*enginebench.Subject){
		"but in the serial run": editModel("formulary", `"max_daily":4`, `"max_daily":5`),
		"doses are not":         func(s *enginebench.Subject) { s.Serial = forgetful{s.Serial.(*serial)} },
		"got refusal":           editEvents(func(e *enginebench.Event) { e.Request.Stored = []byte("?") }),
		"but created is":        editEvents(func(e *enginebench.Event) { e.Resend = true }),
		"was not found": editEvents(func(e *enginebench.Event) {
			if e.Op == workload.Read {
				e.Op, e.Request.ID = workload.Get, "unknown"
			}
		}),
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			if result, err := run(t, longEverything, "", edit); result != nil || err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v, and the error %v", result, err)
			}
		})
	}
}

func TestAnyWorkloadIsHeldAgainstItsOwnRules(t *testing.T) {
	t.Parallel()
	load := *pharmacysim.Workload
	load.Draw = load.Probe
	plugIn := func(s *enginebench.Subject) { *s = enginebench.SubjectOf(&load) }
	if result, err := run(t, longEverything, "", plugIn); err != nil || result.Outcomes["dispensed"] != result.Measured {
		t.Errorf("got %v, and the error %v", result, err)
	}
}
