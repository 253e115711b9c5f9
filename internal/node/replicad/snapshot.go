package replicad

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/core/pace"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	snapshotBurstBytes = 1 << 20
	// snapshotGap keeps a peer that can't take one from being sent them back to back. It also
	// lets a peer that has taken one acknowledge it first. Raft would otherwise go on from the
	// checkpoint that it first meant to send, find that the log has moved on, and send another.
	snapshotGap = 500 * time.Millisecond
)

func (n *Node) sendSnapshot(send replica.SnapshotSend, copying *pace.Copy) {
	peer, started := n.Deployment().Latest(n.member(send.To)), time.Now()
	conn, err := transport.Dial(n.ctx, n.identity, peer.Machine(), peer.Peer, transport.Snapshot)
	if err == nil {
		err = n.streamSnapshot(conn, send, copying)
		conn.Close()
	}
	if err != nil {
		slog.Warn("could not send a snapshot", "to", peer.Name, "error", err)
	} else {
		slog.Info("sent a snapshot", "to", peer.Name, "took", time.Since(started))
	}
	time.Sleep(snapshotGap)
	n.loop.Post(func() { n.core.SnapshotSent(send, err == nil) })
}

func (n *Node) streamSnapshot(conn *transport.Conn, send replica.SnapshotSend, copying *pace.Copy) error {
	conn.SetPatience(send.Patience)
	conn.Send(send.Offer)
	held := &wire.HeldFiles{}
	if err := conn.Receive(held); err != nil {
		return err
	}
	undecided, choosing := context.WithCancel(n.ctx)
	defer choosing()
	limiter := rate.NewLimiter(rate.Limit(copying.Rate()), snapshotBurstBytes)
	go n.steerWhile(undecided, send, copying, limiter)
	if err := n.store.SendSnapshot(pacedWriter{n.ctx, conn, limiter}, held, choosing); err != nil {
		return err
	}
	time.Sleep(send.Pause)
	var stands bool
	if !n.loop.Call(func() { stands = n.core.StandsBySnapshot() }) || !stands {
		return errors.New("this replica's peers contradict its state, or it has stopped")
	}
	// The offer is repeated to let the peer install the snapshot, and comes back once it has dealt with it.
	conn.Send(send.Offer)
	return conn.Receive(&wire.SnapshotOffer{})
}

// steerWhile sets a snapshot's pace, and postpones it. It asks on the loop, so that no checkpoint can come between the question and its effect.
func (n *Node) steerWhile(undecided context.Context, send replica.SnapshotSend, copying *pace.Copy, limiter *rate.Limiter) {
	for sleep.For(undecided, time.Second/2) {
		n.loop.Post(func() {
			if undecided.Err() == nil {
				n.core.SnapshotPostponed(send)
				copying.Adjust(n.core.Cost().Worst)
				limiter.SetLimit(rate.Limit(copying.Rate()))
			}
		})
	}
}

type pacedWriter struct {
	ctx     context.Context
	to      io.Writer
	limiter *rate.Limiter
}

func (w pacedWriter) Write(p []byte) (int, error) {
	if err := w.limiter.WaitN(w.ctx, min(len(p), snapshotBurstBytes)); err != nil {
		return 0, err
	}
	return w.to.Write(p)
}

func (n *Node) receiveSnapshot(from uint64, conn *transport.Conn) {
	// The last sender may be a leader that froze half way, and has been replaced.
	if last := n.offered.Swap(conn); last != nil {
		last.Close()
	}
	n.receiving.Lock()
	defer n.receiving.Unlock()
	offer := &wire.SnapshotOffer{}
	if conn.Receive(offer) != nil {
		return
	}
	snapshot, err := n.store.ReceiveSnapshot(conn, func(held *wire.HeldFiles) { conn.Send(held) })
	if err != nil {
		slog.Warn("could not receive a snapshot", "from", conn.Name, "error", err)
		return
	}
	defer snapshot.Discard()
	if err := conn.Receive(offer); err != nil {
		slog.Warn("a snapshot's sender did not stand by it", "from", conn.Name, "error", err)
		return
	}
	install := func() error {
		slog.Info("installing a snapshot", "from", conn.Name, "entry", snapshot.Checkpoint.Index)
		return n.store.Install(snapshot)
	}
	var dealtWith bool
	if err := snapshot.WhileSound(func() {
		dealtWith = n.withEngine(func() {
			n.core.SnapshotReceived(from, offer, snapshot.Checkpoint, install)
			n.core.WithEngine(n.followEngine)
		})
	}); err != nil {
		slog.Warn("could not use a snapshot", "from", conn.Name, "error", err)
	} else if dealtWith {
		conn.Send(offer) // If this is lost, the leader finds out by asking.
	}
}
