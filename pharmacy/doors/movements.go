package doors

import (
	"net/http"
	"strconv"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// routeMovements adds them and the ledger to the JSON door.
func routeMovements(service pharmacy.Service) {
	const path = " /v1/hospitals/{hospital}/movements/{movement}"
	service.Route("GET"+path, func(r *http.Request, grant once.Grant) (any, error) {
		return service.Movement(r.Context(), grant, r.PathValue("hospital"), r.PathValue("movement"))
	})
	service.Receive("PUT"+path, func(r *http.Request, grant once.Grant, read func(any) error) (any, error) {
		var body struct {
			Kind         string `json:"kind"`
			Patient      string `json:"patient"`
			Cabinet      string `json:"cabinet"`
			Drug         string `json:"drug"`
			Quantity     int64  `json:"quantity"`
			At           string `json:"at"`
			By           string `json:"by"`
			Witness      string `json:"witness,omitempty"`
			OrderID      string `json:"order_id,omitempty"`
			Prescription string `json:"prescription,omitempty"`
		}
		hospital := r.PathValue("hospital")
		if err := readIf(service.MaySubmit(grant, hospital), read, &body); err != nil {
			return nil, err
		}
		record, err := service.Report(r.Context(), grant, pharmacy.Movement{
			Hospital: hospital, ID: r.PathValue("movement"), Kind: body.Kind, Patient: body.Patient, Cabinet: body.Cabinet, Drug: body.Drug,
			Quantity: body.Quantity, At: body.At, By: body.By, Witness: body.Witness, OrderID: body.OrderID, Prescription: body.Prescription,
		}, once.PreferredWait(r))
		return answerWith(record, err == nil && record.State != pharmacy.Recorded), err
	})
	service.Route("GET /v1/hospitals/{hospital}/ledger", func(r *http.Request, grant once.Grant) (any, error) {
		get := r.URL.Query().Get
		q := pharmacy.LedgerQuery{
			Hospital: r.PathValue("hospital"), Cabinet: get("cabinet"), Drug: get("drug"), From: get("from"), To: get("to"),
			OnlyControlled: get("controlled") == "true", After: get("after"),
		}
		if err := service.MayRead(grant, q.Hospital); err != nil {
			return nil, err
		}
		if controlled := get("controlled"); controlled != "" && controlled != "true" {
			return nil, &once.FieldError{Field: "controlled", Problem: "must be true, or left out"}
		}
		if limit := get("limit"); limit != "" {
			if q.Limit, _ = strconv.Atoi(limit); q.Limit == 0 {
				q.Limit = -1 // The service refuses that.
			}
		}
		return service.Ledger(r.Context(), grant, q)
	}, "from", "to", "cabinet", "drug", "controlled", "limit", "after")
}
