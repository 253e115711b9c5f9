package replicad

import (
	"context"
	"errors"
	"syscall"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/node/stall"
	"larchfield.example/unidose/internal/node/store"
)

const (
	// lockPatience outlasts a `vouch` that has found this replica not yet listening,
	// and so has opened its disk.
	lockPatience = 10 * time.Second
	lockRetryGap = 20 * time.Millisecond
)

// openStore returns even if the disk fails meanwhile, though store.Open may not.
func (n *Node) openStore(borrow store.Borrower) (replica.Saved, error) {
	options := StoreOptions(n.deployment, n.member(n.id), n.stop)
	options.Borrow = borrow
	var saved replica.Saved
	opened := make(chan error, 1)
	go func() {
		var err error
		for began := time.Now(); ; time.Sleep(lockRetryGap) {
			n.store, saved, err = store.Open(options)
			if !errors.Is(err, syscall.EWOULDBLOCK) || time.Since(began) > lockPatience {
				break
			}
		}
		opened <- err
	}()
	for failed := n.ctx.Done(); ; failed = nil {
		select {
		case err := <-opened:
			return saved, err
		case <-failed:
			// Open mends damage or sets it aside, and must be let to finish that.
			if why := context.Cause(n.ctx); !errors.Is(why, replica.ErrDamaged) {
				return replica.Saved{}, why
			}
		}
	}
}

type checkpointWrite struct {
	generation uint64
	replica.CheckpointWrite
}

func (n *Node) writeLog(write *replica.LogWrite) error {
	began := time.Now()
	if err := n.store.WriteLog(write); err != nil {
		return err
	}
	n.loop.Stalls.Note(stall.Sync, began, time.Now())
	n.loop.Do(n.core.LogWritten)
	return nil
}

func (n *Node) writeCheckpoints() {
	for {
		select {
		case write := <-n.checkpointWrites:
			if err := n.store.WriteCheckpoint(write.generation, write.CheckpointWrite); err != nil {
				n.stop(err)
				return
			}
			n.loop.Post(func() {
				if write.generation == n.store.Generation() {
					n.core.CheckpointWritten()
				}
			})
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *Node) purgeState() {
	for {
		select {
		case <-n.statePurges:
			_ = n.store.PurgeState(n.ctx) // It stops the replica for any error that matters.
		case <-n.ctx.Done():
			return
		}
	}
}
