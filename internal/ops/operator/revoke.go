package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

// revocationsPerAct keeps an act below the API's limit on a body.
const revocationsPerAct = 128

// Revoking asks to end every key of some nodes but the one that each was last issued.
type Revoking struct {
	Nodes []string
	Why   string
	// Force goes ahead even if that would stop a cell, or leave a system with no shim.
	Force bool
	// Patience is for the nodes to take up their keys, and again for the cells to answer.
	Patience time.Duration
}

// Revoke records the revocation in the deployment's folder and bundles, and then in
// every cell's log. It is safe to repeat.
func Revoke(ctx context.Context, deployment *config.Deployment, token string, asked Revoking) error {
	authority, err := keys.LoadAuthority(deployment.Dir)
	if err != nil {
		return err
	}
	revocations, err := authority.RevokeEarlier(asked.Nodes...)
	if err != nil {
		return err
	}
	// This client already refuses the keys that are to go, so it never hands the token
	// to a thief who poses as a replica.
	trust, err := keys.Trusting(deployment.Dir, revocations...)
	if err != nil {
		return err
	}
	replicas, err := ConnectWith(deployment, onceclient.Options{Token: token, TLS: trust, Connections: 1})
	if err != nil {
		return err
	}
	defer replicas.Close()
	if !asked.Force {
		survives := func(held holdings) error { return checkSurvival(deployment, held, revocations) }
		if err := awaitHoldings(ctx, deployment, replicas, asked.Patience, survives); err != nil {
			return fmt.Errorf("nothing was revoked: %w\nGive the nodes their current keys first, or use --force", err)
		}
	}

	if err := recordRevocations(deployment, authority, revocations); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, asked.Patience)
	defer cancel()
	var telling errgroup.Group
	for _, cell := range deployment.Cells {
		telling.Go(func() error { return tellRevocations(ctx, replicas, &cell, revocations, asked.Why) })
	}
	if err := telling.Wait(); err != nil {
		return fmt.Errorf("the revocation is in %s, which nodes obey once they have it, but not yet in every log: %w", keys.RevokedFile(deployment.Dir), err)
	}
	return nil
}

// RevokeReplaced ends the earlier keys of each node that runs on its current one, which so loses nothing. It tells
// only that cell, and returns the nodes. The other cells get the revocations from the folder as they are unfenced.
func RevokeReplaced(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, cell *config.Cell, why string) (nodes []string, err error) {
	authority, err := keys.LoadAuthority(deployment.Dir)
	if err != nil {
		return nil, err
	}
	held, _ := askHoldings(ctx, deployment, replicas) // A node that is silent may have only an earlier key.
	revocations, err := authority.RevokeEarlier(slices.Sorted(maps.Keys(held))...)
	if err != nil {
		return nil, err
	}
	revocations = slices.DeleteFunc(revocations, func(r *wire.Revocation) bool { return held[r.Node].Generation < r.Below })
	for _, revocation := range revocations {
		nodes = append(nodes, revocation.Node)
	}
	if err := recordRevocations(deployment, authority, revocations); err != nil {
		return nil, err
	}
	return slices.Compact(nodes), tellRevocations(ctx, replicas, cell, revocations, why)
}

func recordRevocations(deployment *config.Deployment, authority *keys.Authority, revocations []*wire.Revocation) error {
	if err := authority.Record(revocations); err != nil {
		return err
	}
	_, err := layout.WriteBundles(deployment)
	return err
}

func tellRevocations(ctx context.Context, replicas *onceclient.Client, cell *config.Cell, revocations []*wire.Revocation, why string) error {
	for some := range slices.Chunk(revocations, revocationsPerAct) {
		act := &wire.Act{Why: why, Kind: &wire.Act_RevokeKeys{RevokeKeys: &wire.Revocations{List: some}}}
		if err := Act(ctx, replicas, cell, act); err != nil {
			return err
		}
	}
	return nil
}

// checkSurvival complains if a cell that the revocations concern would be left without a
// majority, or such a system without a shim. A node that does not answer, or is still
// recovering, counts as lost.
func checkSurvival(deployment *config.Deployment, held holdings, revocations []*wire.Revocation) error {
	below := map[string]uint64{}
	for _, r := range revocations {
		below[r.Node] = r.Below
	}
	var problems []error
	need := func(group string, names []string, needed int) {
		concerned := slices.ContainsFunc(names, func(name string) bool { return below[name] > 0 })
		left := slices.DeleteFunc(names, func(name string) bool {
			return held[name] == nil || held[name].Recovering || held[name].Generation < below[name]
		})
		if concerned && len(left) < needed {
			problems = append(problems, fmt.Errorf("%s would be left with %d working nodes %v, and needs %d", group, len(left), left, needed))
		}
	}
	for _, cell := range deployment.Cells {
		var names []string
		for _, replica := range cell.Machines() {
			names = append(names, replica.Name)
		}
		need("cell "+cell.Name, names, config.CellSize/2+1)
	}
	for _, system := range deployment.Systems {
		var names []string
		for _, shim := range system.Shims {
			names = append(names, shim.Name)
		}
		need("the system "+system.Name, names, 1)
	}
	return errors.Join(problems...)
}
