package recovery

import (
	"context"
	"net/http"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/once/onceclient"
)

// Remote is the ReplayCells of a running deployment.
type Remote struct{ mover.Remote }

// Attempts implements ReplayCells.
func (r Remote) Attempts(ctx context.Context, name, system string, after uint64, parked string) (onceclient.CallAttempts, error) {
	cell, err := r.Deployment.Cell(name)
	if err != nil {
		return onceclient.CallAttempts{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	return operator.ListAttempts(ctx, r.Client, cell.Replicas[0].URL(), system, after, parked)
}

// Replay implements ReplayCells.
func (r Remote) Replay(ctx context.Context, cell string, step *wire.ReplayStep) error {
	return r.Send(ctx, cell, http.MethodPost, "/v1/replay", step)
}

// Act implements ReplayCells.
func (r Remote) Act(ctx context.Context, cell string, act *wire.Act) error {
	return r.Send(ctx, cell, http.MethodPost, "/v1/acts", act)
}

// Acts implements ReplayCells.
func (r Remote) Acts(ctx context.Context, name string) ([]*wire.Act, error) {
	cell, err := r.Deployment.Cell(name)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	return operator.Acts(ctx, r.Client, cell)
}
