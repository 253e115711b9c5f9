package health

import (
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
)

const (
	// Waits come from the cell's latest records, whichever replicas took the tasks.
	sampledRecords = 200
	// sampledAge keeps a cell that has stalled from showing the waits of better times.
	sampledAge = time.Minute
)

// Waits describes a sample. With no Count, the rest means nothing.
type Waits struct {
	Count int   `json:"count"`
	P50US int64 `json:"p50_us"`
	P99US int64 `json:"p99_us"`
}

func summarize(waitsUS []int64) Waits {
	n := len(waitsUS)
	if n == 0 {
		return Waits{}
	}
	slices.Sort(waitsUS)
	return Waits{n, waitsUS[n/2], waitsUS[n*99/100]}
}

func (v *Report) measure(definition *app.Definition, records [][]byte, now time.Time) {
	var tasks []int64
	calls := map[string][]int64{}
	for _, system := range v.Systems {
		calls[system.Name] = nil
	}
	for _, encoded := range records {
		task, err := record.Decode(definition, encoded)
		if err != nil || task.Result == engine.Failed { // To fail at once is no short wait.
			continue
		}
		timeline := task.Timeline()
		if len(timeline.Steps) == 0 {
			continue
		}
		var lastUS int64
		for _, step := range timeline.Steps {
			lastUS = max(lastUS, step.AnsweredAfterUS)
		}
		if now.Sub(timeline.AdmittedAt) > sampledAge+time.Duration(lastUS)*time.Microsecond {
			continue
		}
		tasks = append(tasks, lastUS)
		made := maps.Collect(ondisk.CallsOf(&task.Task))
		for _, step := range timeline.Steps {
			label := wire.Label(step.System, made[step.Call].GetInstance())
			if _, shown := calls[label]; !shown {
				label = wire.Label(step.System, others)
			}
			calls[label] = append(calls[label], step.AnsweredAfterUS-step.SentAfterUS)
		}
	}
	v.Wait = summarize(tasks)
	for i := range v.Systems {
		v.Systems[i].Wait = summarize(calls[v.Systems[i].Name])
	}
}
