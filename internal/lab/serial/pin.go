package serial

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
)

// Pinned is one task of a serial run: what it was given, and all that the rules did with that. It holds
// nothing of the library's own formats, so a later build of the application can be held against it.
type Pinned struct {
	Tenant  string    `json:"tenant"`
	ID      string    `json:"id"`
	At      time.Time `json:"at"`
	Request []byte    `json:"request"`
	Waives  []string  `json:"waives,omitempty"`
	// Replies are by the name of the call.
	Replies members  `json:"replies,omitempty"`
	Did     []string `json:"did"`
}

const pinnedWindow = 24 * time.Hour

// Pin runs the tasks with the application's stand-ins, and overrides each rejection that allows it.
func Pin(application *app.Definition, submissions []Submission) (pinned []Pinned, err error) {
	machine, models := &lone{app: application, window: pinnedWindow, disk: newDisk()}, freshStandins(application)
	for _, s := range submissions {
		for task, again := (Pinned{Tenant: s.Tenant, ID: s.ID, At: s.At, Request: s.Request}), true; again; {
			task.Replies = members{}
			record, err := task.play(machine, func(call string, request []byte) ([]byte, error) {
				reply, err := ask(models[callid.System(call)], request)
				if err != nil {
					return nil, err
				}
				// It is kept as JSON will give it back.
				task.Replies[call], err = json.Marshal(json.RawMessage(outside.WithRef(reply, "pinned")))
				return task.Replies[call], err
			})
			if err == nil && record.Fault != "" {
				err = fmt.Errorf("met a fault in the rules: %s", record.Fault)
			}
			if err != nil {
				return nil, fmt.Errorf("%s %w", task.name(application), err)
			}
			pinned = append(pinned, task)
			again = record.State == engine.Rejected && slices.Contains(application.Overridable, record.Reason) && !slices.Contains(task.Waives, record.Reason)
			task.ID, task.Waives = task.ID+engine.OverrideSuffix, append(slices.Clip(task.Waives), record.Reason)
		}
	}
	return pinned, nil
}

// CheckPinned returns an error that names the first task with which the rules now do something else.
func CheckPinned(application *app.Definition, pinned []Pinned) error {
	machine := &lone{app: application, window: pinnedWindow, disk: newDisk()}
	for _, before := range pinned {
		now := before
		_, err := now.play(machine, func(call string, _ []byte) ([]byte, error) {
			if before.Replies[call] == nil {
				return nil, fmt.Errorf("makes the call %s, which it did not", call)
			}
			return before.Replies[call], nil
		})
		for i := range max(len(before.Did), len(now.Did)) {
			if was, is := stepAt(before.Did, i), stepAt(now.Did, i); was != is {
				return fmt.Errorf("%s goes differently.\nBefore, it %s.\nNow it %s", before.name(application), was, is)
			}
		}
		if err != nil {
			return fmt.Errorf("%s %w", before.name(application), err)
		}
	}
	return nil
}

func stepAt(steps []string, i int) string {
	if i >= len(steps) {
		return "did no more"
	}
	return steps[i]
}

func (p *Pinned) name(application *app.Definition) string {
	shown, _ := application.Show(nil, p.Request)
	return fmt.Sprintf("%s %s/%s %s", application.Words.Task, p.Tenant, p.ID, objectOf(shown))
}

func (p *Pinned) note(format string, args ...any) {
	p.Did = append(p.Did, fmt.Sprintf(format, args...))
}

// play replaces Did. The record is empty if the request is refused.
func (p *Pinned) play(machine *lone, perform func(call string, request []byte) ([]byte, error)) (*Record, error) {
	p.Did = nil
	rules := machine.app.Rules
	if program, err := rules.Start(p.Request); err != nil || program.Check() != nil {
		p.note("was refused")
		return &Record{}, nil
	}
	record, err := machine.run(Submission{Tenant: p.Tenant, ID: p.ID, Request: p.Request, At: p.At, Waives: p.Waives}, func(call string, request []byte) ([]byte, error) {
		p.note("sent %s to %s", request, call)
		return perform(call, request)
	})
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(record.Request, p.Request) {
		p.note("was stamped as %q", record.Request)
	}
	p.note("noted %s, and ended as %s", show(record.Notes), cmp.Or(record.Fault, record.outcome()))
	program, err := rules.Start(record.Request)
	if err != nil {
		return nil, err
	}
	return record, p.notePlan(machine, program.Plan())
}

func (p *Pinned) notePlan(machine *lone, plan *engine.Plan) error {
	p.note("was about %q, with the times %d", plan.Subject, []int64{plan.DatedNS, plan.SentNS, plan.Validity.NotBeforeNS, plan.Validity.NotAfterNS})
	for i, call := range machine.app.Rules.Calls() {
		if lane := plan.Lanes[i]; lane != "" {
			p.note("had the lane %q for %s", lane, call.Name)
		}
	}
	for _, claim := range plan.Claims {
		value, err := machine.stored(p.Tenant, claim, p.At)
		if err == nil && claim.History {
			value, err = addedBy(p.ID, value)
		}
		if err != nil {
			return err
		}
		p.note("left %q under the key %q of %s", value, strings.TrimSuffix(claim.Key+" "+claim.Tag, " "), claim.State)
	}
	return nil
}

// addedBy returns the values of one task's entries in a history.
func addedBy(id string, history []byte) (values []byte, err error) {
	for len(history) > 0 && err == nil {
		var entry engine.Entry
		if entry, history, err = engine.CutEntry(history); entry.ID == id {
			values = append(values, entry.Value...)
		}
	}
	return values, err
}
