package fhir

import (
	"net/http"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestAnOrderIsNotSaidToBeMissingByTheIDThatItWasShownWith(t *testing.T) {
	for _, id := range []string{"a.-b", strings.Repeat("a_", 31)} {
		c, order, shown := &cell{Cell: et.New(t), t: t}, goodOrder, resourceID(id)
		order.OrderID = id
		c.Dispense(order)
		c.want(http.MethodGet, "/MedicationDispense?identifier="+id, "", http.StatusOK, `"id":"`+shown+`"`)
		for _, path := range []string{"Dispense/", "Request/", "Request?_id=", "Dispense?prescription=MedicationRequest/"} {
			c.want(http.MethodGet, "/Medication"+path+shown, "", http.StatusBadRequest, "search by its identifier")
		}
		c.want(http.MethodGet, "/MedicationDispense/"+strings.Repeat("0", 64), "", http.StatusNotFound, "not-found")
		if !validID.MatchString(shown) {
			t.Errorf("%s is no FHIR id", shown)
		}
	}
}
