package engine

// Like those of query.go, these methods change nothing.

// CallCounts has a system's unfinished calls, by what they wait for.
type CallCounts struct {
	// Unsent calls wait for their lane or for the system, and Awaited ones for a reply.
	Unsent, Awaited, InDoubt int
}

// CallCounts counts the calls of a system that the rules name.
func (e *Engine) CallCounts(system string) CallCounts {
	s := e.system(system)
	return CallCounts{s.needed, s.awaited, s.inDoubt}
}

// Probing reports whether the system was found to be away, and has yet to answer what
// it was asked since.
func (e *Engine) Probing(system string) bool {
	s := e.system(system)
	return s.Health.Probation && e.outOfReach(s)
}
