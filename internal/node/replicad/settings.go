package replicad

import (
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/shim"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/connector"
	"larchfield.example/unidose/internal/setup/config"
)

// Settings returns the part of a configuration that changes results, in the form in
// which a cell keeps it in its log.
func Settings(d *config.Deployment) *wire.Settings {
	return replica.AllowingForLag(&wire.Settings{
		Total:    d.Ordering == config.OrderingTotal,
		WindowMs: d.Tasks.Window.Milliseconds(), AheadMs: d.Tasks.Ahead.Milliseconds(),
		DeadlineMs: d.Tasks.Deadline.Milliseconds(), RetentionMs: d.Tasks.Retention.Milliseconds(),
		MaxInFlight: uint32(d.Tasks.MaxInFlight), CallTicks: uint32(d.Timing.Call.Duration/replica.TickInterval) + 1,
		Deferrable: d.Tasks.Defer, MaxDeferred: uint32(d.Tasks.MaxDeferred),
	})
}

// firstWindows says how many calls each of the cell's systems is sure to take at once.
func firstWindows(d *config.Deployment, cell string) (windows []*wire.FirstWindow) {
	for _, system := range d.Systems {
		if !system.Serves(cell) {
			continue
		}
		calls := shim.SureWindow(connector.CallSockets(&system), len(d.CellsOf(&system)))
		if d.Ordering == config.OrderingTotal && !system.Ordered {
			calls = 1
		}
		windows = append(windows, &wire.FirstWindow{System: system.Name, Calls: calls})
	}
	return windows
}
