package replicad

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/sys/sleep"
)

const (
	// snapshotBytesPerSecond leaves the leader's disk and network to the tasks.
	snapshotBytesPerSecond = 64 << 20
	snapshotBurstBytes     = 256 << 10
	// snapshotGap keeps a peer that can't take one from being sent them back to back. It also
	// lets a peer that has taken one acknowledge it first. Raft would otherwise go on from the
	// checkpoint that it first meant to send, find that the log has moved on, and send another.
	snapshotGap = 500 * time.Millisecond
)

func (n *Node) sendSnapshot(send replica.SnapshotSend) {
	peer, started := n.Deployment().Latest(n.member(send.To)), time.Now()
	conn, err := transport.Dial(n.ctx, n.identity, peer.Machine(), peer.Peer, transport.Snapshot)
	if err == nil {
		err = n.streamSnapshot(conn, send)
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

func (n *Node) streamSnapshot(conn *transport.Conn, send replica.SnapshotSend) error {
	conn.SetPatience(send.Patience)
	conn.Send(send.Offer)
	undecided, choosing := context.WithCancel(n.ctx)
	defer choosing()
	go n.postponeWhile(undecided, send)
	if err := n.store.SendSnapshot(pacedWriter{n.ctx, conn, rate.NewLimiter(snapshotBytesPerSecond, snapshotBurstBytes)}, choosing); err != nil {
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

// postponeWhile asks on the loop, so that no checkpoint can come between the question and its effect.
func (n *Node) postponeWhile(undecided context.Context, send replica.SnapshotSend) {
	for sleep.For(undecided, time.Second/2) {
		n.loop.Post(func() {
			if undecided.Err() == nil {
				n.core.SnapshotPostponed(send)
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
	snapshot, err := n.store.ReceiveSnapshot(conn)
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
	if n.withEngine(func() {
		n.core.SnapshotReceived(from, offer, snapshot.Checkpoint, install)
		n.core.WithEngine(n.followEngine)
	}) {
		conn.Send(offer) // If this is lost, the leader finds out by asking.
	}
}
