// Package identity decides whether a cancellation means the task or the docket that has its id. Only an id finds
// either, but two senders may have given out the same one. The package keeps nothing, and returns verdicts for the engine to act on.
package identity

import "slices"

// A Match says whether a cancellation's particulars are those of a request.
type Match uint8

const (
	NoMatch Match = iota
	// MayMatch: nothing contradicts that, and nothing but the id shows it.
	MayMatch
	// LikelyMatch: more than the id agrees, but their senders can't be compared.
	LikelyMatch
	SureMatch
)

// A Request is one sending of a task, as the rules see it.
type Request interface {
	Particulars() []string
	Parents() []string
	Match(id string, particulars []string) Match
}

// A Contest has all that were sent under an id.
type Contest struct {
	ID string
	// Sendings are those of the task that has it.
	Sendings []Request
	// Rivals were refused because it was taken. Their senders may then cancel them, and such a
	// cancellation can look just like one for the task.
	Rivals []Request
}

const maxRivals = 4

// IsMeantBy reports whether a cancellation with those particulars is for the task.
func (c Contest) IsMeantBy(particulars []string) bool { return c.Match(particulars) != NoMatch }

// Match says how surely it is.
func (c Contest) Match(particulars []string) Match {
	if len(particulars) == 0 {
		return MayMatch
	}
	match := c.match(particulars)
	if match == MayMatch && c.isOfARival(particulars) {
		return NoMatch
	}
	return match
}

// IsNewRival reports whether a refused request must be kept. It need not be if its sender is known already,
// or if its cancellation would stop the task even if it said all that the request does.
func (c Contest) IsNewRival(refused Request) bool {
	said := refused.Particulars()
	switch {
	case len(c.Rivals) == maxRivals, refused.Match(c.ID, said) != SureMatch:
		return false
	case c.match(said) >= LikelyMatch:
		return false
	}
	return !c.isOfARival(said)
}

// match needs only one of the task's sendings to be sure, since each door has its own names for a sender.
func (c Contest) match(particulars []string) Match {
	least := LikelyMatch
	for _, sending := range c.Sendings {
		match := sending.Match(c.ID, particulars)
		if match == SureMatch {
			return match
		}
		least = min(least, match)
	}
	return least
}

func (c Contest) isOfARival(particulars []string) bool {
	return slices.ContainsFunc(c.Rivals, func(rival Request) bool { return rival.Match(c.ID, particulars) == SureMatch })
}

// Differ reports whether two sets of particulars both give one, and not alike.
func Differ(some, others []string) bool {
	for i := range min(len(some), len(others)) {
		if some[i] != "" && others[i] != "" && some[i] != others[i] {
			return true
		}
	}
	return false
}
