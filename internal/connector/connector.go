// Package connector speaks to outside systems. Nothing in it ever retries.
package connector

import "unidose/internal/wire"

// Connection is one connection to an outside system.
type Connection interface {
	// Send queues calls, to be written in order and at most once. It never waits.
	Send(votes []*wire.Vote)
	// Receive waits for the next reply. After an error, there are no more.
	Receive() (*wire.Reply, error)
	// Close never waits.
	Close()
}
