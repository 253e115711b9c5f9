// Package client places pharmacy orders with a unidose deployment.
//
// A Client keeps HTTP/2 connections to every replica, spreads requests over
// them, and resends a request elsewhere when its replica refuses it, dies or
// falls silent. Resending an order never releases a second dose.
//
// All of that is the work of package onceclient. This package adds the pharmacy's types.
package client

import (
	"context"

	"larchfield.example/unidose/once/onceclient"
)

type (
	// Options says where a deployment is and how to reach it. New fills in its Words.
	Options = onceclient.Options
	// Attempt is one HTTP exchange, or the finding that no replica could be asked.
	Attempt = onceclient.Attempt
)

// ErrClosed ends the requests of a client that was closed.
var ErrClosed = onceclient.ErrClosed

// Client is safe for use by many goroutines.
type Client struct{ generic *onceclient.Client }

// New returns a client that connects in the background until it is closed.
func New(options Options) (*Client, error) {
	options.Words = onceclient.Words{Tenant: "hospital", Task: "order", Subject: "patient"}
	generic, err := onceclient.New(options)
	if err != nil {
		return nil, err
	}
	return Wrap(generic), nil
}

// Wrap makes a Client of a generic one that has the pharmacy's words.
func Wrap(generic *onceclient.Client) *Client { return &Client{generic} }

// Generic returns the client that this one is built on.
func (c *Client) Generic() *onceclient.Client { return c.generic }

// WithObserver returns a context whose requests show every attempt to observe,
// on the goroutine that made the request. observe must not change Body.
func WithObserver(ctx context.Context, observe func(Attempt)) context.Context {
	return onceclient.WithObserver(ctx, observe)
}

// Warm waits until every connection has been tried once, or ctx ends. It is
// optional, and keeps handshakes out of the first requests' waits.
func (c *Client) Warm(ctx context.Context) { c.generic.Warm(ctx) }

// Close ends the connections, and with them any request in progress.
func (c *Client) Close() { c.generic.Close() }

// LearnPlacement asks where the hospitals are, so that even their first requests
// go to the right cell. It is optional: a client that is redirected does the same.
func (c *Client) LearnPlacement(ctx context.Context) error {
	return translate(c.generic.LearnPlacement(ctx))
}

// Cells counts the cells that the client knows.
func (c *Client) Cells() int { return c.generic.Cells() }

// CellOf returns the name of the cell that the hospital was in when the client
// last learnt the placement, or "" if it never has.
func (c *Client) CellOf(hospital string) string { return c.generic.CellOf(hospital) }

// Do calls any JSON route, as [onceclient.Client.Do] does.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	return translate(c.generic.Do(ctx, method, path, in, out))
}

// DoInCell is Do for the cell of the replica at that URL, whatever the path. The
// request must be safe to repeat.
func (c *Client) DoInCell(ctx context.Context, replicaURL, method, path string, in, out any) error {
	return translate(c.generic.DoInCell(ctx, replicaURL, method, path, in, out))
}

// DoAt is Do for one replica, named by its URL. It makes a single attempt.
func (c *Client) DoAt(ctx context.Context, replicaURL, method, path string, in, out any) error {
	return translate(c.generic.DoAt(ctx, replicaURL, method, path, in, out))
}
