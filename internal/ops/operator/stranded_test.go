package operator

import (
	"slices"
	"strings"
	"testing"
)

func TestAStrandedCallWasPerformedIfAnyAttemptAtItWas(t *testing.T) {
	service := inDoubt(1)
	service.doubts[0].Stranded = true
	log := `{"call":"a:1:h1:o1:cabinet:1","void":true}
{"call":"a:1:h1:o1:cabinet:2","request":{},"reply":{"released":true,"remaining":9}}
`
	_, err := Reconciliation{App: Pharmacy, System: "cabinet", Log: strings.NewReader(log)}.Run(t.Context(), service)
	if want := []string{`1{"released":true,"remaining":9}`}; err != nil || !slices.Equal(service.settled, want) {
		t.Errorf("it settled %q (%v), want %q", service.settled, err, want)
	}
}
