package standin

import (
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Plan is a call's timetable, counted from its arrival.
type Plan struct {
	// PerformAfter is 0 for an ordered system.
	PerformAfter time.Duration
	// Latency is when the reply leaves.
	Latency time.Duration
	// LoseReply says that the reply never does. A settle still finds it.
	LoseReply bool
}

// plan depends on the seed, the system and the request's name alone, so that two
// runs of one trace meet the same latencies whatever their calls are named.
func (m *Model) plan(request string) Plan {
	m.drawnFrom = append(append(append(m.drawnFrom[:0], m.name...), '/'), request...)
	m.source.Seed(m.settings.Seed, xxhash.Sum64(m.drawnFrom))
	random := rand.New(&m.source)
	least, most := m.settings.MinLatency.Duration, m.settings.MaxLatency.Duration

	plan := Plan{Latency: least + share(most-least, random.Float64())}
	if random.Float64() < m.settings.SlowShare {
		plan.Latency = m.settings.SlowLatency.Duration
	}
	plan.LoseReply = random.Float64() < m.settings.LostReplyShare
	if !m.ordered {
		// The end of the latency is left free for syncing the action log.
		plan.PerformAfter = share(max(plan.Latency-least/2, 0), random.Float64())
	}
	return plan
}

// share rounds to microseconds so that latency_ms is short and exact.
func share(whole time.Duration, fraction float64) time.Duration {
	return time.Duration(float64(whole) * fraction).Truncate(time.Microsecond)
}
