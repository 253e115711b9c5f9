package fhir

import (
	"net/http"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
)

func identifiedBy(identifiers ...string) string {
	return edit{identifier, `"identifier":[` + strings.Join(identifiers, ",") + `]`}.body()
}

func stoppedBy(identifiers ...string) string {
	return strings.Replace(identifiedBy(identifiers...), active, `"status":"stopped"`, 1)
}

func TestAnAssignerIsKnownByTheSurestNameThatBothGive(t *testing.T) {
	const north, south = `"identifier":{"system":"urn:org","value":"n"}`, `"identifier":{"system":"urn:org","value":"s"}`
	by := func(names string) string { return `{"value":"7","assigner":{` + names + `}}` }
	for _, pair := range []struct {
		a, b   string
		status int
	}{
		{by(`"reference":"Organization/1"`), by(`"reference":"Organization/1/_history/2"`), http.StatusConflict},
		{by(`"reference":"Organization/1"`), by(`"reference":"https://ehr.example/Organization/1"`), http.StatusConflict},
		{by(`"reference":"Organization/1"`), by(`"display":"North"`), http.StatusConflict},
		{by(`"display":"NORTH "`), by(`"display":"North"`), http.StatusConflict},
		{`{"value":"7","system":"urn:north"}`, by(north), http.StatusConflict},
		{by(`"reference":"Organization/1",` + north), by(`"reference":"Organization/1",` + south), http.StatusUnprocessableEntity},
		{by(`"reference":"https://n.example/Organization/1"`), by(`"reference":"https://s.example/Organization/1"`), http.StatusUnprocessableEntity},
	} {
		for order, cancellation := range map[string]string{pair.a: pair.b, pair.b: pair.a} {
			c := &cell{Cell: et.New(t), t: t}
			c.wantCreate(identifiedBy(order), http.StatusCreated, "completed")
			c.wantCreate(stoppedBy(cancellation), pair.status, "cancel")
		}
	}
}

func TestTheCancellationOfARefusedOrderStopsNoOtherAssigners(t *testing.T) {
	const cpoes, theatres = `{"value":"7","system":"urn:cpoe"}`, `{"value":"7","assigner":{"display":"THEATRE"}}`
	c := &cell{Cell: et.New(t), t: t}
	c.wantCreate(identifiedBy(cpoes), http.StatusCreated, "completed")
	c.wantCreate(identifiedBy(theatres), http.StatusUnprocessableEntity, "duplicate")
	c.wantCreate(stoppedBy(theatres), http.StatusUnprocessableEntity, "another sender's")
	c.wantCreate(stoppedBy(`{"value":"7","assigner":{"display":"CPOE"}}`), http.StatusConflict, "too late")
}
