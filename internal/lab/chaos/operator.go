package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// operatorPatience is how long the operator waits for a cell that is under attack.
const operatorPatience = 5 * time.Second

// reconcileAmidFaults is the contract's routine at the worst of times: under
// load, with shims that may be paused or cut off, and given up half way if the
// cell stays away.
func reconcileAmidFaults(s *strike) error {
	system, err := s.Deployment.System(s.targets[0].System)
	if err != nil {
		return err
	}
	listing, cancel := context.WithTimeout(s.raging, operatorPatience)
	defer cancel()
	doubts, _ := s.Client.Doubts(listing, system.Name) // With no list, nothing is attested.
	if err := s.whileDown(system.Standin.Name, func() error { return nil }); err != nil {
		return err
	}
	settling, cancel := context.WithTimeout(s.raging, operatorPatience)
	defer cancel()
	if err := s.reconcile(settling, system, doubts); settling.Err() == nil {
		return err
	}
	return nil
}

// clearDoubts reconciles until no system has any. Nothing else may be acting on
// the nodes.
func (r *Rig) clearDoubts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, RecoveryLimit)
	defer cancel()
	var operators errgroup.Group
	for _, name := range r.Deployment.App.Systems() {
		system, _ := r.Deployment.System(name) // Every deployment has each, and its instances share their nodes.
		operators.Go(func() error {
			for {
				doubts, err := r.Client.Doubts(ctx, system.Name)
				if err == nil && len(doubts) == 0 {
					return nil
				}
				if err == nil {
					err = r.restartGently(ctx, system)
				}
				if err == nil {
					err = r.reconcile(ctx, system, doubts)
				}
				if err != nil {
					return fmt.Errorf("clearing the doubts of %s: %w", system.Name, err)
				}
			}
		})
	}
	return operators.Wait()
}

// restartGently stops the shims first. Under load, a restart would otherwise
// leave new calls in doubt each time.
func (r *Rig) restartGently(ctx context.Context, system *config.System) error {
	var errs []error
	for _, shim := range system.Shims {
		errs = append(errs, r.Cluster.Stop(shim.Name))
	}
	errs = append(errs, r.Cluster.Kill(system.Standin.Name), r.startNode(ctx, system.Standin.Name))
	for _, shim := range system.Shims {
		errs = append(errs, r.Cluster.Start(shim.Name))
	}
	return errors.Join(errs...)
}

// reconcile covers every instance that the system's stand-in plays.
func (r *Rig) reconcile(ctx context.Context, system *config.System, listedBeforeRestart []onceclient.Doubt) error {
	var operators errgroup.Group
	for _, instance := range r.Deployment.Played(system.Standin.Name) {
		operators.Go(func() error { return r.reconcileInstance(ctx, instance, listedBeforeRestart) })
	}
	return operators.Wait()
}

func (r *Rig) reconcileInstance(ctx context.Context, system *config.System, listedBeforeRestart []onceclient.Doubt) error {
	log, err := os.Open(system.ActionLog())
	if err != nil {
		return err
	}
	defer log.Close()
	began := time.Now()
	tally, err := operator.NewReconciliation(r.Deployment, system, log, listedBeforeRestart).Run(ctx, r.Client)
	r.Logf("reconciled %s in %v: %v", system.Label(), time.Since(began).Round(time.Millisecond), tally)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Performed += tally.Performed
	r.report.Void += tally.Void
	return err
}
