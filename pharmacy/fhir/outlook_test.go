package fhir

import (
	"net/http"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func TestTheOutlookOfAnOverrideHasEachInteractionThatTheRulesCount(t *testing.T) {
	c := &cell{Cell: et.New(t), t: t}
	c.Dispense(c.Order("o1", "ann", "warfarin"))
	c.Place(c.Order("o2", "ann", "aspirin"), strings.Replace(et.Free, "[]", `["warfarin  "]`, 1))
	c.want(http.MethodGet, "/MedicationRequest/o2", "", http.StatusOK, "interaction")
	if outlook, err := c.service.Outlook(t.Context(), c.grant, et.Hospital, "o2", time.UnixMilli(c.NowMS()), 0); err != nil || len(outlook.Interacting) != 1 {
		t.Errorf("it is %+v, with error %v", outlook, err)
	}
}
