package pharmacy

import (
	"context"
	"maps"
	"slices"

	"larchfield.example/unidose/once"
)

// This file has what a door needs to list all of a patient's or a prescription's doses.

// ListDoses is List with the removals too that were doses of their own. Each is shown as dispensed, whatever its own calls wait for.
// So the page may have records in other states than were asked for.
func (s Service) ListDoses(ctx context.Context, grant once.Grant, q once.ListQuery) (*List, error) {
	if q.Facts = true; slices.Contains(q.States, Dispensed) {
		q.States = append([]string{Pending, InDoubt}, q.States...)
	}
	return s.List(ctx, grant, q)
}

// maxFormerIDs bounds the reads of IDsOf.
const maxFormerIDs = 128

// IDsOf returns a patient's, with this one first. With former it has those too that an undone link leads to, and returns nil if they are too many.
func (s Service) IDsOf(ctx context.Context, grant once.Grant, hospital, patient string, former bool) ([]string, error) {
	ids := []string{patient}
	for i := 0; i < len(ids); i++ {
		subject, err := s.ReadSubject(ctx, grant, once.Query{Tenant: hospital, Key: ids[i], What: "patient"})
		switch {
		case err != nil, len(ids) > maxFormerIDs:
			return nil, err
		case !former:
			return append(ids, subject.Linked...), nil
		}
		for _, other := range slices.Sorted(maps.Keys(subject.Links)) {
			if !slices.Contains(ids, other) {
				ids = append(ids, other)
			}
		}
	}
	return ids, nil
}
