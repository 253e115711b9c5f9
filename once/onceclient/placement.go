package onceclient

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// learnGap keeps a burst of redirects from becoming a burst of questions.
	learnGap     = 100 * time.Millisecond
	learnTimeout = 2 * time.Second
)

// A directory is the cells that a client knows. It is replaced, never changed.
type directory struct {
	cells    []*cell
	replicas map[string]*replica // by HOST:PORT
	// placement is nil, and named empty, until a replica has been asked.
	placement *placementMap
	named     map[string]*cell
}

// A placementMap says where the tenants are. It may be out of date, which costs a redirect.
type placementMap struct {
	Founding []string `json:"founding"`
	// Cells has the URLs of every cell's replicas.
	Cells map[string][]string `json:"cells"`
	// listed has the cells of the tenants that are not where the hash puts them.
	listed map[string]string
}

// Cell returns "" if the map is empty. The hash is that of the cells' own placement.
func (m *placementMap) Cell(tenant string) string {
	if cell, ok := m.listed[tenant]; ok || len(m.Founding) == 0 {
		return cell
	}
	return m.Founding[xxhash.Sum64String(tenant)%uint64(len(m.Founding))]
}

// addCell returns the cell that has these replicas, which it adds if need be.
func (d *directory) addCell(urls []string, connections int) (*cell, error) {
	if len(urls) == 0 {
		return nil, errors.New("client: a cell has no replicas")
	}
	addresses := make([]string, len(urls))
	for i, text := range urls {
		var err error
		if addresses[i], err = addressOf(text); err != nil {
			return nil, err
		}
		if known := d.replicas[addresses[i]]; known != nil {
			return known.cell, nil
		}
	}
	cell := newCell()
	for _, address := range addresses {
		d.replicas[address] = cell.add(address, connections)
	}
	d.cells = append(d.cells, cell)
	return cell, nil
}

// LearnPlacement asks where the tenants are, so that even their first requests
// go to the right cell. It is optional: a client that is redirected does the same.
func (c *Client) LearnPlacement(ctx context.Context) (err error) {
	for _, cell := range c.directory.Load().cells {
		for _, replica := range cell.replicas {
			if err = c.learnFrom(ctx, replica); err == nil {
				return nil
			}
		}
	}
	return err
}

// Cells counts the cells that the client knows.
func (c *Client) Cells() int { return len(c.directory.Load().cells) }

// CellOf returns the name of the cell that the tenant was in when the client
// last learnt the placement, or "" if it never has.
func (c *Client) CellOf(tenant string) string {
	if where := c.directory.Load().placement; where != nil {
		return where.Cell(tenant)
	}
	return ""
}

// Homes returns where the cell of that replica believes each tenant to be. A cell is sure only of its own.
func (c *Client) Homes(ctx context.Context, replicaURL string) (func(tenant string) (cell string), error) {
	var body json.RawMessage
	if err := c.DoInCell(ctx, replicaURL, http.MethodGet, "/v1/placement", nil, &body); err != nil {
		return nil, err
	}
	where, err := c.decodePlacement(body)
	if err != nil {
		return nil, err
	}
	return where.Cell, nil
}

func (c *Client) decodePlacement(body json.RawMessage) (*placementMap, error) {
	where := &placementMap{}
	return where, errors.Join(json.Unmarshal(body, where), decodeMember(body, c.options.Words.Tenant+"s", &where.listed))
}

func (c *Client) askPlacement(ctx context.Context, from *replica) (*placementMap, error) {
	ctx, cancel := context.WithTimeout(WithObserver(ctx, func(Attempt) {}), learnTimeout)
	defer cancel()
	var body json.RawMessage
	if err := c.DoAt(ctx, "https://"+from.address, http.MethodGet, "/v1/placement", nil, &body); err != nil {
		return nil, err
	}
	return c.decodePlacement(body)
}

// learnFrom also adds the cells that the client was not told of. It is safe to
// give them the token, because they must prove themselves to the same authority.
func (c *Client) learnFrom(ctx context.Context, from *replica) error {
	where, err := c.askPlacement(ctx, from)
	if err != nil {
		return err
	}
	c.changing.Lock()
	defer c.changing.Unlock()
	old := c.directory.Load()
	next := &directory{cells: slices.Clone(old.cells), replicas: maps.Clone(old.replicas), placement: where, named: map[string]*cell{}}
	for _, name := range slices.Sorted(maps.Keys(where.Cells)) {
		if next.named[name], err = next.addCell(where.Cells[name], c.options.Connections); err != nil {
			return err
		}
	}
	c.directory.Store(next)
	return nil
}

// follow notes the cell that a replica has sent the tenant's client to.
func (c *Client) follow(ctx context.Context, tenant string, from *replica, location string) error {
	c.learning.Lock()
	defer c.learning.Unlock()
	owner, unknown := c.cellAt(location)
	if unknown != nil || c.directory.Load().placement == nil && time.Since(c.askedAt) > learnGap {
		err := c.learnFrom(ctx, from)
		c.askedAt = time.Now()
		if unknown != nil && err != nil && unavailable(err) {
			return nil // Another replica will redirect it again, and may be able to say more.
		}
		owner, unknown = c.cellAt(location)
	}
	if unknown != nil {
		return fmt.Errorf("redirected: %w", unknown)
	}
	c.homes.Store(tenant, owner)
	return nil
}

func unavailable(err error) bool {
	problem, ok := errors.AsType[*Problem](err)
	return !ok || problem.Status == http.StatusTooManyRequests || problem.Status >= http.StatusInternalServerError
}

// home is the tenant's cell, or else a guess. The guess changes each round, so
// that one dead cell cannot hide the way to the others.
func (c *Client) home(tenant string, rounds int) *cell {
	known := c.directory.Load()
	if tenant == "" {
		return known.cells[0]
	}
	if home, redirected := c.homes.Load(tenant); redirected {
		return home.(*cell)
	}
	if known.placement != nil {
		if home := known.named[known.placement.Cell(tenant)]; home != nil {
			return home
		}
	}
	return known.cells[rounds%len(known.cells)]
}

// doubt is told that a cell has been unable to answer a tenant's request for some time. The tenant may have left it, and a cell that is
// down can't say so. So the other cells' replicas are asked in turn, one at a time, and their word replaces the redirects.
func (c *Client) doubt(home *cell) {
	if !home.doubting.CompareAndSwap(false, true) {
		return
	}
	var others []*replica
	for _, cell := range c.directory.Load().cells {
		if cell != home {
			others = append(others, cell.replicas...)
		}
	}
	home.doubts++
	go func() {
		defer home.doubting.Store(false)
		if len(others) > 0 && c.learnFrom(c.closed, others[home.doubts%len(others)]) == nil {
			for tenant := range c.homes.Range {
				c.homes.CompareAndDelete(tenant, home)
			}
		}
		_ = c.pause(c.closed, learnGap)
	}()
}

// connect starts a cell's connections. A cell that the client only learnt of gets
// none until it is needed.
func (c *Client) connect(cell *cell) *cell {
	cell.connected.Do(func() {
		c.changing.Lock()
		defer c.changing.Unlock()
		if c.closed.Err() != nil {
			return
		}
		c.keepers.Go(func() { cell.probe(c.closed) })
		c.keepers.Go(func() { c.search(cell) })
		for _, replica := range cell.replicas {
			for _, link := range replica.links {
				c.keepers.Go(func() { link.keep(c.closed, replica, c.options) })
			}
		}
	})
	return cell
}
