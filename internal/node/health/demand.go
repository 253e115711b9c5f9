package health

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
)

const (
	// The first exactAnswers of a second are all counted. After that ever fewer are, so that the rest cost nothing.
	exactAnswers = 256
	// demandSeconds is how many whole seconds are counted.
	demandSeconds = 5
	namedTenants  = 5
)

// Traffic counts a replica's latest answers to the tasks of its cell's tenants, resends included.
type Traffic struct {
	Seconds int `json:"seconds"`
	// Taken has the answers that were no 429, by tenant.
	Taken map[string]int `json:"taken"`
	// Refused has the others, the most first.
	Refused []Refused `json:"refused"`
}

// Refused counts one tenant's 429s of one cause.
type Refused struct {
	Tenant string `json:"name"`
	Cause  string `json:"cause"`
	Count  int    `json:"count"`
}

// Demand is the gist of a Traffic, with rates in tasks a second.
type Demand struct {
	Rate int `json:"rate"`
	// Busiest has the rates of the few tenants that sent most, and Refused the few that were refused most.
	Busiest map[string]int `json:"busiest,omitempty"`
	Refused []Refused      `json:"refused,omitempty"`
	// Overloaded says that the replica has just had more than its cell could take.
	Overloaded bool `json:"overloaded,omitempty"`
}

// Demand leaves Overloaded to its caller.
func (t Traffic) Demand() Demand {
	all, sent := 0, maps.Clone(t.Taken)
	for _, refused := range t.Refused {
		sent[refused.Tenant] += refused.Count
	}
	for _, count := range sent {
		all += count
	}
	demand := Demand{Rate: all / t.Seconds, Busiest: map[string]int{}, Refused: t.Refused[:min(len(t.Refused), namedTenants)]}
	tenants := slices.SortedFunc(maps.Keys(sent), func(a, b string) int { return cmp.Compare(sent[b], sent[a]) })
	for _, tenant := range tenants[:min(len(tenants), namedTenants)] {
		demand.Busiest[tenant] = sent[tenant] / t.Seconds
	}
	return demand
}

// A TrafficMeter estimates a Traffic. It is safe for concurrent use, and its zero value is ready.
// Refusals are sampled apart, so that a few of them show among many answers.
type TrafficMeter struct{ taken, refused sampler }

// Note counts the answer to a task.
func (m *TrafficMeter) Note(answer *replica.Answer, now func() time.Time) {
	from, cause := &m.taken, ""
	switch answer.Refusal {
	case engine.Elsewhere, engine.Moving:
		return // It is counted when it is sent again.
	case engine.Overloaded:
		from, cause = &m.refused, answer.Why
	}
	if from.skip.Add(-1) < 0 {
		from.take(sampled{strings.Clone(answer.Request.Tasks.At(answer.Index).Tenant), cause}, now().Unix())
	}
}

// Read returns the whole seconds just before now.
func (m *TrafficMeter) Read(now time.Time) Traffic {
	traffic := Traffic{Seconds: demandSeconds, Taken: map[string]int{}, Refused: []Refused{}}
	for of, count := range m.taken.read(now.Unix()) {
		traffic.Taken[of.tenant] = count
	}
	for of, count := range m.refused.read(now.Unix()) {
		traffic.Refused = append(traffic.Refused, Refused{of.tenant, of.cause, count})
	}
	slices.SortFunc(traffic.Refused, func(a, b Refused) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Cause, b.Cause))
	})
	return traffic
}

type sampled struct{ tenant, cause string }

type sampler struct {
	// skip is how many answers pass before the next sample, which stands for them too.
	skip    atomic.Int64
	mutex   sync.Mutex
	skipped int
	seconds [demandSeconds + 1]struct {
		unix   int64
		all    int
		counts map[sampled]int
	}
}

func (s *sampler) take(of sampled, unix int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	second := &s.seconds[uint64(unix)%uint64(len(s.seconds))]
	if second.unix != unix || second.counts == nil {
		second.unix, second.all, second.counts = unix, 0, map[sampled]int{}
	}
	second.counts[of] += 1 + s.skipped
	second.all += 1 + s.skipped
	s.skipped = rand.IntN(1 + 2*(second.all/exactAnswers))
	s.skip.Add(int64(1 + s.skipped))
}

func (s *sampler) read(unix int64) map[sampled]int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := map[sampled]int{}
	for _, second := range s.seconds {
		if age := unix - second.unix; age < 1 || age > demandSeconds {
			continue
		}
		for of, count := range second.counts {
			counts[of] += count
		}
	}
	return counts
}
