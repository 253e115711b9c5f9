package doors

import (
	"net/http"
	"strings"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// routePatients adds links and discharges to the JSON door.
func routePatients(service pharmacy.Service) {
	const link, discharge = " /v1/hospitals/{hospital}/patients/{patient}/same-as/{same_as}", " /v1/hospitals/{hospital}/patients/{patient}/discharges/{visit}"
	service.Route("GET /v1/hospitals/{hospital}/patients/{patient}", func(r *http.Request, grant once.Grant) (any, error) {
		return service.Patient(r.Context(), grant, r.PathValue("hospital"), r.PathValue("patient"))
	})
	service.Route("GET"+link, func(r *http.Request, grant once.Grant) (any, error) {
		return service.Linkage(r.Context(), grant, linkIn(r))
	})
	service.Receive("PUT"+link, func(r *http.Request, grant once.Grant, read func(any) error) (any, error) {
		var body struct {
			AsOf string `json:"as_of"`
			Why  string `json:"why"`
		}
		l := linkIn(r)
		if err := readIf(service.MayTellOfPatients(grant, l.Hospital), read, &body); err != nil {
			return nil, err
		}
		l.AsOf, l.Why = body.AsOf, body.Why
		shown, err := service.Link(r.Context(), grant, l, once.PreferredWait(r))
		return answerWith(service.LinkageFor(grant, l, shown), err == nil && shown.Unsettled), err
	})
	service.Receive("DELETE"+link, func(r *http.Request, grant once.Grant, read func(any) error) (any, error) {
		var body struct {
			Why string `json:"why,omitempty"`
		}
		l := linkIn(r)
		if r.ContentLength != 0 {
			if err := readIf(service.MayUnlink(grant, l.Hospital), read, &body); err != nil {
				return nil, err
			}
		}
		// A query reads the plus of a zone's offset as a space, unless its sender has escaped it.
		l.AsOf, l.Why = strings.ReplaceAll(r.URL.Query().Get("as_of"), " ", "+"), body.Why
		shown, err := service.Unlink(r.Context(), grant, l, once.PreferredWait(r))
		return answerWith(service.LinkageFor(grant, l, shown), err == nil && shown.Unsettled), err
	}, "as_of")
	service.Route("GET"+discharge, func(r *http.Request, grant once.Grant) (any, error) {
		return service.Discharged(r.Context(), grant, dischargeIn(r))
	})
	service.Receive("PUT"+discharge, func(r *http.Request, grant once.Grant, read func(any) error) (any, error) {
		var body struct {
			At         string `json:"at"`
			Died       bool   `json:"died,omitempty"`
			Outpatient bool   `json:"outpatient,omitempty"`
		}
		d := dischargeIn(r)
		if err := readIf(service.MayTellOfPatients(grant, d.Hospital), read, &body); err != nil {
			return nil, err
		}
		d.At, d.Died, d.Outpatient = body.At, body.Died, body.Outpatient
		shown, err := service.Discharge(r.Context(), grant, d, once.PreferredWait(r))
		return answerWith(shown, err == nil && shown.Unsettled), err
	})
}

func linkIn(r *http.Request) pharmacy.Link {
	return pharmacy.Link{Hospital: r.PathValue("hospital"), Patient: r.PathValue("patient"), SameAs: r.PathValue("same_as")}
}

func dischargeIn(r *http.Request) pharmacy.Discharge {
	return pharmacy.Discharge{Hospital: r.PathValue("hospital"), Patient: r.PathValue("patient"), Visit: r.PathValue("visit")}
}

// readIf reads no body of a client who has been denied.
func readIf(denial error, read func(any) error, into any) error {
	if denial != nil {
		return denial
	}
	return read(into)
}
