package health

import (
	"fmt"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire/batch"
)

// The estimates' standard error is under 1%.
func TestDemandNamesTheBusiestAndThenForgets(t *testing.T) {
	var run batch.Run
	for i := range 50 {
		run.Add("big", "o", nil)
		run.Add(fmt.Sprint("h", i), "o", nil)
	}
	var meter DemandMeter
	request, now := replica.TasksRequest(run), time.Unix(1000, 0)
	for range 20_000 {
		meter.Note(request, func() time.Time { return now })
		now = now.Add(time.Second / 2000)
	}
	near := func(got, want int) bool { return got > want*9/10 && got < want*11/10 }
	if got := meter.Read(now); !near(got.Rate, 200_000) || !near(got.Busiest["big"], 100_000) || len(got.Busiest) != namedTenants {
		t.Errorf("got %+v", got)
	}
	if got := meter.Read(now.Add(6 * time.Second)); got.Rate != 0 || len(got.Busiest) > 0 {
		t.Errorf("later got %+v", got)
	}
}
