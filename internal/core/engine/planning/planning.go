// Package planning has what rules declare of a task at its admission, and the results that the engine knows.
package planning

// Plan declares, at admission, all that a task may have to wait for.
type Plan struct {
	// Unknown says that the rules can't plan the request, so the rest is empty.
	Unknown bool
	// DatedNS is when the request says that it was made, unless it is Undated.
	DatedNS int64
	Undated bool
	// Validity is when the request may be admitted.
	Validity Validity
	// SentNS, unless zero, is the sender's clock when it sent the request.
	SentNS int64
	// EndNS, unless zero, is the last moment at which the task may make a call that changes anything.
	EndNS int64
	// ReadBy, unless zero, is the mark of the agreed text by which a door read the request.
	ReadBy uint32
	// Subject is whom or what the task is about. The trail is searched by it.
	Subject string
	// Fact says that the task tells of something that has happened. It may name another task, and supersede that.
	Fact, Supersedes bool
	Names            string
	// Claims are the stored values that the task may read or change.
	Claims []Claim
	// Lanes has one for each call. Calls to one system with the same lane keep position
	// order. A call whose lane is "" commutes with all others.
	Lanes []string
}

// Find returns the index of a claim, or -1. With anyTag it overlooks the claim's tag.
func (p *Plan) Find(wanted Claim, anyTag bool) int {
	for i := range p.Claims {
		if p.Claims[i].Is(&wanted, anyTag) {
			return i
		}
	}
	return -1
}

// Claim names one stored value of a tenant.
type Claim struct {
	State, Key string
	// History says that the value is a list of recent entries: see history.go. The task
	// may then add only entries with that Tag.
	History bool
	Tag     string
}

func (c *Claim) Is(wanted *Claim, anyTag bool) bool {
	return c.Key == wanted.Key && c.State == wanted.State && c.History == wanted.History && (anyTag || c.Tag == wanted.Tag)
}

// The results that the engine knows. Any other is a success.
const (
	// Failed is the result of a task that the engine gave up on. It never has made,
	// and never will make, any call but a harmless one.
	Failed = "failed"
	// Rejected is the result of a task that the rules turned down. Of its changes to
	// the stored state, only those that it had committed are kept.
	Rejected = "rejected"
	// Unexplained is the result of a task that changed something outside in a forgotten history,
	// though the rules now can't get so far. It is also a kind of incident.
	Unexplained = "unexplained"
)

// Validity is the period in which a request may be admitted, in Unix nanoseconds.
// Zero is no bound.
type Validity struct{ NotBeforeNS, NotAfterNS int64 }

// ReasonCancelled is the reason of a task that failed because it was cancelled.
const ReasonCancelled = "cancelled"

// UnderEach returns the claim with each of those keys.
func UnderEach(keys []string, claim Claim) (claims []Claim) {
	for _, claim.Key = range keys {
		claims = append(claims, claim)
	}
	return claims
}
