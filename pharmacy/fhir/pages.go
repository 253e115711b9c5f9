package fhir

import (
	"context"
	"slices"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// A cell lists orders the latest first, a page at a time.
const (
	// maxSeen bounds how many one search has it list.
	maxSeen = 20 * once.MaxListed
	// recordBytes is about the most that a listed record takes.
	recordBytes = 2 << 10
)

// A page is one answer to a search.
type page struct {
	records []*pharmacy.Record
	// total is nil if it is not known, and next is empty on the last page.
	total *int
	next  string
}

// listQuery has no States if nothing can match.
func (q *query) listQuery(hospital string) once.ListQuery {
	asked := once.ListQuery{Tenant: hospital, States: q.states(), Limit: once.MaxListed, Facts: q.kind == dispenses.kind}
	if len(q.patients) > 0 {
		asked.Subject = q.patients[0]
	}
	return asked
}

// listHolding counts against the client the records that its search keeps while it waits for more.
func (d *door) listHolding(ctx context.Context, grant once.Grant, asked once.ListQuery, kept int) (*pharmacy.List, error) {
	release, err := once.Hold(ctx, kept*recordBytes)
	if err != nil {
		return nil, err
	}
	defer release()
	if asked.Facts {
		return d.service.ListDoses(ctx, grant, asked)
	}
	return d.service.List(ctx, grant, asked)
}

// list returns a page of matches, the latest admitted first.
func (d *door) list(ctx context.Context, grant once.Grant, hospital string, q *query) (found page, err error) {
	asked, count := q.listQuery(hospital), q.pageSize()
	asked.After, asked.Limit = q.after, count
	for seen := 0; seen < maxSeen && len(asked.States) > 0; {
		list, err := d.listHolding(ctx, grant, asked, len(found.records))
		if err != nil {
			return found, err
		}
		// The cell can't tell a cancelled order from another that failed, and gives a cursor only for a page's end.
		if fit := q.longestWith(count-len(found.records), list.Records); fit < len(list.Records) {
			asked.Limit = fit
			continue
		}
		seen += len(list.Records)
		found.records, found.next = append(found.records, slices.DeleteFunc(list.Records, q.excludes)...), list.Next
		if asked.After, asked.Limit = list.Next, once.MaxListed; list.Next == "" || len(found.records) == count {
			break
		}
	}
	if q.after+found.next == "" {
		found.total = new(len(found.records))
	}
	return found, nil
}

// longestWith returns how many of the first records have no more than that many matches among them.
func (q *query) longestWith(matches int, records []*pharmacy.Record) int {
	for i, record := range records {
		if !q.excludes(record) {
			matches--
		}
		if matches < 0 {
			return i
		}
	}
	return len(records)
}

func (q *query) pageSize() int {
	switch {
	case q.count >= 0:
		return q.count
	case q.asksForDoses(), q.under != nil: // A client that adds them up may not follow a link.
		return once.MaxListed
	}
	return once.DefaultListed
}
