package service_test

import (
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/front/service"
	"larchfield.example/unidose/pharmacy"
)

func TestADoubtWhoseTaskCannotFailShowsNoDeadline(t *testing.T) {
	request, err := pharmacy.Definition.Parse("h1", "o1", []byte(`{"patient":"p1","cabinet":"c1","drug":"d1","quantity":1,"ordered_at":"2027-01-04T08:30:00Z"}`))
	if err != nil {
		t.Fatal(err)
	}
	shown, err := record.WithRequest(pharmacy.Definition, service.Doubt{IfVoid: "sent_again"}, "h1", "o1", request)
	if err != nil || strings.Contains(string(shown), "resend_until") {
		t.Errorf("got %s, %v", shown, err)
	}
}
