package health

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/replica"
)

const (
	// About one task in sampleGap is counted, so that the rest cost nothing.
	sampleGap = 32
	// The rates are those of the last demandSeconds whole seconds.
	demandSeconds = 5
	namedTenants  = 5
)

// Demand has the tasks a second that a replica has been sent lately, with resends and those that it refused.
type Demand struct {
	Rate int `json:"rate"`
	// Busiest has the rates of the few tenants that sent most.
	Busiest map[string]int `json:"busiest,omitempty"`
	// Overloaded says that the replica has just had more than its cell could take.
	Overloaded bool `json:"overloaded,omitempty"`
}

// A DemandMeter estimates a Demand. It is safe for concurrent use, and its zero value is ready.
type DemandMeter struct {
	mutex sync.Mutex
	// skip is how many tasks pass before the next sample.
	skip    int
	seconds [demandSeconds + 1]struct {
		unix    int64
		samples map[string]int
	}
}

// Note counts a request's tasks, if it has any.
func (m *DemandMeter) Note(request *replica.Request, now func() time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for ; m.skip < request.Tasks.Len(); m.skip += 1 + rand.IntN(2*sampleGap-1) {
		unix := now().Unix()
		second := &m.seconds[uint64(unix)%uint64(len(m.seconds))]
		if second.unix != unix || second.samples == nil {
			second.unix, second.samples = unix, map[string]int{}
		}
		second.samples[strings.Clone(request.Tasks.At(m.skip).Tenant)]++
	}
	m.skip -= request.Tasks.Len()
}

// Read leaves Overloaded to its caller.
func (m *DemandMeter) Read(now time.Time) Demand {
	m.mutex.Lock()
	var recent []map[string]int
	for _, second := range m.seconds {
		if age := now.Unix() - second.unix; 1 <= age && age <= demandSeconds {
			recent = append(recent, maps.Clone(second.samples))
		}
	}
	m.mutex.Unlock()

	all, samples := 0, map[string]int{}
	for _, second := range recent {
		for tenant, count := range second {
			all, samples[tenant] = all+count, samples[tenant]+count
		}
	}
	demand := Demand{Rate: all * sampleGap / demandSeconds, Busiest: map[string]int{}}
	tenants := slices.SortedFunc(maps.Keys(samples), func(a, b string) int { return cmp.Compare(samples[b], samples[a]) })
	for _, tenant := range tenants[:min(len(tenants), namedTenants)] {
		demand.Busiest[tenant] = samples[tenant] * sampleGap / demandSeconds
	}
	return demand
}
