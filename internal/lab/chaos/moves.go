package chaos

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/sys/sleep"
)

// twoCells is a replica of each of two cells.
func twoCells(s *strike) []*node {
	for first := aReplica(s)[0]; ; {
		if second := aReplica(s)[0]; second.Cell != first.Cell {
			return []*node{first, second}
		}
	}
}

// move runs the move command toward one target's cell. At some point it kills the
// mover, the targets, or both. Then it does what an operator would.
func move(s *strike) error {
	tenant, to := oneOf(s.random, s.workload.Moved...), s.targets[0].Cell
	_ = s.Client.LearnPlacement(s.raging) // Without it, the tenant may be there already.
	if s.Client.CellOf(tenant) == to {
		to = s.targets[1].Cell
	}
	running, killMover := context.WithCancel(s.raging)
	defer killMover()
	command := exec.CommandContext(running, s.Binary, "move", s.Deployment.Dir, tenant, to)
	if err := command.Start(); err != nil && running.Err() == nil {
		return err
	}
	sleep.For(s.raging, time.Duration(s.random.IntN(1000))*time.Millisecond)
	if s.random.IntN(2) == 0 {
		killMover()
	}
	var err error
	if s.random.IntN(3) > 0 {
		err = kill(s)
	}
	if command.Wait() == nil {
		s.countMove(tenant, to, "done at the first try")
		return err
	}
	return errors.Join(err, s.resumeMove(tenant, to))
}

// resumeMove finishes or undoes a move that was interrupted. It outlasts the other
// faults, because the tenant may be between two cells.
func (s *strike) resumeMove(tenant, to string) error {
	untold := false
	m := mover.Mover{
		Cells: mover.ReadingAhead(mover.Remote{Deployment: s.Deployment, Client: s.Client, Patience: operatorPatience}), App: s.Deployment.App, Tenant: tenant,
		Say: func(string, ...any) {}, Copied: func(mover.Progress) {}, Untold: func(string, error) { untold = true },
	}
	if s.random.IntN(2) == 0 && m.Move(s.raging, to) == nil && !untold {
		s.countMove(tenant, to, "finished by a second run")
		return nil
	}
	undo := func(ctx context.Context) error {
		untold = false
		switch err := m.Undo(ctx, to); {
		case untold:
			return errors.New("a cell was not told")
		case errors.Is(err, mover.ErrHandedOver):
			s.countMove(tenant, to, "past undoing, and finished")
		case err != nil:
			return err
		default:
			s.countMove(tenant, to, "undone")
		}
		return nil
	}
	for s.raging.Err() == nil {
		if undo(s.raging) == nil {
			return nil
		}
		sleep.For(s.raging, pollGap)
	}
	if err := Eventually(s.ctx, RecoveryLimit, undo); err != nil {
		return fmt.Errorf("the move of %s to cell %s could not be ended %w", tenant, to, err)
	}
	return nil
}

func (r *Rig) countMove(tenant, to, outcome string) {
	r.Logf("the move of %s to cell %s was %s", tenant, to, outcome)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Moves[outcome]++
}
