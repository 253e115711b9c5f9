package replicad

import (
	"context"
	"errors"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/dump"
	"larchfield.example/unidose/internal/node/migrate"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// dumpBytesPerSecond leaves the replica's processor, disk and network to the tasks.
	dumpBytesPerSecond = 64 << 20
	checkpointPollGap  = 20 * time.Millisecond
	checkpointPatience = 20 * time.Second
)

// Dump waits for a checkpoint with all that the replica has applied. It then calls use with that one's head, and a way to cut it into pieces.
func (n *Node) Dump(ctx context.Context, use func(dump.Head, dump.Cutter) error) error {
	state, err := n.awaitCheckpoint(ctx)
	if err == nil {
		defer state.Close()
		err = n.dumpState(ctx, state, use)
	}
	if errors.Is(err, replica.ErrDamaged) {
		n.stop(err)
	}
	return err
}

func (n *Node) awaitCheckpoint(ctx context.Context) (*store.Dumped, error) {
	var applied uint64
	if !n.loop.Call(func() { applied = n.core.Status().Applied }) {
		return nil, errStopped
	}
	ctx, cancel := context.WithTimeoutCause(ctx, checkpointPatience, errors.New("no checkpoint was written in time"))
	defer cancel()
	for sleep.For(ctx, checkpointPollGap) {
		if state, err := n.store.FreezeCheckpoint(applied); state != nil || err != nil {
			return state, err
		}
	}
	return nil, context.Cause(ctx)
}

func (n *Node) dumpState(ctx context.Context, state *store.Dumped, use func(dump.Head, dump.Cutter) error) error {
	head, err := dump.HeadOf(state)
	if err != nil {
		return err
	}
	head.Deployment, head.Cell, head.Replica, head.Format = n.deployment.ID, n.cell.Name, n.member(n.id).Name, migrate.Format
	return use(head, func(head dump.Head, request dump.Request, send func(dump.Piece) error) error {
		return dump.Cut(state, head, request, func(piece dump.Piece) error {
			rested := time.After(time.Duration(piece.Cost()) * time.Second / dumpBytesPerSecond)
			if err := send(piece); err != nil {
				return err
			}
			<-rested
			return ctx.Err()
		})
	})
}
