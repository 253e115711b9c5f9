package config

import (
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/outside"
)

// The values of Deployment.Ordering.
const (
	OrderingLanes = "lanes"
	OrderingTotal = "total"
)

// Defaults returns the settings that apply where the file is silent. It has no
// id, cells or systems.
func Defaults(a *app.Definition) Deployment {
	return Deployment{
		App:          a,
		Ordering:     OrderingLanes,
		MarkerDir:    markersUnder + a.Name,
		KeepLogBytes: 512 << 20,
		Sections:     a.Config.NewSections(),
		Tasks: Tasks{
			Window:      Duration{24 * time.Hour},
			Ahead:       Duration{5 * time.Minute},
			Deadline:    Duration{30 * time.Second},
			Retention:   Duration{7 * 24 * time.Hour},
			MaxInFlight: 131072,
			Defer:       a.Deferrable(),
			MaxDeferred: 5_000_000,
		},
		Timing: Timing{
			Election:     Duration{400 * time.Millisecond},
			Silence:      Duration{time.Second},
			Call:         Duration{3 * time.Second},
			ReplaceAfter: Duration{5 * time.Minute},
		},
	}
}

// DefaultStandin returns the stand-in settings that apply where the file is
// silent. It has no name or data folder.
func DefaultStandin(a *app.Definition, seed uint64) Standin {
	settings := outside.Settings{}
	for _, setting := range a.Config.Standin {
		settings[setting.Key] = setting.Default
	}
	return Standin{
		Seed:        seed,
		MinLatency:  Duration{20 * time.Millisecond},
		MaxLatency:  Duration{200 * time.Millisecond},
		SlowLatency: Duration{2 * time.Second},
		Settings:    settings,
	}
}
