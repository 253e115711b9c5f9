package health

import (
	"maps"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
)

// A cell may call thousands of instances. So a named one is shown by itself only while it is in
// trouble, and the rest of a system's are summed as SYSTEM/*.
const (
	others = "*"
	// maxTroubled bounds those of one system that are shown, since all may be lost with their shim.
	maxTroubled = 100
)

// System is an instance of an outside system, or the sum of several, with its latest epoch and its unfinished calls.
type System struct {
	// Name is its label. A sum is open only if all its instances are, and on probation if any is.
	Name string `json:"name"`
	// Instances counts those that it stands for.
	Instances int    `json:"instances"`
	Epoch     uint64 `json:"epoch"`
	Open      bool   `json:"open"`
	// Probation says that it was found to be away, and has answered neither a probe nor its calls in doubt.
	Probation bool `json:"probation"`
	// Unheard says that it fell silent with calls out, and has replied to none since. It may be back, and have been asked nothing.
	Unheard bool   `json:"unheard"`
	Settle  bool   `json:"settle"`
	Shims   []Shim `json:"shims"`
	Unsent  int    `json:"unsent"`
	Awaited int    `json:"awaited"`
	InDoubt int    `json:"in_doubt"`
	// Wait runs from a call's entry in the log to its reply's.
	Wait Waits `json:"wait"`
}

// Shim is one of a system's shims.
type Shim struct {
	Name  string `json:"name"`
	Heard bool   `json:"heard"`
	// Holds says that the open epoch is this shim's.
	Holds bool `json:"holds"`
}

func (s System) inTrouble() bool { return !s.Open || s.Probation || s.Unheard || s.InDoubt > 0 }

// A row gathers instances into a System. holds has each of their shims.
type row struct {
	System
	holds map[string]bool
}

func newRow(label string) *row {
	return &row{System{Name: label, Open: true, Settle: true}, map[string]bool{}}
}

func (r *row) add(s System, shims []string, holder string) {
	r.Instances++
	r.Unheard = r.Unheard || s.Unheard
	r.Open, r.Probation, r.Settle = r.Open && s.Open, r.Probation || s.Probation, r.Settle && s.Settle
	r.Epoch, r.Unsent, r.Awaited, r.InDoubt = max(r.Epoch, s.Epoch), r.Unsent+s.Unsent, r.Awaited+s.Awaited, r.InDoubt+s.InDoubt
	for _, shim := range shims {
		r.holds[shim] = r.holds[shim] || s.Open && shim == holder
	}
}

// describeSystems goes by the cell's own instances, which may have changed since the file was read.
func describeSystems(e *engine.Engine, heard []string, configured []*config.System) (systems []System) {
	unnamed := map[string]*config.System{}
	for _, s := range configured {
		if s.Instance == "" {
			unnamed[s.Name] = s
		}
	}
	var rows []*row
	sums, troubled := map[string]*row{}, map[string]int{}
	for instance := range e.Instances().All() {
		listing := instance.Listing()
		if listing.Retired() && instance.CallCounts() == (engine.CallCounts{}) {
			continue
		}
		if listing.Name != "" && sums[listing.System] == nil {
			sums[listing.System] = newRow(wire.Label(listing.System, others))
			rows = append(rows, sums[listing.System])
		}
		system, shims := describeInstance(e, instance, unnamed[instance.Label()])
		into := sums[listing.System]
		if listing.Name == "" || system.inTrouble() && troubled[listing.System] < maxTroubled {
			troubled[listing.System]++
			into = newRow(instance.Label())
			rows = append(rows, into)
		}
		into.add(system, shims, instance.Epoch().Shim)
	}
	heard = slices.Sorted(slices.Values(heard))
	for _, r := range rows {
		r.Shims = []Shim{}
		for _, name := range slices.Sorted(maps.Keys(r.holds)) {
			_, isHeard := slices.BinarySearch(heard, name)
			r.Shims = append(r.Shims, Shim{name, isHeard, r.holds[name]})
		}
		systems = append(systems, r.System)
	}
	return systems
}

// describeInstance is given the table of an unnamed instance, since the cell need not list that one's shims.
func describeInstance(e *engine.Engine, instance engine.Instance, table *config.System) (s System, shims []string) {
	epoch, calls := instance.Epoch(), instance.CallCounts()
	// Under light traffic no probe is out for most of the time.
	unanswering := e.Instances().Probing(instance) || epoch.Health.GetProbation() && calls.InDoubt > 0
	s = System{
		Epoch: epoch.Number, Open: epoch.Open, Probation: epoch.Open && unanswering, Settle: epoch.Settle,
		Unheard: epoch.Health.GetProbation() && epoch.Health.GetUnheard() > 0, Unsent: calls.Unsent, Awaited: calls.Awaited, InDoubt: calls.InDoubt,
	}
	if shims = instance.Listing().Shims; table != nil && len(shims) == 0 {
		s.Settle, shims = table.Settle, nil
		for _, shim := range table.Shims {
			shims = append(shims, shim.Name)
		}
	}
	return s, shims
}
