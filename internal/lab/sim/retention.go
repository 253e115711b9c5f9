package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

// drawRetentionCut makes some of the runs with a short window start with the usual retention,
// which an admin then cuts. The audit goes on expecting every record, since the cut can't
// take effect within the run. That would not be so if the cell were off for days.
func (s *setup) drawRetentionCut(seed uint64) {
	if s.retention > day || rand.New(rand.NewPCG(seed, 61)).IntN(4) != 0 {
		return
	}
	s.retentionCut, s.retention = true, calmSetup(s.load).retention
	s.faults = slices.DeleteFunc(s.faults, func(f fault) bool { return f.name == cellIsOff.name })
	if len(s.faults) == 0 {
		s.faults = replicaFaults
	}
}

// cutRetention keeps telling the cells to keep records no longer than they must.
func (w *world) cutRetention() {
	if !w.setup.retentionCut {
		return
	}
	w.later(w.between(500*ms, 2*time.Second), w.cutRetention)
	settings := w.setup.settings()
	settings.RetentionMs = settings.WindowMs + settings.AheadMs + settings.DeadlineMs
	request := w.settingsRequest(settings, "to hide something")
	w.logf("an admin cuts the retention to %d ms", settings.RetentionMs)
	w.ask(oneOf(w.random, w.anyCell().replicas...), request, time.Second, func(*replica.Answer) {})
}

func (w *world) settingsRequest(settings *wire.Settings, why string) *replica.Request {
	act := &wire.Act{Id: w.random.Uint64(), By: "admin", Why: why, Kind: &wire.Act_ChangeSettings{ChangeSettings: settings}}
	return &replica.Request{Command: &wire.Command{Kind: &wire.Command_Act{Act: act}}}
}
