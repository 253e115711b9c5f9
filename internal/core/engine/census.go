package engine

// Like those of query.go, these methods change nothing.

// CallCounts has an instance's unfinished calls, by what they wait for.
type CallCounts struct {
	// Unsent calls wait for their lane or for the system, and Awaited ones for a reply.
	Unsent, Awaited, InDoubt int
}

// CallCounts counts the instance's calls.
func (i Instance) CallCounts() CallCounts { return CallCounts{i.in.Needed, i.in.Awaited, i.in.InDoubt} }

// Probing reports whether the instance was found to be away, and has yet to answer what
// it was asked since.
func (e *Engine) Probing(i Instance) bool { return i.in.breaker.OnProbation() && e.outOfReach(i.in) }
