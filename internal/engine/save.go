package engine

import (
	"fmt"
	"slices"

	"unidose/internal/wire"
)

// Restore returns the engine that Save described, over the disk that holds all
// the writes up to that Save. With nothing saved it returns a new cell's.
func Restore(cell string, rules Rules, disk Disk, saved []byte) (*Engine, error) {
	e := &Engine{
		cell: cell, rules: rules, table: &table{disk: disk}, state: &wire.EngineState{},
		byName: map[taskName]*Task{}, bound: boundCalls{byID: map[string]*call{}}, lanes: map[laneName]*lane{},
	}
	e.table.openLayer(0)
	if err := e.state.UnmarshalVT(saved); err != nil {
		return nil, fmt.Errorf("decoding the engine: %w", err)
	}
	if len(saved) > 0 {
		if err := e.restoreFounding(); err != nil {
			return nil, err
		}
	}
	for i, described := range rules.Systems() {
		epoch := &wire.Epoch{}
		if i < len(e.state.Epochs) {
			epoch = e.state.Epochs[i]
		}
		e.systems = append(e.systems, &system{System: described, Epoch: epoch, index: i})
	}
	for _, task := range e.state.Tasks {
		program, err := rules.Start(task.Request)
		if err != nil {
			return nil, fmt.Errorf("decoding the task at position %d: %w", task.Position, err)
		}
		e.enter(task, program, program.Plan())
	}
	e.state.Epochs, e.state.Tasks = nil, nil
	e.runWoken() // None can go on, but each notes what it waits for.
	return e, e.Err()
}

// Save returns, between two entries, all that is in memory and the writes since
// the last Save. They must reach the disk together. Until Saved says that they
// have, the engine keeps the writes.
func (e *Engine) Save() (saved []byte, writes []Write) {
	state := e.state
	for _, system := range e.systems {
		state.Epochs = append(state.Epochs, system.Epoch)
	}
	state.Tasks = make([]*wire.Task, 0, e.tasks.Len())
	e.tasks.Scan(func(_ uint64, task *Task) bool {
		state.Tasks = append(state.Tasks, task.Task)
		return true
	})
	saved = wire.Marshal(state)
	state.Epochs, state.Tasks = nil, nil

	writes = e.table.layers[len(e.table.layers)-1].writes
	e.table.openLayer(len(writes))
	return saved, writes
}

// Saved says that the oldest outstanding Save is now on the disk.
func (e *Engine) Saved() { e.table.layers = slices.Delete(e.table.layers, 0, 1) }
