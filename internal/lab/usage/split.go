package usage

import (
	"cmp"
	"fmt"
	"os"
	"slices"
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
	// OfPath divides Path, in the order of pathParts.
	OfPath [len(pathParts) + 1]Share `json:"of_path"`
}

// A Share is one part of the path.
type Share struct {
	Name string  `json:"name"`
	US   float64 `json:"us"`
}

// pathParts go by the innermost function of a sample that any of them has. What none has is "other", as is what no profile saw.
var pathParts = [...]struct {
	name      string
	functions []string
}{
	{"send", []string{"/node/loop.(*Socket).send", "net.(*conn).Write"}},
	{"receive", []string{"/node/loop.(*Socket).Read", "net.(*conn).Read"}},
	{"poll+ring", []string{"/node/loop.(*poller).", "/node/loop.(*Worker", "/node/loop.awaitRing"}},
	{"log", []string{"/node/store."}},
	{"tls", []string{"crypto/tls."}},
	{"door", []string{"/front/api.", "/front/service.", "/node/replicad.(*Node).deliver"}},
	{"http", []string{"net/http"}},
	{"scheduler", []string{"runtime.mcall", "runtime.wakep"}},
	{"codec", []string{"/node/transport."}},
	{"shim", []string{"/core/shim.", "/node/shimd.", "/node/connector."}},
	{"votes", []string{"/core/replica.(*Replica).vote"}},
	{"replica", []string{"/core/replica.(*Replica).Flush", "/core/replica.(*Replica).From", "/core/replica.(*Replica).JobDone", "/node/replicad."}},
}

func pathPartOf(sample *profile.Sample) int {
	for _, location := range sample.Location {
		for _, line := range location.Line {
			for i, part := range pathParts {
				if slices.ContainsFunc(part.functions, func(function string) bool { return is(line, function) }) {
					return i
				}
			}
		}
	}
	return len(pathParts)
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
	{starting, []string{"/node/store.HashBuild", "/node/store.(*Store).KeepBuild", "/setup/config.Load"}},
	{engine, []string{"/core/engine.(*Engine).", "/core/engine.liveTask."}},
	{path, []string{"/node/store.(*Store).WriteLog", "/node/store.(*Store).NoteActed", "/node/store.(*Store).SyncActed", "/node/store.(*log)."}},
	{store, []string{"/node/store.", "/node/store/", "github.com/cockroachdb/pebble"}},
}

// SplitProfiles divides a total as those CPU profiles divide the cpuSeconds that their processes
// spent. A profile misses Go's monitor thread, which system calls wake, so what it lacks is the path's.
func SplitProfiles(total, cpuSeconds float64, paths []string) (Split, error) {
	var spent [parts]float64
	var ofPath [len(pathParts) + 1]float64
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
		for _, sample := range samples.Sample {
			if partOf(sample) == path {
				ofPath[pathPartOf(sample)] += float64(sample.Value[0]) * time.Duration(samples.Period).Seconds()
			}
		}
	}
	spent[path] = max(spent[path], cpuSeconds-spent[engine]-spent[store]-spent[starting])
	scale := total / cmp.Or(spent[path]+spent[engine]+spent[store], 1)
	split := Split{Path: scale * spent[path], Engine: scale * spent[engine], Store: scale * spent[store]}
	other := split.Path
	for i, part := range pathParts {
		split.OfPath[i] = Share{part.name, scale * ofPath[i]}
		other -= split.OfPath[i].US
	}
	split.OfPath[len(pathParts)] = Share{"other", other}
	return split, nil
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
			if is(line, function) {
				return true
			}
		}
	}
	return false
}

func is(line profile.Line, function string) bool {
	// A generic function's name may have other packages' types in brackets.
	name, _, _ := strings.Cut(line.Function.Name, "[")
	return strings.Contains(name, function)
}
