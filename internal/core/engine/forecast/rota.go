package forecast

// A Rota spreads over several ticks the work that an outage of many instances leaves, and which can hardly advance
// until that ends. A cell whose ticks each took longer than the gap between two would never get to hear of the end.
type Rota struct {
	tick, length uint64
	// OnlyDeadlines says that the tick looks at no instance. Those that count come only as fast as the cell applies them.
	OnlyDeadlines bool
}

// A Rota is one tick longer for each strandedPerTick calls that wait for instances out of reach.
const strandedPerTick, maxRota = 128, 10

// NextRota is that of the tick which is about to be applied.
func (f *Forecaster) NextRota(lagging bool) Rota {
	length := min(1+*f.stranded/strandedPerTick, maxRota)
	return Rota{f.now.Ticks(), length, lagging && length > 1}
}

// HasTurn reports whether this tick does the work that has that number.
func (r Rota) HasTurn(number uint64) bool {
	return r.length == 1 || !r.OnlyDeadlines && number%r.length == r.tick%r.length
}
