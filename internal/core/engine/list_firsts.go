package engine

import (
	"larchfield.example/unidose/internal/core/celltime"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/view"
)

// An override that can't end may outlast the slot of its first. A list then takes the first from
// the override, as a lookup does: see recordOrFirst.

func (e *Engine) noCarriers() view.Carriers {
	windowMS := max(e.state.WidestWindowMs, e.state.Settings.GetWindowMs())
	return view.Carriers{GoneMS: max(e.records.ForgottenEndMS(), e.ages.LapsedMS()), ReachMS: ondisk.MaxOverrides*windowMS + celltime.MaxStepMS}
}

func (task liveTask) joinCarriers(c *view.Carriers) {
	if task.rare().Overriding != nil && task.AdmittedMs <= c.GoneMS+c.ReachMS {
		c.Running = append(c.Running, task.encoded())
	}
}
