package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire/batch"
)

func answerTo(tenant string, refusal engine.Refusal, why string) *replica.Answer {
	var run batch.Run
	run.Add(tenant, "o", nil)
	return &replica.Answer{Request: replica.TasksRequest(run), Refusal: refusal, Why: why}
}

// The estimates' standard error is about 2%.
func TestDemandNamesTheBusiestAndThenForgets(t *testing.T) {
	var answers []*replica.Answer
	for i := range 50 {
		answers = append(answers, answerTo("big", engine.Accepted, ""), answerTo(fmt.Sprint("h", i), engine.Accepted, ""))
	}
	var meter TrafficMeter
	now := time.Unix(1000, 0)
	clock := func() time.Time { return now }
	for i := range 20_000 {
		for _, answer := range answers {
			meter.Note(answer, clock)
		}
		if i == 15_000 {
			meter.Note(answerTo("h7", engine.Overloaded, engine.CauseCell), clock)
		}
		now = now.Add(time.Second / 2000)
	}
	near := func(got, want int) bool { return got > want*9/10 && got < want*11/10 }
	got := meter.Read(now).Demand()
	if !near(got.Rate, 200_000) || !near(got.Busiest["big"], 100_000) || len(got.Busiest) != namedTenants {
		t.Errorf("got %+v", got)
	}
	if !slices.Equal(got.Refused, []Refused{{"h7", engine.CauseCell, 1}}) {
		t.Errorf("one refusal in a million shows as %+v", got.Refused)
	}
	if got := meter.Read(now.Add(6 * time.Second)).Demand(); got.Rate != 0 || len(got.Busiest)+len(got.Refused) > 0 {
		t.Errorf("later got %+v", got)
	}
}

func TestLightTrafficIsCountedExactlyAndOnlyInItsOwnCell(t *testing.T) {
	var meter TrafficMeter
	for range 100 {
		for _, answer := range []*replica.Answer{answerTo("here", engine.Accepted, ""), answerTo("there", engine.Elsewhere, "")} {
			meter.Note(answer, func() time.Time { return time.Unix(1000, 0) })
		}
	}
	if got := meter.Read(time.Unix(1001, 0)).Taken; len(got) != 1 || got["here"] != 100 {
		t.Errorf("got %v", got)
	}
}
