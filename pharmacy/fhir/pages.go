package fhir

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// A cell lists orders the latest first, a page at a time. To sort or count them, the door must gather them all.
const (
	maxGathered = 5000
	// maxLists bounds how often one search asks the cell.
	maxLists = 20
)

var errTooMany = refuse(http.StatusBadRequest, r4.IssueTypeTooCostly, fmt.Sprintf(
	"at most %d orders can be sorted or counted: name a patient or a status, or leave out _sort, and get the latest first", maxGathered))

// A page is one answer to a search.
type page struct {
	records []*pharmacy.Record
	// total is nil if it is not known, and next is empty on the last page.
	total *int
	next  string
}

// list returns up to count matches, the latest admitted first.
func (d *door) list(ctx context.Context, grant once.Grant, hospital string, q *query, after string, count int) (found page, err error) {
	asked := once.ListQuery{Tenant: hospital, States: q.states(), Limit: min(count, once.MaxListed), After: after}
	if q.by.ofPatient {
		asked.Subject = q.by.id(q.value)
		err = once.CheckName("patient", asked.Subject)
	}
	if err != nil || len(asked.States) == 0 {
		return found, err
	}
	for range maxLists {
		records, next, err := d.service.List(ctx, grant, asked)
		if err != nil {
			return found, err
		}
		// The cell can't tell a cancelled order from another that failed, and gives a cursor only for a page's end.
		if fit := q.longestWith(count-len(found.records), records); fit < len(records) {
			asked.Limit = fit
			continue
		}
		found.records, found.next = append(found.records, slices.DeleteFunc(records, q.excludes)...), next
		if asked.After, asked.Limit = next, once.MaxListed; next == "" || len(found.records) == count {
			break
		}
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

// pageOf is given every match. Its cursor is a place in their order, so new ones shift no page.
func (q *query) pageOf(records []*pharmacy.Record) page {
	found := page{records: records, total: new(len(records))}
	if q.sort == "" && q.count < 0 {
		return found
	}
	places := map[*pharmacy.Record]string{}
	for _, record := range records {
		if places[record] = sortable(record.AdmittedAt) + " " + shownID(record); q.sort != "" {
			places[record] = q.sortBy[q.sort](record) + " " + places[record]
		}
	}
	sign := 1
	if q.descending || q.sort == "" {
		sign = -1
	}
	records = slices.DeleteFunc(records, func(r *pharmacy.Record) bool { return q.after != "" && sign*cmp.Compare(places[r], q.after) <= 0 })
	slices.SortFunc(records, func(a, b *pharmacy.Record) int { return sign * cmp.Compare(places[a], places[b]) })
	found.records = records[:min(len(records), q.pageSize())]
	if shown := len(found.records); 0 < shown && shown < len(records) {
		found.next = places[records[shown-1]]
	}
	return found
}

func (q *query) pageSize() int {
	if q.count < 0 {
		return once.DefaultListed
	}
	return q.count
}

// A sortKey gives the text by which a record is sorted.
type sortKey func(*pharmacy.Record) string

func sortable(at time.Time) string { return at.UTC().Format("20060102150405.000000000") }

func byAuthoredOn(record *pharmacy.Record) string {
	orderedAt, _ := time.Parse(time.RFC3339, record.OrderedAt) // It was checked at admission.
	return sortable(orderedAt)
}

func byHandedOver(record *pharmacy.Record) string {
	if !record.Released() {
		return ""
	}
	return sortable(record.ReleasedAt)
}

func byLastUpdated(record *pharmacy.Record) string {
	return sortable(cmp.Or(record.EndedAt, record.AdmittedAt))
}
