package replicad

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/node/store"
	"larchfield.example/unidose/internal/node/transport"
	"larchfield.example/unidose/internal/sys/sleep"
)

// A replica lends its files before it has opened its own disk. So five that are all damaged can mend each other.

const (
	maxLoanBytes = 1 << 20
	// The gap between two tries grows, since each may read and write a whole segment.
	firstBorrowGap, maxBorrowGap = 100 * time.Millisecond, 5 * time.Second
)

// borrow is a store.Borrower. It waits for as long as a silent peer may have the only other copy.
func (n *Node) borrow(ctx context.Context, file string, mend func(copies []io.ReaderAt) error) error {
	for gap := firstBorrowGap; ; gap = min(2*gap, maxBorrowGap) {
		lenders := n.dialLenders(ctx, file)
		var copies []io.ReaderAt
		for _, l := range lenders {
			copies = append(copies, l)
		}
		err := mend(copies)
		for _, l := range lenders {
			l.conn.Close()
		}
		if !errors.Is(err, archive.ErrUnmended) || isHopeless(lenders, len(n.cell.Replicas)-1) {
			return err
		}
		if gap == firstBorrowGap {
			slog.Warn("a file is damaged, so this replica waits for a peer with a sound copy; start the others", "file", file)
		}
		if err := sleep.OrCause(ctx, gap); err != nil {
			return err
		}
	}
}

// isHopeless reports whether every peer has given what it has, or the cell serves without this file.
// A peer that has all of the file and can't mend it is damaged too, even if it serves, and could catch nobody up.
func isHopeless(lenders []*lender, peers int) bool {
	switch {
	case slices.ContainsFunc(lenders, func(l *lender) bool { return l.broken != nil }):
		return false
	case len(lenders) == peers:
		return true
	case slices.ContainsFunc(lenders, func(l *lender) bool { return !l.short }):
		return false
	}
	return slices.ContainsFunc(lenders, func(l *lender) bool { return l.serving })
}

func (n *Node) dialLenders(ctx context.Context, file string) []*lender {
	lenders := make([]*lender, len(n.cell.Replicas))
	var dialing sync.WaitGroup
	for i, peer := range n.cell.Replicas {
		peer = n.Deployment().Latest(peer)
		if uint64(i+1) == n.id {
			continue
		}
		dialing.Go(func() {
			if conn, err := transport.Dial(ctx, n.identity, peer.Machine(), peer.Peer, transport.Loan); err == nil {
				lenders[i] = &lender{conn: conn, file: file}
			}
		})
	}
	dialing.Wait()
	return slices.DeleteFunc(lenders, func(l *lender) bool { return l == nil })
}

// A lender is one peer's copy of a file.
type lender struct {
	conn    *transport.Conn
	file    string
	serving bool
	// short says that it lacks some of what was asked for.
	short  bool
	broken error
}

func (l *lender) ReadAt(into []byte, at int64) (read int, err error) {
	for l.broken == nil && read < len(into) {
		l.conn.Send(&wire.LoanRequest{File: l.file, At: at + int64(read), Bytes: uint64(len(into) - read)})
		loan := &wire.Loan{}
		if l.broken = l.conn.Receive(loan); l.broken != nil {
			break
		}
		if l.serving = loan.Serving; len(loan.Contents) == 0 {
			l.short = true
			return read, io.EOF
		}
		read += copy(into[read:], loan.Contents)
	}
	return read, l.broken
}

func (n *Node) lend(conn *transport.Conn) {
	var file io.ReaderAt // A connection is for one file.
	for request := new(wire.LoanRequest); conn.Receive(request) == nil; request.Reset() {
		if file == nil {
			file = store.Lend(n.member(n.id).Data, request.File)
		}
		contents := make([]byte, min(request.Bytes, maxLoanBytes))
		read, _ := file.ReadAt(contents, request.At) // The borrower tries another.
		loan := &wire.Loan{Contents: contents[:read]}
		if n.started.Load() {
			n.loop.Call(func() { loan.Serving = n.core.Status().Serving })
		}
		conn.Send(loan)
	}
}

// Mended reports whether the replica had to mend its disk as it started.
func (n *Node) Mended() bool { return n.store.Mended() }

// KeepsDamaged reports whether a disk that was set aside is still in the data folder.
func (n *Node) KeepsDamaged() bool { return n.store.KeepsDamaged() }
