package usage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/pprof/profile"
)

func TestSamplesAreSplitByWhatIsOnTheirStacks(t *testing.T) {
	p := &profile.Profile{Period: 1e9, SampleType: []*profile.ValueType{{Type: "samples"}}}
	for stack, count := range map[string]int64{
		"runtime.mallocgc m/front/api.serveStream m/core/callid.Parse":            10,
		"m/node/store.stoppingFile.Sync m/node/store.(*Store).WriteLog":           5,
		"m/node/loop.Run[m/node/store.Store]":                                     5,
		"runtime.mallocgc m/pharmacy.dispense m/core/engine.(*Engine).Run":        30,
		"m/node/store.(*Store).Get m/core/engine.(*Engine).Apply":                 10,
		"github.com/cockroachdb/pebble/v2.(*DB).compact":                          20,
		"runtime.gcDrain runtime.gcBgMarkWorker":                                  20,
		"m/node/store.(*Store).KeepBuild m/node/replicad.(*Node).openStore.func1": 99,
	} {
		sample := &profile.Sample{Value: []int64{count}}
		for name := range strings.FieldsSeq(stack) {
			function := &profile.Function{ID: uint64(len(p.Function) + 1), Name: name}
			location := &profile.Location{ID: function.ID, Line: []profile.Line{{Function: function}}}
			p.Function, p.Location, sample.Location = append(p.Function, function), append(p.Location, location), append(sample.Location, location)
		}
		p.Sample = append(p.Sample, sample)
	}
	file, err := os.Create(filepath.Join(t.TempDir(), "a1.prof"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	p.Write(file)
	const sampled = 199
	for spent, want := range map[float64]Split{
		sampled - 9:   {Path: 50, Engine: 110, Store: 40},
		sampled + 100: {Path: 125, Engine: 55, Store: 20},
	} {
		if got, err := SplitProfiles(200, spent, []string{file.Name()}); got.Path != want.Path || got.Engine != want.Engine || got.Store != want.Store {
			t.Errorf("of %v s, got %+v, %v", spent, got, err)
		} else if log, door := got.OfPath[3], got.OfPath[5]; log.Name != "log" || door.Name != "door" || log.US <= 0 || door.US != 2*log.US {
			t.Errorf("the path has %v", got.OfPath)
		}
	}
}
