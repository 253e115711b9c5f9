// Copy to: pharmacy/fhir

package fhir

import (
	"net/http"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The control is the first id, which FHIR can spell.
func TestAnOrderIsReadByTheIDThatItWasShownWith(t *testing.T) {
	for _, id := range []string{"ord_1", "a.-b"} {
		c, order, shown := &cell{Cell: et.New(t), t: t}, goodOrder, resourceID(id)
		order.OrderID = id
		c.Dispense(order)
		c.want(http.MethodGet, "/MedicationDispense/"+shown, "", http.StatusOK, `"id":"`+shown+`"`)
	}
}
