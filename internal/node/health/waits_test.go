package health

import (
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func TestOrdersThatFailAtOnceDoNotShortenTheWait(t *testing.T) {
	now := time.Now()
	ended := func(result string, afterUS int64) []byte {
		call := &wire.Call{Stage: wire.Call_ANSWERED, AnsweredAfterUs: afterUS}
		return wire.Marshal(&wire.Task{Id: "o", StampUs: now.UnixMicro(), Result: result, CallNames: "formulary", Calls: []*wire.Call{call}})
	}
	var report Report
	report.measure(pharmacy.Definition, [][]byte{ended(engine.Failed, 1), ended(engine.Failed, 1), ended("dispensed", 300)}, now)
	if want := (Waits{Count: 1, P50US: 300, P99US: 300}); report.Wait != want {
		t.Errorf("the waits are %+v, want %+v", report.Wait, want)
	}
}
