package operator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"larchfield.example/unidose/internal/core/callid"
	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/outside"
	"larchfield.example/unidose/internal/core/wire"
)

// An idle instance's log and a copy that failed are both empty. The other logs show which forgotten tasks
// may have called it, and only the instance knows whether they did. So it is asked to settle those calls.

const (
	// maxAskedCallers, askedPositions and askedAttempts bound the questions, each of which may leave a line in the log.
	maxAskedCallers = 256
	askedPositions  = 16
	askedAttempts   = 2
	// maxIdleCallers is how many tasks may all have ended just short of an instance that can't be asked.
	maxIdleCallers = 4
)

// A blankLog is an empty one for which no shim can speak.
type blankLog struct {
	// called says that a call to its instance was sent, or was sure to be.
	called bool
	// callers has the first few tasks that may have called it.
	callers []caller
}

// A caller is a forgotten task that may have made the call of that name after the one with that id.
type caller struct{ name, after string }

// noteCaller is told of a call that may have followed a forgotten line, and that the logs lack.
func (s *search) noteCaller(name string, after *outside.Action, owed bool) {
	tenant, _, _ := callid.Parse(after.Call)
	s.noteMayLack(callid.System(name), tenant)
	for _, label := range s.logsOf(callid.System(name), tenant) {
		log := s.blank[label]
		// A copy that has failed or stalled was emptied later.
		wasEmptyThen := s.isCurrent(label) && !s.Files[label].Written.After(time.UnixMicro(after.AtUS))
		if log == nil || wasEmptyThen {
			continue
		}
		log.called = log.called || owed
		if len(log.callers) < maxAskedCallers {
			log.callers = append(log.callers, caller{name, after.Call})
		}
	}
}

// findCallersAfterHarmless is for the tasks that no replay would reach, since all that they changed is in the log that is empty.
func (s *search) findCallersAfterHarmless(found surveyedLog) error {
	if len(s.blank)+len(s.early) == 0 {
		return nil
	}
	forgotten := func(line *outlined) bool { return line.marks == usual|harmless && !found.log.isAnswered(line.call) }
	for _, in := range found.instances {
		err := s.outlines[in.Label()].pick(func() func(*outlined) bool { return forgotten }, func(line *pickedLine) {
			for _, name := range s.callsAfter(&line.Action) {
				s.noteCaller(name, &line.Action, false)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// callsAfter names the calls that may have followed a harmless one, and changed something.
func (s *search) callsAfter(line *outside.Action) (names []string) {
	tenant, _, _ := callid.Parse(line.Call)
	if !s.owned[tenant] || !s.isCovered(line) {
		return nil
	}
	then, name := s.App.At(callid.Version(line.Call)), callid.Name(line.Call)
	if then.Recovery.Ends != nil && then.Recovery.Ends(name, usableReply(s.App, line.Call, line.Reply)) {
		return nil
	}
	for _, spec := range then.Rules.Calls() {
		if spec.Follows == name && !spec.Harmless {
			names = append(names, spec.Name)
		}
	}
	return names
}

// errUnknownAttempts is why voids prove nothing. A cell whose fence is lifted makes the calls that it owes under new ids.
var errUnknownAttempts = errors.New("after an earlier unfence the call may have had an id that no log shows")

// A performedError names a call that an instance has performed.
type performedError string

func (call performedError) Error() string { return string(call) + " was performed" }

func (s *search) checkBlankLogs(ctx context.Context) error {
	for _, label := range slices.Sorted(maps.Keys(s.blank)) {
		log, sign := s.blank[label], label+":empty"
		if len(log.callers) == 0 || slices.Contains(s.Despite, sign) {
			continue
		}
		err := s.askInstance(ctx, label, s.possibleCalls(log.callers))
		if err == nil && log.called && s.LiftedBefore {
			err = errUnknownAttempts
		}
		call, wasPerformed := errors.AsType[performedError](err)
		switch {
		case err == nil:
			s.Say("%s: its log is empty, and it has performed none of the calls that it was asked about", label)
		case wasPerformed:
			s.suspect(sign, "its log is empty, though it says that it performed %.300s", string(call))
		case s.looksOwn(label):
			s.Say("%s: its own file is empty", label)
		case log.called || len(log.callers) > maxIdleCallers:
			s.suspect(sign, "its log is empty, as a copy that failed would be, though a call may have followed %.300s. It can't be asked: %v", log.callers[0].after, err)
		default:
			s.Say("%s: its log is empty, and it is taken for idle on your word. It can't be asked: %v", label, err)
		}
	}
	return ctx.Err()
}

// askInstance returns nil if every call is void.
func (s *search) askInstance(ctx context.Context, label string, calls []string) error {
	if s.Settle == nil {
		return ErrNoSettle
	}
	return s.forEach(ctx, len(calls), func(ctx context.Context, i int) error {
		performed, err := s.Settle(ctx, label, calls[i])
		if performed {
			return performedError(calls[i])
		}
		return err
	})
}

// possibleCalls lists the ids that those calls are likely to have had.
func (s *search) possibleCalls(callers []caller) (calls []string) {
	for _, caller := range callers {
		tenant, id, _ := callid.Parse(caller.after)
		cell, number := callid.Origin(caller.after)
		positions := []uint64{number}
		if isHarmless(s.App, caller.after) {
			positions = positionsNear(number, func(position uint64) bool { return cell != s.Cell || s.mayBeFree(position) })
		}
		for _, position := range positions {
			task := &wire.Task{Cell: cell, Tenant: tenant, Id: id, Position: position, Version: callid.Version(caller.after)}
			for attempt := range uint32(askedAttempts) {
				calls = append(calls, engine.AttemptID(task, caller.name, attempt+1))
			}
		}
	}
	return calls
}

// mayBeFree reports whether the position is of the lost time, and no log says whose it was.
func (s *search) mayBeFree(position uint64) bool {
	if position <= s.cell.fencedAt || position > s.highest {
		return false
	}
	return !s.acted[position]
}

// positionsNear lists those that a task with that admission number most likely took. The two differ
// by no more than the tasks that were in flight beside it.
func positionsNear(admission uint64, isFree func(uint64) bool) []uint64 {
	const farthest = 1 << 12
	positions := []uint64{admission}
	for distance := uint64(1); distance <= farthest && len(positions) < askedPositions; distance++ {
		if distance < admission && isFree(admission-distance) {
			positions = append(positions, admission-distance)
		}
		if isFree(admission + distance) {
			positions = append(positions, admission+distance)
		}
	}
	return positions
}
