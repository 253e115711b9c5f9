package replicad

import "unidose/internal/replica"

type checkpointWrite struct {
	generation uint64
	replica.CheckpointWrite
}

func (n *Node) writeLog() {
	for {
		select {
		case write := <-n.logWrites:
			if err := n.store.WriteLog(write); err != nil {
				n.stop(err)
				return
			}
			n.loop.Queue(n.core.LogWritten)
			n.loop.Turn()
		case <-n.ctx.Done():
			return
		}
	}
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
