package usage

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/google/pprof/profile"
)

// A Split divides the nodes' CPU time.
type Split struct {
	// Path is the doors, Raft, its log, the votes and the shims, and Go's scheduler.
	Path float64 `json:"path"`
	// Engine is the engines and the rules, with the reads from the store that they wait for.
	Engine float64 `json:"engine"`
	// Store is the rest of the stores' work, such as checkpoints and compactions.
	Store float64 `json:"store"`
}

type part int

const (
	path part = iota
	engine
	store
	// collector is shared among those three, by the time that each spends allocating.
	collector
	// starting is no order's cost.
	starting
	parts
)

// rules go by the functions on a sample's stack, so it does not matter which goroutine does the work.
// The first rule with a match decides, and a sample with none belongs to the path.
var rules = []struct {
	part      part
	functions []string
}{
	{collector, []string{"runtime.gcBgMarkWorker", "runtime.bgsweep", "runtime.bgscavenge"}},
	{starting, []string{"/node/store.HashBuild", "/node/store.(*Store).KeepBuild"}},
	{engine, []string{"/core/engine.(*Engine).", "/core/engine.liveTask."}},
	{path, []string{"/node/store.(*Store).WriteLog", "/node/store.(*Store).NoteActed", "/node/store.(*Store).SyncActed", "/node/store.(*log)."}},
	{store, []string{"/node/store.", "/node/store/", "github.com/cockroachdb/pebble"}},
}

// SplitProfiles divides a total as those CPU profiles divide the cpuSeconds that their processes
// spent. A profile misses Go's monitor thread, which system calls wake, so what it lacks is the path's.
func SplitProfiles(total, cpuSeconds float64, paths []string) (Split, error) {
	var spent [parts]float64
	for _, name := range paths {
		text, err := os.ReadFile(name)
		if err != nil {
			return Split{}, err
		}
		samples, err := profile.ParseData(text)
		if err != nil {
			return Split{}, fmt.Errorf("%s: %w", name, err)
		}
		for part, count := range countSamples(samples) {
			spent[part] += count * time.Duration(samples.Period).Seconds()
		}
	}
	spent[path] = max(spent[path], cpuSeconds-spent[engine]-spent[store]-spent[starting])
	scale := total / cmp.Or(spent[path]+spent[engine]+spent[store], 1)
	return Split{scale * spent[path], scale * spent[engine], scale * spent[store]}, nil
}

// countSamples adds the collector's samples to the parts that it worked for.
func countSamples(p *profile.Profile) (spent [parts]float64) {
	var allocating [parts]float64
	for _, sample := range p.Sample {
		part, count := partOf(sample), float64(sample.Value[0])
		if spent[part] += count; calls(sample, "runtime.mallocgc") {
			allocating[part] += count
		}
	}
	all := allocating[path] + allocating[engine] + allocating[store]
	if all == 0 {
		allocating[path], all = 1, 1
	}
	for part := range collector {
		spent[part] += spent[collector] * allocating[part] / all
	}
	return spent
}

func partOf(sample *profile.Sample) part {
	for _, rule := range rules {
		for _, function := range rule.functions {
			if calls(sample, function) {
				return rule.part
			}
		}
	}
	return path
}

func calls(sample *profile.Sample, function string) bool {
	for _, location := range sample.Location {
		for _, line := range location.Line {
			// A generic function's name may have other packages' types in brackets.
			if name, _, _ := strings.Cut(line.Function.Name, "["); strings.Contains(name, function) {
				return true
			}
		}
	}
	return false
}
