// Package onceclient is the Go client of any application that is built on package once.
//
// A Client keeps HTTP/2 connections to every replica, prefers the leader while that
// is ready and quick, and resends a request elsewhere when its replica refuses it, dies or falls silent.
// Resending a request never makes a second task. See [Submit].
package onceclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/segmentio/encoding/json"
)

// Options says where a deployment is and how to reach it.
type Options struct {
	// Cells lists, for one cell or more, the https://HOST:PORT of each replica. The
	// client learns of the others when it is redirected, or asks something of every cell.
	Cells [][]string
	// Token may have space around it, as it does in a file.
	Token string
	// TLS holds the deployment's certificate authority.
	TLS *tls.Config
	// Connections is how many are kept to each replica. Each has room for about 8,000 waiting
	// requests, and is used only if those before it are full or broken. The default is 2.
	Connections int
	// OneByOne sends each task in a request of its own, and not as a line of a stream.
	//
	// No gain was measured. It is off because a stream is cheaper: the replicas' door took 71 to 110
	// µs a task with one, and 188 to 241 without, on a busy machine. Turn it on to measure plain
	// requests. A proxy that can't pass a stream does not call for it, since the client then sends
	// those by itself. See journal/streams.md.
	OneByOne bool
	// Silence is how long a replica may send nothing, not even the answer to a
	// ping, before its requests go elsewhere. The default is 350 ms. Keep it
	// above twice the round trip. The replicas of a cell that has lately said that
	// it is overloaded are given 16 times as long.
	Silence time.Duration
	// Stragglers, unless zero, is how long a list of every cell's doubts or incidents waits for
	// the other cells once one has answered.
	//
	// A dead cell then does not hold the list up until the context ends. That gain was not measured,
	// and the journal does not say why the default is zero. Set it if there are several cells and a
	// person waits for the list, as the commands do. See journal/bugs/R8-dead-cell-stops-reconcile.md.
	Stragglers time.Duration
	// Words are needed only if the application has words of its own.
	Words Words
}

// Words are the application's names for a tenant, a task and its subject, which appear in its paths
// and its JSON. The defaults are "tenant" and "task".
type Words struct{ Tenant, Task, Subject string }

// Client is safe for use by many goroutines.
type Client struct {
	authorization string
	options       Options
	// A task's path is tenantsPath, its tenant, tasksPath and its id.
	tenantsPath, tasksPath string
	// Its line has lineStart before its tenant, and lineMiddle before its id.
	lineStart, lineMiddle string
	directory             atomic.Pointer[directory]
	homes                 sync.Map // tenant → *cell, as learnt from redirects
	deployed              sync.Map // Its keys are CellsDeployed.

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
	options.Token = strings.TrimSpace(options.Token)
	if strings.ContainsFunc(options.Token, unicode.IsControl) {
		return nil, errors.New("client: the token has a line break or another control character inside it")
	}
	options.Connections = cmp.Or(max(options.Connections, 0), 2)
	options.Silence = cmp.Or(options.Silence, 350*time.Millisecond)
	options.Words = Words{cmp.Or(options.Words.Tenant, "tenant"), cmp.Or(options.Words.Task, "task"), cmp.Or(options.Words.Subject, "subject")}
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
	c.tenantsPath, c.tasksPath = "/v1/"+options.Words.Tenant+"s/", "/"+options.Words.Task+"s/"
	c.lineStart, c.lineMiddle = "{"+string(json.Escape(options.Words.Tenant))+":", ","+string(json.Escape(options.Words.Task+"_id"))+":"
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
