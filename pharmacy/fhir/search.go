package fhir

import (
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"net/url"
	"slices"
	"strings"

	r4 "github.com/samply/golang-fhir-models/fhir-models/fhir"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// A parameter is a way to search. Its id turns the value into an order's id, or
// with ofPatient into a patient's.
type parameter struct {
	name, doc string
	kind      r4.SearchParamType
	id        func(value string) string
	ofPatient bool
}

var (
	byID = parameter{name: "_id", kind: r4.SearchParamTypeToken, doc: "The resource's id.", id: orderID}

	byIdentifier = parameter{
		name: "identifier", kind: r4.SearchParamTypeToken, doc: "The order's id. A hospital has one set of them. An order that was placed under another system does not match.",
		id: func(token string) string { return idIn(token[strings.LastIndex(token, "|")+1:]) },
	}
	byPrescription = parameter{
		name: "prescription", kind: r4.SearchParamTypeReference, doc: "The MedicationRequest: a dose's own, or its prescription.",
		id: func(reference string) string { return orderID(strings.TrimPrefix(reference, "MedicationRequest/")) },
	}
	byPatient = parameter{
		name: "patient", kind: r4.SearchParamTypeReference, doc: "Finds all of the patient's that are kept. It is refused where a Patient's id is not the hospital's number for the patient.",
		id: func(reference string) string { return strings.TrimPrefix(reference, "Patient/") }, ofPatient: true,
	}
	bySubject = parameter{name: "subject", kind: byPatient.kind, doc: byPatient.doc, id: byPatient.id, ofPatient: true}
)

func (d *door) show(v view, record *pharmacy.Record) any {
	return v.show(record, d.tables.FHIR, d.vocabularies.Of(record.Hospital))
}

func (d *door) read(v view) once.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant once.Grant) error {
		if err := refuseQuery(r); err != nil {
			return err
		}
		hospital, id := r.PathValue("hospital"), orderID(r.PathValue("id"))
		if v.kind == requests.kind {
			if p, err := d.prescriptionOf(r.Context(), grant, hospital, id); err != nil {
				return err
			} else if p != nil {
				return d.writePrescription(w, http.StatusOK, p)
			}
		}
		record, err := d.get(r.Context(), grant, hospital, id)
		if err == nil && once.IsFact(id) && v.kind == requests.kind { // Nobody asked for a removal.
			err = once.ErrNotFound
		}
		if err != nil {
			return err
		}
		return write(w, http.StatusOK, d.show(v, record))
	}
}

func (d *door) search(v view) once.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant once.Grant) error {
		hospital := r.PathValue("hospital")
		if err := d.service.MayRead(grant, hospital); err != nil {
			return err
		}
		parameters, err := d.searchParameters(w, r)
		if err != nil {
			return err
		}
		q, err := v.parseSearch(hospital, parameters)
		if err != nil {
			return err
		}
		if p, err := d.prescriptionSought(r.Context(), grant, hospital, q); err != nil {
			return err
		} else if p != nil {
			return d.writeFound(w, q, p, baseURL(r)+"/"+root)
		}
		found, err := d.find(r.Context(), grant, hospital, q)
		if err != nil {
			return err
		}
		return write(w, http.StatusOK, d.bundle(q, found, baseURL(r)+"/"+v.kind.Code()))
	}
}

var errNoForm = refuse(http.StatusUnsupportedMediaType, r4.IssueTypeNotSupported, "Content-Type must be "+formType)

const formType = "application/x-www-form-urlencoded"

// searchParameters returns those of the URL and, in a post, of the body too.
func (d *door) searchParameters(w http.ResponseWriter, r *http.Request) (string, error) {
	if r.Method != http.MethodPost {
		return r.URL.RawQuery, nil
	}
	form, err := d.service.ReadBody(w, r)
	if given, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); len(form) > 0 && given != formType {
		return "", errNoForm
	}
	return r.URL.RawQuery + "&" + string(form), err
}

func (d *door) find(ctx context.Context, grant once.Grant, hospital string, q *query) (page, error) {
	if !isAsked(q.intents, "order") && !isAsked(q.intents, doseIntent) {
		return (&ranking{query: q}).page(), nil
	}
	if q.by.name != "" && !q.by.ofPatient && q.under == nil {
		records, err := d.findOrder(ctx, grant, hospital, q)
		removals, removalErr := d.findRemoval(ctx, grant, hospital, q)
		alone := &ranking{query: q}
		alone.add(append(records, removals...))
		return alone.page(), cmp.Or(err, removalErr)
	}
	if err := d.checkPatient(hospital, q); err != nil {
		return page{}, err
	}
	if err := d.findPatients(ctx, grant, hospital, q); err != nil {
		return page{}, err
	}
	extras, err := d.extraDoses(ctx, grant, hospital, q)
	switch {
	case err != nil:
		return page{}, err
	case q.sort != "", q.wantsTotal, q.count == 0, q.followsARanking(), (len(extras) > 0 || len(q.patients) > 1) && q.after == "":
		return d.rank(ctx, grant, hospital, q, extras)
	}
	return d.list(ctx, grant, hospital, q)
}

// findPatients takes all linked ids for one patient's dispenses. A prescription's may be under an id that has been unlinked since.
func (d *door) findPatients(ctx context.Context, grant once.Grant, hospital string, q *query) (err error) {
	switch {
	case q.by.ofPatient && q.kind != dispenses.kind:
		q.patients = []string{q.by.id(q.value)}
	case q.by.ofPatient:
		q.patients, err = d.service.IDsOf(ctx, grant, hospital, q.by.id(q.value), false)
	case q.under != nil && q.under.Terms != nil:
		q.patients, err = d.service.IDsOf(ctx, grant, hospital, q.under.Patient, true)
	}
	return err
}

// seekDoses notes the prescription, if any, whose dispenses a search asks for. The JSON door needs no profile to store one.
func (d *door) seekDoses(ctx context.Context, grant once.Grant, hospital string, q *query) error {
	id := q.by.id(q.value)
	if once.CheckName("", id) != nil {
		return nil
	}
	p, err := d.service.Prescription(ctx, grant, hospital, id)
	if errors.Is(err, pharmacy.ErrNoPrescription) {
		return nil
	}
	if err == nil && (p.Terms != nil || p.Doses > 0) {
		q.under = p
	}
	return err
}

func (d *door) checkPatient(hospital string, q *query) error {
	switch {
	case !q.by.ofPatient:
		return nil
	case !d.vocabularies.Of(hospital).OwnsPatientIDs():
		return errPatientIDs
	}
	return once.CheckName("patient", q.by.id(q.value))
}

// asksForDoses reports whether what a patient has been given matches the search.
func (q *query) asksForDoses() bool {
	return q.kind == dispenses.kind && q.by.ofPatient && q.takesStatusOf(&pharmacy.Record{State: pharmacy.Dispensed})
}

// extraDoses returns the matches that no list has: those that only the chart shows, or the order whose MedicationRequest has a prescription's id.
func (d *door) extraDoses(ctx context.Context, grant once.Grant, hospital string, q *query) ([]*pharmacy.Record, error) {
	if q.under != nil && (q.under.Terms == nil || !d.vocabularies.Of(hospital).HasProfile()) {
		own, err := d.findOrder(ctx, grant, hospital, q)
		return slices.DeleteFunc(own, func(r *pharmacy.Record) bool { return r.Prescription == q.under.ID }), err
	}
	if !q.asksForDoses() {
		return nil, nil
	}
	return d.service.ExtraDoses(ctx, grant, hospital, q.by.id(q.value))
}

// mayBeUnder reports whether an order was sent under a system, or could still be resent here under it.
func mayBeUnder(system string, record *pharmacy.Record) bool {
	isUnder := func(o pharmacy.Origin) bool { return o.Namespace == system }
	rulesOut := func(o pharmacy.Origin) bool { return o.Door == doorName || system != "" && o.Namespace != "" }
	return slices.ContainsFunc(record.Origins, isUnder) || !slices.ContainsFunc(record.Origins, rulesOut)
}

// parseQuery leaves out the parameters that only say how to write the answer.
func parseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	query.Del("_format")
	query.Del("_pretty")
	return query, err
}

// refuseQuery is for the routes that are not searches.
func refuseQuery(r *http.Request) error {
	if query, err := parseQuery(r.URL.RawQuery); err != nil || len(query) > 0 {
		return errQuery
	}
	return nil
}

// get is given what orderID makes of a resource's id.
func (d *door) get(ctx context.Context, grant once.Grant, hospital, id string) (*pharmacy.Record, error) {
	record, err := d.service.Get(ctx, grant, hospital, id)
	if errors.Is(err, once.ErrNotFound) && digestID.MatchString(id) {
		return d.getByDigest(ctx, grant, hospital, id)
	}
	return record, err
}

// getByDigest goes through the hospital's orders, the latest first, since nothing leads back from a digest.
// It never says that there is no such resource, which may be an extra dose.
func (d *door) getByDigest(ctx context.Context, grant once.Grant, hospital, digest string) (*pharmacy.Record, error) {
	asked := once.ListQuery{Tenant: hospital, Limit: once.MaxListed, Only: func(id string) bool { return resourceID(id) == digest }}
	for {
		switch list, err := d.service.List(ctx, grant, asked); {
		case err != nil:
			return nil, err
		case len(list.Records) > 0:
			return list.Records[0], nil
		case list.Next == "":
			return nil, errDigest
		default:
			asked.After = list.Next
		}
	}
}

func (d *door) findOrder(ctx context.Context, grant once.Grant, hospital string, q *query) ([]*pharmacy.Record, error) {
	get := d.get
	if q.by.name == byIdentifier.name { // That is never a digest.
		get = d.service.Get
	}
	record, err := get(ctx, grant, hospital, q.by.id(q.value))
	if errors.Is(err, once.ErrNotFound) || err == nil && once.IsFact(record.OrderID) && q.kind == requests.kind {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if system, _, found := strings.Cut(q.given.Get(byIdentifier.name), "|"); found && !mayBeUnder(system, record) {
		return nil, nil // Shown another system's order, a client would believe that its own was filled.
	}
	if isBySendersID := q.kind == dispenses.kind && q.by.name != byID.name; isBySendersID && record.Override != nil {
		return []*pharmacy.Record{record.Override, record}, nil
	}
	return []*pharmacy.Record{record}, nil
}

// findRemoval returns the one that was posted with the identifier that a search gives.
func (d *door) findRemoval(ctx context.Context, grant once.Grant, hospital string, q *query) ([]*pharmacy.Record, error) {
	id := q.by.id(q.value)
	if q.kind != dispenses.kind || q.by.name != byIdentifier.name || once.CheckName("", id) != nil {
		return nil, nil
	}
	switch record, err := d.service.Get(ctx, grant, hospital, once.FactID(id)); {
	case errors.Is(err, once.ErrNotFound):
		return nil, nil
	case err != nil:
		return nil, err
	default:
		return []*pharmacy.Record{record}, nil
	}
}

// The library's Bundle takes each resource as JSON, and then parses that twice to write it.
type (
	searchSet struct {
		ResourceType string          `json:"resourceType"`
		Type         string          `json:"type"`
		Total        *int            `json:"total,omitempty"`
		Link         []r4.BundleLink `json:"link"`
		Entry        []match         `json:"entry,omitempty"`
	}
	match struct {
		FullURL  string `json:"fullUrl"`
		Resource any    `json:"resource"`
		Search   struct {
			Mode string `json:"mode"`
		} `json:"search"`
	}
)

func (d *door) bundle(q *query, found page, typeURL string) searchSet {
	bundle := searchSet{
		ResourceType: "Bundle", Type: "searchset", Total: found.total, Entry: make([]match, len(found.records)),
		Link: []r4.BundleLink{{Relation: "self", Url: typeURL + "?" + q.given.Encode()}},
	}
	if q.given.Set(afterParameter, found.next); found.next != "" {
		bundle.Link = append(bundle.Link, r4.BundleLink{Relation: "next", Url: typeURL + "?" + q.given.Encode()})
	}
	for i, record := range found.records {
		entry := &bundle.Entry[i]
		entry.FullURL, entry.Resource, entry.Search.Mode = typeURL+"/"+shownID(record), d.show(q.view, record), "match"
	}
	return bundle
}
