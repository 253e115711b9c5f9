package subjects

import (
	"larchfield.example/unidose/internal/core/engine/identity"
	"larchfield.example/unidose/internal/core/engine/planning"
)

// A Request is a task's, as its rules read it.
type Request interface {
	identity.Request
	Plan() *planning.Plan
	// MatchAs is Match for the request as if it named that id of its subject.
	MatchAs(subject, id string, particulars []string) identity.Match
}

// Linked returns the request as one that is meant by a cancellation which names any id of its subject.
func (s *Store) Linked(tenant string, request Request) identity.Request {
	return linkedRequest{request, s, tenant}
}

type linkedRequest struct {
	Request
	subjects *Store
	tenant   string
}

func (r linkedRequest) Match(id string, particulars []string) identity.Match {
	match := r.Request.Match(id, particulars)
	for _, other := range r.subjects.Standing(r.tenant, r.Plan().Subject).GetLinked() {
		match = max(match, r.MatchAs(other, id, particulars))
	}
	return match
}
