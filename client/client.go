// Package client places pharmacy orders with a unidose deployment.
//
// A Client keeps HTTP/2 connections to every replica, spreads requests over
// them, and resends a request elsewhere when its replica refuses it, dies or
// falls silent. Resending an order never releases a second dose.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Options says where a deployment is and how to reach it.
type Options struct {
	// Cells lists, for one cell or more, the https://HOST:PORT of each replica. The
	// client learns of the others when it is redirected.
	Cells [][]string
	Token string
	// TLS holds the deployment's certificate authority.
	TLS *tls.Config
	// Connections is how many are kept to each replica. The default is 2.
	Connections int
	// Silence is how long a replica may send nothing, not even the answer to a
	// ping, before its requests go elsewhere. The default is 350 ms. Keep it
	// above twice the round trip.
	Silence time.Duration
}

// Client is safe for use by many goroutines.
type Client struct {
	queues        sync.Map // of *queue, by hospital
	authorization string
	options       Options
	directory     atomic.Pointer[directory]
	homes         sync.Map // hospital → *cell, as learnt from redirects

	// changing is held to replace the directory, and to start or stop connecting.
	changing sync.Mutex
	// learning lets one redirected request ask for the placement, and others wait.
	learning sync.Mutex
	askedAt  time.Time

	closed  context.Context
	close   context.CancelFunc
	keepers sync.WaitGroup
}

// New returns a client that connects in the background until it is closed.
func New(options Options) (*Client, error) {
	if len(options.Cells) == 0 {
		return nil, errors.New("client: no cells")
	}
	options.Connections = cmp.Or(max(options.Connections, 0), 2)
	options.Silence = cmp.Or(options.Silence, 350*time.Millisecond)
	given := &directory{replicas: map[string]*replica{}}
	for _, urls := range options.Cells {
		if _, err := given.addCell(urls, options.Connections); err != nil {
			return nil, err
		}
	}
	if len(given.replicas) != len(slices.Concat(options.Cells...)) {
		return nil, errors.New("client: a replica is listed twice")
	}
	c := &Client{authorization: "Bearer " + options.Token, options: options}
	c.directory.Store(given)
	c.closed, c.close = context.WithCancel(context.Background())
	for _, cell := range given.cells {
		c.connect(cell)
	}
	return c, nil
}

// Warm waits until every connection has been tried once, or ctx ends. It is
// optional, and keeps handshakes out of the first requests' waits.
func (c *Client) Warm(ctx context.Context) {
	for _, cell := range c.directory.Load().cells[:len(c.options.Cells)] {
		for _, replica := range cell.replicas {
			replica.warm(ctx)
		}
	}
}

// Close ends the connections, and with them any request in progress.
func (c *Client) Close() {
	c.changing.Lock()
	c.close()
	c.changing.Unlock()
	c.keepers.Wait()
}

// Place sends an order, again and again if need be, and returns its final
// record: dispensed, rejected or failed. A *Problem means that the order was
// not admitted by this request. After any other error the order's fate is
// unknown: place the same order again.
func (c *Client) Place(ctx context.Context, order Order) (Record, error) {
	body := struct {
		Patient   string    `json:"patient"`
		Cabinet   string    `json:"cabinet"`
		Drug      string    `json:"drug"`
		Quantity  int       `json:"quantity"`
		OrderedAt time.Time `json:"ordered_at"`
	}{order.Patient, order.Cabinet, order.Drug, order.Quantity, order.OrderedAt}
	for {
		began := time.Now()
		var record Record
		err := c.Do(ctx, http.MethodPut, orderPath(order.Hospital, order.OrderID), &body, &record)
		if problem, ok := errors.AsType[*Problem](err); ok && problem.Order != nil && problem.Order.State == Failed {
			return *problem.Order, nil
		}
		if err != nil {
			return Record{}, err
		}
		if record.State.Final() {
			return record, nil
		}
		// A replica that is shutting down may answer "pending" without waiting.
		if err := c.pause(ctx, minBackoff-time.Since(began)); err != nil {
			return Record{}, fmt.Errorf("the order is still %s: %w", record.State, err)
		}
	}
}

// Get returns an order's record, in any state. An unknown order is a *Problem
// with status 404.
func (c *Client) Get(ctx context.Context, hospital, orderID string) (Record, error) {
	var record Record
	err := c.Do(ctx, http.MethodGet, orderPath(hospital, orderID), nil, &record)
	return record, err
}

// Doses returns a patient's doses of the last 24 hours.
func (c *Client) Doses(ctx context.Context, hospital, patient string) (Doses, error) {
	var doses Doses
	path := hospitalsPath + url.PathEscape(hospital) + "/patients/" + url.PathEscape(patient) + "/doses"
	err := c.Do(ctx, http.MethodGet, path, nil, &doses)
	return doses, err
}

// Status asks the replica at the given URL, once, for its own view.
func (c *Client) Status(ctx context.Context, replicaURL string) (Status, error) {
	var status Status
	err := c.DoAt(ctx, replicaURL, http.MethodGet, "/v1/status", nil, &status)
	return status, err
}

const hospitalsPath = "/v1/hospitals/"

func orderPath(hospital, orderID string) string {
	return hospitalsPath + url.PathEscape(hospital) + "/orders/" + url.PathEscape(orderID)
}
