// Package oracle holds one build's engine and rules against another's. Each build replays the logs
// of a simulated run through a fresh engine, and lists the facts that it could tell anybody after
// each entry. The two lists must be the same. How an engine lays out its memory, its checkpoints and its
// disk is no fact, and neither is its digest.
package oracle

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os/exec"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/lab/sim"
)

// A Question is what both builds are asked.
type Question struct {
	Logs []sim.Log
	// Seed draws the entries after which the engine is saved, restored and searched.
	Seed uint64
	// Closely has it searched after every entry, which is slow.
	Closely bool
}

// A Fact is one thing that an engine said, or a change in what it would say if it were asked.
type Fact struct {
	// Log and Entry are places in the Question.
	Log, Entry int
	About      string
	// Value is a protobuf message of the named Type, or text if that is empty.
	Type  string
	Value []byte
}

// A Build answers a question.
type Build func(Question) ([]Fact, error)

// Local is this build, with those rules.
func Local(rules engine.Rules) Build {
	return func(q Question) (facts []Fact, _ error) {
		for log := range q.Logs {
			facts = append(facts, replay(rules, q, log)...)
		}
		return facts, nil
	}
}

// Command is the build of a program that calls Serve.
func Command(path string, args ...string) Build {
	return func(q Question) (facts []Fact, _ error) {
		var question, complaint bytes.Buffer
		if err := gob.NewEncoder(&question).Encode(q); err != nil {
			return nil, err
		}
		command := exec.Command(path, args...)
		command.Stdin, command.Stderr = &question, &complaint
		answer, err := command.Output()
		if err != nil {
			return nil, fmt.Errorf("asking the oracle: %w: %s", err, complaint.Bytes())
		}
		err = gob.NewDecoder(bytes.NewReader(answer)).Decode(&facts)
		return facts, err
	}
}

// Serve answers one question of a Command.
func Serve(build Build, in io.Reader, out io.Writer) error {
	var q Question
	if err := gob.NewDecoder(in).Decode(&q); err != nil {
		return fmt.Errorf("reading the question: %w", err)
	}
	facts, err := build(q)
	if err != nil {
		return err
	}
	return gob.NewEncoder(out).Encode(facts)
}

// Hold fails the result unless the builds agree on its logs, and counts what was compared.
func Hold(result *sim.Result, ours, oracle Build) {
	q := Question{Logs: result.Logs, Seed: result.Seed}
	agreed, err := compare(q, ours, oracle)
	if err != nil {
		q.Closely = true // The cause may be earlier than its first sign.
		if _, cause := compare(q, ours, oracle); cause != nil {
			err = cause
		}
	}
	result.Err = errors.Join(err, result.Err)
	result.Reached["oracle: facts agreed"] += agreed
	for _, log := range q.Logs {
		result.Reached["oracle: logs replayed"]++
		result.Reached["oracle: entries replayed"] += len(log.Entries)
	}
}
