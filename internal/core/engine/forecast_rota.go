package engine

// A rota spreads over several ticks the work that an outage of many instances leaves, and which can hardly advance
// until that ends. A cell whose ticks each took longer than the gap between two would never get to hear of the end.
type rota struct {
	tick, length uint64
	// onlyDeadlines says that the tick looks at no instance. Those that count come only as fast as the cell applies them.
	onlyDeadlines bool
}

// A rota is one tick longer for each strandedPerTick calls that wait for instances out of reach.
const strandedPerTick, maxRota = 128, 10

// nextRota is that of the tick which is about to be applied.
func (f *forecaster) nextRota(lagging bool) rota {
	length := min(1+*f.stranded/strandedPerTick, maxRota)
	return rota{f.now.Ticks(), length, lagging && length > 1}
}

// hasTurn reports whether this tick does the work that has that number.
func (r rota) hasTurn(number uint64) bool {
	return r.length == 1 || !r.onlyDeadlines && number%r.length == r.tick%r.length
}
