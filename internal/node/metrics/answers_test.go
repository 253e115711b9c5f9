package metrics

import (
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

func recorded(result string, endedMS int64) replica.Answer {
	call := &wire.Call{Stage: wire.Call_ANSWERED, Reply: make([]byte, 80)}
	return replica.Answer{Record: wire.Marshal(&wire.Task{
		Cell: "a", Position: 812, Tenant: "h017", Id: "o-1", Request: make([]byte, 60), AdmittedMs: 1e12, StampUs: 1e15,
		Calls: []*wire.Call{call, call, call, call}, Result: result, EndedMs: endedMS,
	})}
}

func TestEachAnswerIsCountedAsWhatItsClientWasTold(t *testing.T) {
	for outcome, answer := range map[string]replica.Answer{
		"dispensed": recorded("dispensed", 1),
		"rejected":  recorded("rejected", 1),
		"failed":    recorded("failed", 1),
		// In total ordering, a decided order waits for those ahead to end.
		"unfinished":  recorded("dispensed", 0),
		"overloaded":  {Refusal: engine.Overloaded},
		"refused":     {Refusal: engine.Taken},
		"unavailable": {Unavailable: true},
	} {
		answers := NewAnswers(pharmacy.Definition)
		answers.Count(answer, time.Second)
		var counted dto.Metric
		if err := answers.byOutcome[outcome].Write(&counted); err != nil || counted.Counter.GetValue() != 1 {
			t.Errorf("%s: counted %v (%v)", outcome, counted.Counter, err)
		}
	}
}

func TestAFailureIsNotCountedAsAShortWait(t *testing.T) {
	answers := NewAnswers(pharmacy.Definition)
	answers.Count(recorded("failed", 1), time.Millisecond)
	answers.Count(recorded("dispensed", 1), time.Second)
	var waits dto.Metric
	if err := answers.waits.Write(&waits); err != nil || waits.Histogram.GetSampleCount() != 1 {
		t.Errorf("the waits are %v (%v)", waits.Histogram, err)
	}
}

func BenchmarkCount(b *testing.B) {
	answers, answer := NewAnswers(pharmacy.Definition), recorded("dispensed", 1e12)
	b.ReportAllocs()
	for b.Loop() {
		answers.Count(answer, 300*time.Millisecond)
	}
}
