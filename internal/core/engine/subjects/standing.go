package subjects

import (
	"slices"
	"strings"

	"larchfield.example/unidose/internal/core/engine/docket"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/wire"
)

// Rules are an application's.
type Rules interface {
	Sparer
	// BySubject names the histories whose keys are subjects.
	BySubject() []string
}

// IsKeyOf reports whether a subject is the key of the claim.
func IsKeyOf(rules Rules, claim planning.Claim) bool {
	return claim.History && slices.Contains(rules.BySubject(), claim.State)
}

// MayStop reports whether a client's change may stop the tasks that have the claim.
func MayStop(rules Rules, claim planning.Claim) bool {
	return docket.IsTable(claim.State) || IsKeyOf(rules, claim)
}

// StandingFor returns what a task with that plan goes by, or nil if that is nothing.
// Only its own subject's cut-offs bear on a task, but it follows the links of each one that it claims.
func (s *Store) StandingFor(rules Rules, tenant string, plan *planning.Plan) *wire.Subject {
	standing := s.bearingOn(rules, tenant, plan)
	for i := range plan.Claims {
		claim := &plan.Claims[i]
		if !claim.History || claim.Key == plan.Subject || !IsKeyOf(rules, *claim) {
			continue
		}
		if linked := s.load(tenant, claim.Key).GetLinked(); len(linked) > 0 && linkedTo(standing, plan.Subject, claim.Key) == nil {
			if standing == nil {
				standing = &wire.Subject{}
			}
			standing.Others = append(standing.Others, &wire.OtherSubject{Id: strings.Clone(claim.Key), Linked: linked})
		}
	}
	return standing
}

// LinkedClaims returns the same claim under each of its key's other ids, by the standing of a task about that subject.
func LinkedClaims(rules Rules, standing *wire.Subject, subject string, claim planning.Claim) []planning.Claim {
	if standing == nil || !IsKeyOf(rules, claim) {
		return nil
	}
	return planning.UnderEach(linkedTo(standing, subject, claim.Key), claim)
}

func linkedTo(standing *wire.Subject, subject, key string) []string {
	if key == subject {
		return standing.GetLinked()
	}
	for _, other := range standing.GetOthers() {
		if other.Id == key {
			return other.Linked
		}
	}
	return nil
}

// allLinked returns each id that a task reads by way of a link.
func allLinked(standing *wire.Subject) []string {
	ids := slices.Clip(standing.GetLinked())
	for _, other := range standing.GetOthers() {
		ids = append(ids, other.Linked...)
	}
	return ids
}

// SameLinks compares two standings of one task.
func SameLinks(a, b *wire.Subject) bool {
	return slices.Equal(a.GetLinked(), b.GetLinked()) && slices.EqualFunc(a.GetOthers(), b.GetOthers(), func(a, b *wire.OtherSubject) bool {
		return a.Id == b.Id && slices.Equal(a.Linked, b.Linked)
	})
}
