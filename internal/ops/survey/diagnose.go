package survey

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/once/onceclient"
)

const (
	// A task needs four or more syncs one after another, so at slowSyncMS it takes seconds.
	slowSyncMS = 500
	majority   = 3
)

// SlowDisk reports whether the replica's log takes so long to write that a cell can't rest on it.
func (r Report) SlowDisk() bool { return r.Status.SyncMS >= slowSyncMS }

// Diagnose says why the cell's tasks are not getting through, or returns nil if they are. If the cell
// waits for a person it names the command, for the deployment's folder dir.
func Diagnose(a *app.Definition, dir string, reports []Report, cell string) error {
	leader, err := Leader(reports, cell)
	problems := []error{err, refusalForRoom(a, reports, cell)}
	advise, halt := adviser{a, dir, cell}, ""
	var delays []error
	var slow []string
	var serving, quick int
	for _, r := range reports {
		if r.Node.Cell != cell {
			continue
		}
		if r.Status.Halt != "" {
			problems = append(problems, fmt.Errorf("%s says that cell %s is halted: %s", r.Node.Name, cell, r.Status.Halt))
			if halt == "" || r.Node.Name == leader {
				halt = r.Status.Halt
			}
		}
		if r.Status.Serving {
			serving++
		}
		if r.SlowDisk() {
			slow = append(slow, fmt.Sprintf("%s (%d ms)", r.Node.Name, r.Status.SyncMS))
		} else if r.Ready() == nil {
			quick++
		}
		// A leader whose disk is the last to come back is behind its followers, so those that serve are heard too.
		// In a halted cell, all that tasks wait for is the end of the halt.
		if len(delays) == 0 && r.Status.Halt == "" && (r.Node.Name == leader || r.Status.Serving) {
			delays = r.delays(advise)
		}
	}
	// Without a leader no halt can end, but the wrong build may be why there is none.
	if errors.Is(err, errNoLeader) && halt != replica.HaltBuild {
		problems = append(problems, advise.noLeader(reports))
	} else {
		problems = append(problems, advise.halt(halt))
	}
	problems = append(problems, delays...)
	if quick < majority && len(slow) > 0 {
		problems = append(problems, fmt.Errorf("cell %s has to wait for slow disks: %s", cell, strings.Join(slow, ", ")))
	}
	if err := errors.Join(problems...); err != nil || serving > 0 {
		return err
	}
	return fmt.Errorf(a.Say("no replica of cell %s takes {task}s; each says why at /readyz"), cell)
}

// delays says what holds tasks up or fails them, as far as this replica has applied the log.
func (r Report) delays(advise adviser) (delays []error) {
	a := advise.app
	if w := r.Status.Waiting; w != nil {
		delays = append(delays, fmt.Errorf(a.Say("some {tenant}s of cell %s get 503 until `{name} unfence` is given the action log of %s"), r.Node.Cell, strings.Join(w.Without, ", ")))
	}
	for _, holdup := range r.Status.Holdups {
		delays = append(delays, fmt.Errorf(a.Say("%d {task}s of cell %s are waiting for %s"), holdup.Waiting, r.Node.Cell, describe(holdup)))
		if holdup.OneCall && !holdup.Slow {
			delays = append(delays, advise.doubt(holdup.System))
		}
	}
	if f := r.Status.Failing; f != nil {
		delays = append(delays, fmt.Errorf(a.Say("%d of the last %d {task}s of cell %s have failed, the latest as %s"), f.Failed, f.Ended, r.Node.Cell, f.Reason))
	}
	return delays
}

func describe(holdup onceclient.Holdup) string {
	switch {
	case holdup.System == "":
		return "something other than a system: look for an open incident, with `incidents`"
	case holdup.Unsent != "":
		return fmt.Sprintf("%s, whose mapping lacks {%s}: add that, and restart its shims", holdup.System, holdup.Unsent)
	case holdup.Slow:
		return holdup.System + ", which is busy or slow"
	case !holdup.OneCall:
		return holdup.System + ", which is out of reach"
	}
	return fmt.Sprintf("one call to %s that has no answer: %s", holdup.System, cmp.Or(holdup.Call, "`doubts` lists it, for a token that may see it"))
}
