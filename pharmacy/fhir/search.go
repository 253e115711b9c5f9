package fhir

import (
	"context"
	"encoding/json"
	"errors"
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
		id: func(token string) string { return token[strings.LastIndex(token, "|")+1:] },
	}
	byPrescription = parameter{
		name: "prescription", kind: r4.SearchParamTypeReference, doc: "The MedicationRequest.",
		id: func(reference string) string { return orderID(strings.TrimPrefix(reference, "MedicationRequest/")) },
	}
	byPatient = parameter{
		name: "patient", kind: r4.SearchParamTypeReference, doc: "Finds only the doses released in the last 24 hours. It is refused where a Patient's id is not the hospital's number for the patient.",
		id: func(reference string) string { return strings.TrimPrefix(reference, "Patient/") }, ofPatient: true,
	}
	bySubject = parameter{name: "subject", kind: byPatient.kind, doc: byPatient.doc, id: byPatient.id, ofPatient: true}
)

func (d *door) show(v view, record *pharmacy.Record) any {
	return v.show(record, d.settings, d.vocabularies.Of(record.Hospital))
}

func (d *door) read(v view) once.Handler {
	return func(w http.ResponseWriter, r *http.Request, grant once.Grant) error {
		if err := refuseQuery(r); err != nil {
			return err
		}
		record, err := d.get(r.Context(), grant, r.PathValue("hospital"), orderID(r.PathValue("id")))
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
		by, value, err := v.parseSearch(r.URL.RawQuery)
		if err != nil {
			return err
		}
		find := d.findOrder
		if by.ofPatient {
			if !d.vocabularies.Of(hospital).OwnsPatientIDs() {
				return errPatientIDs
			}
			find = d.service.DoseRecords
		}
		records, err := find(r.Context(), grant, hospital, by.id(value))
		if err != nil {
			return err
		}
		if system, _, found := strings.Cut(value, "|"); found && by.name == byIdentifier.name {
			// Shown another system's order, a client would believe that its own was filled.
			records = slices.DeleteFunc(records, func(r *pharmacy.Record) bool { return !mayBeUnder(system, r) })
		}
		bundle, err := d.bundle(v, records, baseURL(r)+"/"+v.kind.Code(), url.Values{by.name: {value}})
		if err != nil {
			return err
		}
		return write(w, http.StatusOK, bundle)
	}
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

// parseSearch refuses a parameter that it does not know. FHIR would let it pass,
// but a client that asked for status=completed would then count a declined dose.
func (v view) parseSearch(rawQuery string) (by parameter, value string, err error) {
	query, err := parseQuery(rawQuery)
	var known []string
	for _, p := range v.searchBy {
		if err == nil && len(query) == 1 && len(query[p.name]) == 1 && !strings.Contains(query.Get(p.name), ",") {
			return p, query.Get(p.name), nil
		}
		known = append(known, p.name)
	}
	return by, "", refuse(http.StatusBadRequest, r4.IssueTypeNotSupported, "a search takes one value of just one of: "+strings.Join(known, ", "))
}

// get does not say of a digest that there is no such order, since it can't look one up.
func (d *door) get(ctx context.Context, grant once.Grant, hospital, id string) (*pharmacy.Record, error) {
	record, err := d.service.Get(ctx, grant, hospital, id)
	if errors.Is(err, once.ErrNotFound) && digestID.MatchString(id) {
		return nil, errDigest
	}
	return record, err
}

func (d *door) findOrder(ctx context.Context, grant once.Grant, hospital, id string) ([]*pharmacy.Record, error) {
	record, err := d.get(ctx, grant, hospital, id)
	if errors.Is(err, once.ErrNotFound) {
		return nil, nil
	}
	return []*pharmacy.Record{record}, err
}

func (d *door) bundle(v view, records []*pharmacy.Record, typeURL string, query url.Values) (r4.Bundle, error) {
	bundle := r4.Bundle{
		Type: r4.BundleTypeSearchset, Total: new(len(records)),
		Link: []r4.BundleLink{{Relation: "self", Url: typeURL + "?" + query.Encode()}},
	}
	for _, record := range records {
		resource, err := json.Marshal(d.show(v, record))
		if err != nil {
			return bundle, err
		}
		bundle.Entry = append(bundle.Entry, r4.BundleEntry{
			FullUrl: new(typeURL + "/" + shownID(record)), Resource: resource,
			Search: &r4.BundleEntrySearch{Mode: new(r4.SearchEntryModeMatch)},
		})
	}
	return bundle, nil
}
