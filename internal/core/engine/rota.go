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

func (e *Engine) rota(lagging bool) rota {
	length := min(1+e.state.Stranded/strandedPerTick, maxRota)
	return rota{e.state.Ticks, length, lagging && length > 1}
}

func (r rota) hasTurn(number uint64) bool {
	return r.length == 1 || !r.onlyDeadlines && number%r.length == r.tick%r.length
}
