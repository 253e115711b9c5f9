package callee

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/internal/sys/sleep"
	"larchfield.example/unidose/once/onceclient"
)

const (
	// surveyGap is how soon a new token, authority or replica is taken up.
	surveyGap = 5 * time.Second
	// lingerTime lets a client that has been replaced finish its calls.
	lingerTime = time.Minute
)

// Callee is one such service. All that Open returns share its clients, which last until the last of them is closed.
type Callee struct {
	caller string
	system *config.System

	mu    sync.Mutex
	users int
	// stop ends watch.
	stop  context.CancelFunc
	known addressBook
	// scout takes every known address for one cell's, since any replica can describe the service. worker goes by that description.
	scout, worker *client
}

// New takes the id of the deployment that calls.
func New(caller string, system *config.System) *Callee {
	return &Callee{caller: caller, system: system, known: addressBook{Named: system.Address}}
}

// RememberIn keeps the replicas' addresses in that folder, for the day when the one that is named does not answer.
func (c *Callee) RememberIn(dir string) { c.known.open(dir, c.system.Label()) }

// A client is one with the options that it was made with.
type client struct {
	*onceclient.Client
	onceclient.Options
}

func newClient(options onceclient.Options) (*client, error) {
	made, err := onceclient.New(options)
	if err != nil {
		return nil, err
	}
	return &client{made, options}, nil
}

func (c *client) has(o onceclient.Options) bool {
	return c != nil && c.Token == o.Token && c.Words == o.Words && reflect.DeepEqual(c.Options.Cells, o.Cells) && sameTLS(c.TLS, o.TLS)
}

func sameTLS(a, b *tls.Config) bool {
	return a.RootCAs.Equal(b.RootCAs) && slices.EqualFunc(a.Certificates, b.Certificates, func(a, b tls.Certificate) bool { return a.Leaf.Equal(b.Leaf) })
}

func (c *client) closeAfter(wait time.Duration) {
	if c != nil {
		time.AfterFunc(wait, c.Close)
	}
}

func (c *Callee) hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users++; c.users == 1 {
		var held context.Context
		held, c.stop = context.WithCancel(context.Background())
		go c.watch(held)
	}
}

func (c *Callee) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.users--; c.users == 0 {
		c.stop()
		c.scout.closeAfter(0)
		c.worker.closeAfter(0)
		c.scout, c.worker = nil, nil
	}
}

// watch leaves errors to the calls, which meet them too.
func (c *Callee) watch(held context.Context) {
	for sleep.For(held, surveyGap) {
		ctx, cancel := context.WithTimeout(held, surveyGap)
		_, _ = c.survey(ctx)
		cancel()
	}
}

// route is for a system that is open.
func (c *Callee) route() *client {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.worker
}

// A description is the part of a service's placement that a caller needs.
type description struct {
	Deployment string              `json:"deployment_id"`
	AnsweredBy string              `json:"answered_by"`
	Cells      map[string][]string `json:"cells"`
	Words      onceclient.Words    `json:"api_words"`
	Roles      []access.Role       `json:"token_roles"`
}

const placementPath = "/v1/placement"

// survey reads the files and asks the service anew, and brings the worker up to date. It returns the service's id.
func (c *Callee) survey(ctx context.Context) (id string, err error) {
	options := onceclient.Options{Connections: 1}
	if options.Token, err = c.system.ReadToken(); err != nil {
		return "", err
	}
	if options.TLS, err = c.system.TLS.Load(); err != nil {
		return "", fmt.Errorf("its authority: %w", err)
	}
	options.Cells = [][]string{c.known.all()}
	scout, err := c.clientFor(ctx, &c.scout, options, nil)
	if err != nil {
		return "", err
	}
	found, err := c.describe(ctx, scout)
	if err != nil {
		return "", err
	}
	options.Cells, options.Words = nil, found.Words
	for _, cell := range slices.Sorted(maps.Keys(found.Cells)) {
		options.Cells = append(options.Cells, found.Cells[cell])
	}
	c.known.replace(slices.Concat(options.Cells...))
	_, err = c.clientFor(ctx, &c.worker, options, func(worker *client) error {
		if err := worker.DoInCell(ctx, found.Cells[found.AnsweredBy][0], http.MethodGet, placementPath, nil, nil); err != nil {
			return fmt.Errorf("its replicas can't be reached at the addresses in its own configuration: %w", err)
		}
		return nil
	})
	return found.Deployment, err
}

func (c *Callee) describe(ctx context.Context, scout *client) (found description, err error) {
	err = scout.Do(ctx, http.MethodGet, placementPath, nil, &found)
	switch problem, answered := errors.AsType[*onceclient.Problem](err); {
	case answered && problem.Status == http.StatusUnauthorized:
		return found, fmt.Errorf("the service does not take the token in %s (401)", c.system.TokenFile)
	case answered:
		return found, fmt.Errorf("it does not answer as a service that is built on once: %w", err)
	case err != nil:
		return found, fmt.Errorf("no replica of it serves, or has a certificate from the authority in tls.ca: %w", err)
	case found.Deployment == "" || len(found.Cells[found.AnsweredBy]) == 0:
		return found, errors.New("it is not built on once, or on a release that is too old to be called")
	case !slices.Contains(found.Roles, access.Submitting) || !slices.Contains(found.Roles, access.Reading):
		return found, fmt.Errorf("the token in %s must be able both to submit and to read, or no call could be settled", c.system.TokenFile)
	}
	return found, nil
}

// clientFor returns the client in that place if it has those options. Otherwise it puts one there that has, and has passed any check.
func (c *Callee) clientFor(ctx context.Context, place **client, options onceclient.Options, check func(*client) error) (*client, error) {
	c.mu.Lock()
	held := *place
	c.mu.Unlock()
	if held.has(options) {
		return held, nil
	}
	made, err := newClient(options)
	if err == nil && check != nil {
		err = check(made)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil {
		err = ctx.Err() // That of watch ends with the last user.
	}
	if err != nil || (*place).has(options) {
		made.closeAfter(0)
		return *place, err
	}
	(*place).closeAfter(lingerTime)
	*place = made
	return made, nil
}
