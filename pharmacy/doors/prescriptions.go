package doors

import (
	"net/http"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// routePrescriptions adds them to the JSON door.
func routePrescriptions(service pharmacy.Service) {
	get := func(r *http.Request, grant once.Grant) (any, error) {
		return service.CountedPrescription(r.Context(), grant, r.PathValue("hospital"), r.PathValue("prescription"), once.PreferredWait(r))
	}
	// put reads the body into the part of the change that it has.
	put := func(r *http.Request, grant once.Grant, read func(any) error, change pharmacy.Change, part any) (any, error) {
		change.Hospital, change.ID, change.Counted = r.PathValue("hospital"), r.PathValue("prescription"), true
		if err := readIf(service.MayChange(grant, change), read, part); err != nil {
			return nil, err
		}
		p, err := service.Change(r.Context(), grant, change, once.PreferredWait(r))
		if err != nil {
			return nil, err
		}
		p.Unsettled = p.Unsettled || p.Lagging
		return answerWith(service.PrescriptionFor(grant, change, p), p.Unsettled), nil
	}
	service.Route("GET /v1/hospitals/{hospital}/prescriptions/{prescription}", get)
	service.Route("GET /v1/hospitals/{hospital}/prescriptions/{prescription}/status", get)
	service.Receive("PUT /v1/hospitals/{hospital}/prescriptions/{prescription}", func(r *http.Request, grant once.Grant, read func(any) error) (any, error) {
		terms := &pharmacy.Terms{}
		return put(r, grant, read, pharmacy.Change{Terms: terms}, terms)
	})
	service.Receive("PUT /v1/hospitals/{hospital}/prescriptions/{prescription}/status", func(r *http.Request, grant once.Grant, read func(any) error) (any, error) {
		status := &pharmacy.Status{}
		return put(r, grant, read, pharmacy.Change{Status: status}, status)
	})
}

func answerWith(shown any, isUnfinished bool) any {
	if isUnfinished {
		return once.Accepted{Answer: shown}
	}
	return shown
}
