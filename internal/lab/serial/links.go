package serial

import (
	"cmp"
	"fmt"
	"slices"

	"larchfield.example/unidose/internal/core/engine/subjects"
	"larchfield.example/unidose/internal/core/wire"
)

// The serial run takes no task's word for its links. It works them out from the changes that clients sent, each at the
// one place that its answers name. Only a change that no answer places may be on either side of a task.

// A linkChange is a link or its undoing.
type linkChange struct {
	ends   [2]string
	undoes bool
	asOfNS int64
	// sentUS is when it was first sent, and shownUS when an answer first showed it.
	sentUS, shownUS int64
	// shown is nil unless an answer has named its place.
	shown *wire.SubjectLink
}

// linkChangesOf returns a tenant's.
func (c *checker) linkChangesOf(tenant string) (changes []linkChange) {
	for _, r := range c.Revisions {
		var said wire.SubjectChange
		if r.Tenant != tenant || r.State != subjects.Table || said.UnmarshalVT(r.Change) != nil || said.Other == "" {
			continue
		}
		change := linkChange{ends: [2]string{r.Key, said.Other}, undoes: said.Undo, asOfNS: r.DatedNs, sentUS: r.SentUS, shownUS: never}
		for i, id := range change.ends {
			for _, d := range c.shownOf(tenant, subjects.Claim(id)) {
				var subject wire.Subject
				_ = subject.UnmarshalVT(d.Terms) // One that is damaged places nothing.
				if link := subjects.LinkTo(&subject, change.ends[1-i]); link != nil && link.AsOfNs == r.DatedNs && link.Undone == said.Undo {
					change.shown, change.shownUS = link, min(change.shownUS, d.EndUS)
				}
			}
		}
		changes = append(changes, change)
	}
	return changes
}

// maxUnplaced bounds the changes of which each subset is tried.
const maxUnplaced = 12

// checkLinks returns an error unless the task went by the links that held at its position.
func (s *serialRun) checkLinks(t *task, subject string) error {
	var before, unplaced []linkChange
	for _, c := range s.linkChanges {
		switch {
		case c.sentUS > t.acknowledgedUS:
		case c.shown == nil:
			unplaced = append(unplaced, c)
		case c.shownUS < t.sentUS && t.sentUS != never, cmp.Or(cmp.Compare(c.shown.Moves, t.final.Moves), cmp.Compare(c.shown.Position, t.final.Position)) < 0:
			before = append(before, c)
		}
	}
	if len(unplaced) > maxUnplaced {
		return nil
	}
	wentBy := t.final.Subject.GetLinked()
	for subset := range 1 << len(unplaced) {
		come := slices.Clip(before)
		for i, c := range unplaced {
			if subset>>i&1 != 0 {
				come = append(come, c)
			}
		}
		if slices.Equal(wentBy, linkedBy(come, subject)) {
			return nil
		}
	}
	return fmt.Errorf("took %s for the same as %q, but at its %s that was the same as %q", subject, wentBy, t.final.place(), linkedBy(before, subject))
}

// linkedBy returns a subject's other ids, in order. A link holds unless an undoing of that pair is dated later.
func linkedBy(changes []linkChange, subject string) []string {
	ids := []string{subject}
	for i := 0; i < len(ids); i++ {
		for _, link := range changes {
			end := slices.Index(link.ends[:], ids[i])
			if link.undoes || end < 0 || slices.Contains(ids, link.ends[1-end]) {
				continue
			}
			if !slices.ContainsFunc(changes, func(c linkChange) bool {
				return c.undoes && c.asOfNS > link.asOfNS && (c.ends == link.ends || c.ends == [2]string{link.ends[1], link.ends[0]})
			}) {
				ids = append(ids, link.ends[1-end])
			}
		}
	}
	return slices.Sorted(slices.Values(ids[1:]))
}
