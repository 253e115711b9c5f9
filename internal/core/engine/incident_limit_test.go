package engine_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/engine"
	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOneInstancesIncidentsStopOnlyItsOwnHospitals(t *testing.T) {
	founding := &wire.Placement{Cells: []string{"a"}, Homes: []*wire.Home{{Tenant: "h2", Cell: "b"}}}
	a, b := et.NewIn(t, "a", founding), et.NewIn(t, "b", founding)
	m := begin(t, a, b)
	step(t, a, freeze(m), engine.Accepted)
	page := a.Page(et.Hospital, 0)
	for n := range 2047 {
		call := fmt.Sprintf("a:%d:h1:old:cabinet:1", n)
		page.Incidents = append(page.Incidents, &wire.Incident{Id: call + "/kind", Call: call, Instance: "east"})
	}
	step(t, b, copyOf(page), engine.Accepted)
	step(t, a, handOver(b), engine.Accepted)
	step(t, b, learnFrom(a), engine.Accepted)
	wantAssign(t, b, "", "cabinet *", "cabinet/east h1")
	b.Open("cabinet/east", et.Neither)
	placeAt(b, "h1", "twice")
	call := answerOnlyVote(b, "cabinet/east", "twice", `{"ref":"r1","released":true,"remaining":96}`)
	offerAt(b, "h1", "admitted")
	b.ReplyTo(call, `{"ref":"r2","released":true,"remaining":95}`)

	answerOnlyVote(b, "formulary", "admitted", et.Free)
	b.WantSent("cabinet/east")
	if receipt := offerAt(b, "h1", "new"); receipt.Refusal != engine.Halted || receipt.Why != "incidents" {
		t.Errorf("the instance's own hospital got %+v", receipt)
	}
	placeAt(b, "h2", "elsewhere")
	b.WantSent("cabinet", "elsewhere")
	closeCall(b, call)
	b.WantSent("cabinet/east", "admitted")
}
