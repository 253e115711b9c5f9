// Copy to: pharmacy/fhir

package fhir

import (
	"net/http"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

// The control is the first id, which FHIR can spell.
func TestAnOrderWithALongIDIsReadByTheIDThatItWasShownWith(t *testing.T) {
	for _, id := range []string{"ord_1", strings.Repeat("a_", 31)} {
		c, order, shown := &cell{Cell: et.New(t), t: t}, goodOrder, resourceID(id)
		order.OrderID = id
		c.Dispense(order)
		c.want(http.MethodGet, "/MedicationDispense/"+shown, "", http.StatusOK, `"id":"`+shown+`"`)
	}
}
