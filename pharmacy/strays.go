package pharmacy

import (
	"slices"
	"time"

	"github.com/segmentio/encoding/json"

	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy/stored"
)

// A stray is a dose that a restore rebuilt from the log of a cabinet which is never told a prescription. It may have been
// of any course of its patient and drug. So it counts toward each that had begun by then, for as long as that can last.

// strays has their times, by patient and drug. No client revises them.
var strays = once.NewDocket[struct{}, stored.Course]("strays", once.DocketRules[struct{}]{
	Merge: func(once.Filed[struct{}], *struct{}) error { return nil },
	Judge: func(once.Filed[struct{}]) once.Standing { return once.Standing{Lasts: maxCourse} },
})

// maxStrays keeps a tally within the size that can be stored.
const maxStrays = 2048

func (o *order) straysKey() string { return o.patient + "/" + o.chartedDrug() }

// fileIfStray follows the release of the order's dose.
func (o *order) fileIfStray(t *once.Task) error {
	if !o.rebuilt || o.prescription != "" {
		return nil
	}
	var logged struct {
		Unsent []string `json:"unsent"`
	}
	if request, _ := cabinet.Logged(t); json.Unmarshal(request, &logged) != nil || !slices.Contains(logged.Unsent, "prescription") {
		return nil
	}
	kept, err := strays.Tally(t, o.straysKey())
	if err != nil {
		return err
	}
	times := append(kept.Tally.LatestMs, t.AdmittedAt().UnixMilli())
	strays.SetTally(t, o.straysKey(), once.Filed[struct{}]{}, &stored.Course{LatestMs: times[max(0, len(times)-maxStrays):]})
	return nil
}

// addStrays has the course count those that it may have had, as it does the doses that only an incident shows.
func (c *course) addStrays(t *once.Task, o *order) error {
	if !c.Terms.SpansRestore {
		return nil
	}
	kept, err := strays.Tally(t, o.straysKey())
	for _, ms := range kept.Tally.GetLatestMs() {
		if at := time.UnixMilli(ms); !at.Before(earliestStart(c.Terms)) {
			c.Amended = append(c.Amended, at)
		}
	}
	return err
}

func earliestStart(p *stored.Prescription) time.Time {
	ns := p.Terms.Start.Ns
	for _, written := range p.Written {
		ns = min(ns, written.StartNs)
	}
	return time.Unix(0, ns).Truncate(time.Millisecond)
}

// noteRestore follows each change. A restore holds every prescription, so none that began before one is in force without this mark.
func noteRestore(f filed) {
	if f.Terms.Terms != nil && statusOf(f) == stored.Status_ACTIVE && earliestStart(f.Terms).Before(f.RestoredAt) {
		f.Terms.SpansRestore = true
	}
}
