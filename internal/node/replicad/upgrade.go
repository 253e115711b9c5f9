package replicad

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/setup/keys"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A disk of an earlier format converts by itself if it was part of its cell's clean stop. One that was not
// can't tell whether the whole cell was killed, or the others stopped cleanly without it. The last
// entries of a killed cell are on such disks alone. So the replica touches nothing, and asks its peers:
//
//   - Three have converted theirs, and one has got as far as this disk. It is then emptied, and catches up.
//   - Three of the five can't convert. Nothing but the previous build can help, so it stops.
//   - Otherwise it goes on asking.
//
// A damaged disk waits likewise, since only the previous build can mend it. It is set aside, and not emptied.

const (
	upgradeQuorum      = 3
	upgradeQuestionGap = 250 * time.Millisecond
	// upgradeLinger lets the peers hear from a replica that gives up, so that they give up too.
	upgradeLinger = 2 * time.Second

	wayBack = "The disk is as it was. Start the replicas that say this on the previous build, wait until the cell serves, " +
		"stop the whole cell with SIGTERM, and then start this build"
)

// Upgrade comes before Start, and returns at once unless the replica's disk is of an earlier format.
// After an error the process must end.
func Upgrade(ctx context.Context, deployment *config.Deployment, name string, identity *keys.Identity) error {
	cell, id, err := deployment.Replica(name)
	if err != nil {
		return err
	}
	// A disk that has failed may never return, and to end in the middle loses nothing.
	ctx, finish := context.WithCancelCause(ctx)
	done := errors.New("upgraded")
	go func() {
		options := StoreOptions(deployment, cell.Replicas[id-1], func(err error) {
			if !errors.Is(err, replica.ErrDamaged) { // The read that met damage fails too, and the disk is set aside.
				finish(err)
			}
		})
		err := store.Upgrade(options, cell.Name, deployment.App.Rules, func(disk engine.Disk, checkpoint *wire.Checkpoint) error {
			_, err := engine.Restore(cell.Name, deployment.App.Rules, disk, checkpoint.GetEngine())
			if errors.Is(err, engine.ErrDecidedDifferently) {
				return fmt.Errorf("%w, so let the tasks in flight finish first", err)
			}
			return err
		})
		if unclean, ok := errors.AsType[*store.UncleanError](err); ok {
			if err = awaitUpgradedPeers(ctx, cell, id, identity, unclean, unclean.LastIndex); err == nil {
				slog.Warn("the cell was upgraded without this replica, so it empties its disk and catches up from its peers")
				err = store.Abandon(options)
			}
		} else if damage := err; errors.Is(damage, replica.ErrDamaged) {
			if err = awaitUpgradedPeers(ctx, cell, id, identity, damage, 0); err == nil {
				err = store.GiveUp(options, damage)
			}
		}
		if err != nil {
			finish(err)
		}
		finish(done)
	}()
	if <-ctx.Done(); context.Cause(ctx) != done {
		return fmt.Errorf("%s can't be upgraded: %w. %s", cell.Replicas[id-1].Data, context.Cause(ctx), wayBack)
	}
	return nil
}

// awaitUpgradedPeers returns nil once the cell has no more need of a disk that can't be converted.
func awaitUpgradedPeers(ctx context.Context, cell *config.Cell, id uint64, identity *keys.Identity, obstacle error, lastIndex uint64) error {
	listener, err := net.Listen("tcp", config.ListenAddress(cell.Replicas[id-1].Peer))
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go transport.Serve(ctx, listener, identity, func(conn *transport.Conn) {
		if conn.Protocol == transport.Upgrade {
			conn.Send(&wire.Upgraded{Unclean: true})
		}
	})

	for saidAt := (time.Time{}); ctx.Err() == nil; sleep.For(ctx, upgradeQuestionGap) {
		if time.Since(saidAt) > time.Minute {
			slog.Warn(obstacle.Error() + ", so this replica waits for three upgraded peers. " +
				"There will be none if the cell was killed, or still runs the previous build. " + wayBack)
			saidAt = time.Now()
		}
		switch covered, hopeless := judgeUpgrade(askUpgraded(ctx, cell, id, identity), lastIndex); {
		case covered:
			return nil
		case hopeless:
			sleep.For(ctx, upgradeLinger)
			return fmt.Errorf("%v, and two or more peers can't convert theirs either", obstacle)
		}
	}
	return ctx.Err()
}

// judgeUpgrade is given the peers' answers.
func judgeUpgrade(answers []*wire.Upgraded, lastIndex uint64) (covered, hopeless bool) {
	upgraded, unclean, furthest := 0, 1, uint64(0)
	for _, answer := range answers {
		if answer.GetUnclean() {
			unclean++
		} else if answer.GetApplied() > 0 {
			upgraded, furthest = upgraded+1, max(furthest, answer.Applied)
		}
	}
	return upgraded >= upgradeQuorum && furthest >= lastIndex, unclean >= upgradeQuorum
}

func askUpgraded(ctx context.Context, cell *config.Cell, id uint64, identity *keys.Identity) (answers []*wire.Upgraded) {
	ctx, cancel := context.WithTimeout(ctx, upgradeLinger)
	defer cancel()
	heard := make(chan *wire.Upgraded)
	for i, peer := range cell.Replicas {
		go func() {
			answer := &wire.Upgraded{}
			if uint64(i+1) != id {
				if conn, err := transport.Dial(ctx, identity, peer.Machine(), peer.Peer, transport.Upgrade); err == nil {
					_ = conn.Receive(answer) // Silence counts for nothing.
					conn.Close()
				}
			}
			heard <- answer
		}()
	}
	for range cell.Replicas {
		answers = append(answers, <-heard)
	}
	return answers
}

// tellUpgraded answers a peer that can't convert its disk.
func (n *Node) tellUpgraded(conn *transport.Conn) {
	answer := &wire.Upgraded{}
	n.loop.Call(func() {
		if status := n.core.Status(); status.DiskLoss == "" {
			answer.Applied = status.Applied
		}
	})
	conn.Send(answer)
}
