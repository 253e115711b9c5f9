package operator

import (
	"context"
	"fmt"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/layout"
	"larchfield.example/unidose/once/onceclient"
)

// Found lets a new cell serve, whose replicas started with no charters. The caller must have the right
// to: see layout.MayFound. It is spent before it is used, so that no crash can leave it for a second use.
func Found(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, cell *config.Cell) error {
	// A cell that is not up, or a token that may not act, costs no charter.
	if _, err := Settings(ctx, replicas, cell); err != nil {
		return err
	}
	if err := layout.SpendCharters(deployment, cell); err != nil {
		return err
	}
	if err := Act(ctx, replicas, cell, &wire.Act{Why: "the cell is new", Kind: &wire.Act_Found{Found: true}}); err != nil {
		return fmt.Errorf("%w. The right to found it is spent. If it is still fenced, only unfence lifts that", err)
	}
	return nil
}
