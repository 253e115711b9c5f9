package fhir

import (
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// afterParameter is in the link to a search's next page.
const afterParameter = "_after"

// A query is what a search asks for.
type query struct {
	view
	given url.Values
	// by has no name in a search of all the hospital's orders.
	by    parameter
	value string
	// statuses and intents are empty for any.
	statuses, intents []string
	// under, unless nil, is the prescription whose doses it asks for.
	under *pharmacy.Prescription
	// patients has the ids whose orders may match. It is empty for the whole hospital.
	patients []string
	// count is negative if the client gave none.
	count int
	// sort is one of the view's sortBy, or empty.
	sort       string
	descending bool
	wantsTotal bool
	after      string
}

// parseSearch refuses a parameter that it does not know. FHIR would let it pass,
// but a client that asked for one drug would then count the doses of another.
func (v view) parseSearch(hospital, rawQuery string) (*query, error) {
	given, err := parseQuery(rawQuery)
	if err != nil {
		return nil, badSearch("the query is malformed")
	}
	q := &query{view: v, given: given, count: -1}
	for _, name := range slices.Sorted(maps.Keys(given)) {
		if len(given[name]) > 1 || given.Get(name) == "" {
			return nil, badSearch("a search takes each parameter once, and with a value")
		}
		if problem := q.set(name, given.Get(name)); problem != "" {
			return nil, badSearch(problem)
		}
	}
	if q.by.kind == r4.SearchParamTypeReference {
		q.value = relativeTo(hospital, q.value)
	}
	return q, nil
}

func badSearch(problem string) error {
	return refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, problem)
}

func (q *query) set(name, value string) (problem string) {
	switch name {
	case "status":
		return q.setStatuses(value)
	case "intent":
		return q.setIntents(value)
	case "_count":
		count, err := strconv.ParseUint(value, 10, 64)
		if q.count = int(min(count, once.MaxListed)); err != nil {
			return "_count must be a whole number"
		}
	case "_sort":
		if q.sort, q.descending = strings.CutPrefix(value, "-"); q.sortBy[q.sort] == nil {
			return "_sort takes one of these, with or without a minus: " + strings.Join(slices.Sorted(maps.Keys(q.sortBy)), ", ")
		}
	case "_summary":
		if q.count = 0; value != "count" {
			return "_summary can only be count"
		}
	case "_total", "_totalMethod": // fhirpy sends the second.
		q.wantsTotal = value != "none"
	case afterParameter:
		q.after = value
	default:
		return q.setBy(name, value)
	}
	return ""
}

func (q *query) setStatuses(list string) (problem string) {
	q.statuses = strings.Split(list, ",")
	if slices.ContainsFunc(q.statuses, func(status string) bool { return !slices.Contains(q.codes, status) }) {
		return "status takes any of: " + strings.Join(q.codes, ", ")
	}
	return ""
}

// intents are R4's for a MedicationRequest.
var intents = strings.Fields("proposal plan order original-order reflex-order filler-order instance-order option")

func (q *query) setIntents(list string) (problem string) {
	asked := strings.Split(list, ",")
	if q.kind != requests.kind || slices.ContainsFunc(asked, func(intent string) bool { return !slices.Contains(intents, intent) }) {
		return "only a search for requests has intent, which takes any of: " + strings.Join(intents, ", ")
	}
	q.intents = asked
	return ""
}

func (q *query) setBy(name, value string) (problem string) {
	var known []string
	for _, p := range q.searchBy {
		isNamed := p.name == name || p.ofPatient && p.name+":Patient" == name
		if isOne := isNamed && !strings.Contains(value, ","); isOne && q.by.name == "" {
			q.by, q.value = p, value
			return ""
		}
		known = append(known, p.name)
	}
	return "beside status, _count and _sort, a search takes one value of just one of: " + strings.Join(known, ", ")
}

func (q *query) excludes(record *pharmacy.Record) bool {
	return q.under != nil && record.Prescription != q.under.ID || q.rulesOut(record)
}

// rulesOut goes by the status and the intent alone.
func (q *query) rulesOut(record *pharmacy.Record) bool {
	return !q.takesStatusOf(record) || !isAsked(q.intents, intentOf(record))
}

func (q *query) takesStatusOf(record *pharmacy.Record) bool {
	return isAsked(q.statuses, q.status(record))
}

func isAsked(asked []string, code string) bool {
	return len(asked) == 0 || slices.Contains(asked, code)
}

// states returns those in which an order may match.
func (q *query) states() (states []string) {
	for _, state := range slices.Sorted(maps.Keys(statuses)) {
		if q.takesStatusOf(&pharmacy.Record{State: state}) || q.takesStatusOf(&pharmacy.Record{State: state, Reason: once.Cancelled}) {
			states = append(states, state)
		}
	}
	return states
}
