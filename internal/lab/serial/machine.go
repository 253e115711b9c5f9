package serial

import (
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/engine"
)

// Machine is the serial run for a caller that has too many tasks to gather them as Evidence.
type Machine struct{ lone lone }

// NewMachine returns one that has stored nothing.
func NewMachine(definition *app.Definition, window time.Duration) *Machine {
	return &Machine{lone{app: definition, window: window, disk: newDisk()}}
}

// Run takes a task to its end. perform is given each call, and returns its reply.
func (m *Machine) Run(s Submission, perform func(call string, request []byte) ([]byte, error)) (engine.Outcome, error) {
	record, err := m.lone.run(s, perform)
	if err != nil {
		return engine.Outcome{}, err
	}
	return engine.Outcome{Result: record.State, Reason: record.Reason}, nil
}
