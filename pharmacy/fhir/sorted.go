package fhir

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// To sort or count orders, the door must see them all. It keeps only those that may be on the page.
const maxGathered = 5000

var errTooMany = refuse(http.StatusBadRequest, r4.IssueTypeTooCostly, fmt.Sprintf(
	"at most %d orders can be sorted or counted: name a patient or a status, or leave out _sort, and get the latest first", maxGathered))

// A ranking makes one page of a sorted search. Its cursor is a place in their order, so new matches shift no page.
// Nor does one that ends, since every page gives an order the place that it had when the first was made.
type ranking struct {
	*query
	// asOf is when that was, and past is the place at which the page before ended.
	asOf  time.Time
	past  string
	total int
	// first has the page's records so far, and one more if there is a next page.
	first []placed
}

type placed struct {
	*pharmacy.Record
	place string
}

// followsARanking tells a ranking's cursor from a list's.
func (q *query) followsARanking() bool { return strings.Contains(q.after, " ") }

func (q *query) newRanking() (*ranking, error) {
	if q.after == "" {
		return &ranking{query: q}, nil
	}
	moment, past, _ := strings.Cut(q.after, " ")
	asOfMS, err := strconv.ParseInt(moment, 10, 64)
	if err != nil || past == "" {
		return nil, badSearch(afterParameter + " must be that of this search's next link")
	}
	return &ranking{query: q, asOf: time.UnixMilli(asOfMS), past: past}, nil
}

// rank sorts all that the cell lists, and those extra records.
func (d *door) rank(ctx context.Context, grant once.Grant, hospital string, q *query, extras []*pharmacy.Record) (page, error) {
	r, err := q.newRanking()
	if err != nil {
		return page{}, err
	}
	asked, others := q.listQuery(hospital), q.patients[min(1, len(q.patients)):]
	for seen, more := 0, len(asked.States) > 0; more; {
		list, err := d.listHolding(ctx, grant, asked, len(r.first)+len(extras))
		if err != nil {
			return page{}, err
		}
		r.asOf = cmp.Or(r.asOf, list.At)
		r.add(list.Records)
		seen, asked.After, more = seen+len(list.Records), list.Next, list.Next != ""
		if r.total > maxGathered || more && seen >= maxSeen {
			return page{}, errTooMany
		}
		if !more && len(others) > 0 {
			asked.Subject, others, more = others[0], others[1:], true
		}
	}
	r.addMatches(slices.DeleteFunc(extras, q.rulesOut))
	return r.page(), nil
}

func (r *ranking) add(records []*pharmacy.Record) {
	r.addMatches(slices.DeleteFunc(records, r.excludes))
}

func (r *ranking) addMatches(records []*pharmacy.Record) {
	for _, record := range records {
		r.total++
		if p := r.place(record, r.asOf); r.past == "" || r.compare(p, placed{place: r.past}) > 0 {
			r.first = append(r.first, p)
		}
	}
	slices.SortFunc(r.first, r.compare)
	r.first = slices.Clone(r.first[:min(len(r.first), r.pageSize()+1)])
}

func (r *ranking) place(record *pharmacy.Record, asOf time.Time) placed {
	place := sortable(record.AdmittedAt) + " " + shownID(record)
	if r.sort != "" {
		place = r.sortBy[r.sort](record, asOf) + " " + place
	}
	return placed{record, place}
}

func (r *ranking) compare(a, b placed) int {
	if r.descending || r.sort == "" {
		return cmp.Compare(b.place, a.place)
	}
	return cmp.Compare(a.place, b.place)
}

// hereafter is later than all that any record tells of.
var hereafter = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

func (r *ranking) page() page {
	found, shown := page{total: &r.total}, r.first[:min(len(r.first), r.pageSize())]
	switch {
	case len(shown) == r.total: // No other page need agree with it.
		for i, p := range shown {
			shown[i] = r.place(p.Record, hereafter)
		}
		slices.SortFunc(shown, r.compare)
	case 0 < len(shown) && len(shown) < len(r.first):
		found.next = fmt.Sprint(r.asOf.UnixMilli(), " ", shown[len(shown)-1].place)
	}
	for _, p := range shown {
		found.records = append(found.records, p.Record)
	}
	return found
}

// A sortKey gives the text by which a record is sorted. It goes only by what had happened before asOf.
type sortKey func(record *pharmacy.Record, asOf time.Time) string

func sortable(at time.Time) string { return at.UTC().Format("20060102150405.000000000") }

func byShownID(record *pharmacy.Record, _ time.Time) string { return shownID(record) }

func byAuthoredOn(record *pharmacy.Record, _ time.Time) string {
	orderedAt, _ := time.Parse(time.RFC3339, record.OrderedAt) // It was checked at admission.
	return sortable(orderedAt)
}

func endedBefore(record *pharmacy.Record, moment time.Time) bool {
	return !record.EndedAt.IsZero() && record.EndedAt.Before(moment)
}

// answerSlack is how much too early the time of a cabinet's answer may be.
const answerSlack = 5 * time.Second

// byHandedOver puts a dose that was still to leave where it was admitted.
func byHandedOver(record *pharmacy.Record, asOf time.Time) string {
	wasAnswered := !record.AnsweredAt.IsZero() && record.AnsweredAt.Add(answerSlack).Before(asOf)
	switch {
	case !wasAnswered && !endedBefore(record, asOf):
		return sortable(record.AdmittedAt)
	case !record.Released():
		return ""
	}
	return sortable(record.ReleasedAt)
}

func byLastUpdated(record *pharmacy.Record, asOf time.Time) string {
	if endedBefore(record, asOf) {
		return sortable(record.EndedAt)
	}
	return sortable(record.AdmittedAt)
}
