package onceclient

import (
	"maps"
	"slices"
	"time"
)

// searchGap is how often a client asks where the replicas are, while one of them is missing.
const searchGap = 3 * time.Second

// at returns where the replica is now dialled.
func (r *replica) at() string {
	if moved := r.movedTo.Load(); moved != nil {
		return *moved
	}
	return r.address
}

// isMissing is true too of one that answers and is not ready, as does a machine that has been replaced.
func (r *replica) isMissing() bool {
	conn, _ := r.links[0].current()
	return conn == nil || r.standing.Load().rank >= unready
}

// search finds the cell's replicas that have new addresses, until the client is closed.
func (c *Client) search(cell *cell) {
	for c.pause(c.closed, searchGap) == nil {
		if !slices.ContainsFunc(cell.replicas, (*replica).isMissing) {
			continue
		}
		if from, _, _ := cell.pick(nil, slow, false); from != nil {
			if where, err := c.askPlacement(c.closed, from); err == nil {
				c.readdress(cell, where)
			}
		}
	}
}

// readdress gives each missing replica that the cell no longer lists an address that is new to the client.
// A client that knows the cell only by other addresses, such as a balancer's, stays with those.
func (c *Client) readdress(cell *cell, where *placementMap) {
	c.changing.Lock()
	defer c.changing.Unlock()
	next := *c.directory.Load()
	next.replicas = maps.Clone(next.replicas)
	isDialled := func(address string) bool {
		return slices.ContainsFunc(cell.replicas, func(r *replica) bool { return r.at() == address })
	}
	_, listed := where.cellWith(isDialled)
	spare := slices.DeleteFunc(slices.Clone(listed), isDialled)
	for _, r := range cell.replicas {
		if len(spare) > 0 && r.isMissing() && !slices.Contains(listed, r.at()) {
			r.moveTo(spare[0])
			next.replicas[spare[0]], spare = r, spare[1:]
		}
	}
	c.directory.Store(&next)
}

func (r *replica) moveTo(address string) {
	r.movedTo.Store(&address)
	for _, link := range r.links {
		if conn, _ := link.current(); conn != nil {
			conn.web.Close()
		}
	}
}

// cellWith returns the name and the addresses of the cell that has such an address, if any has.
func (m *placementMap) cellWith(wanted func(address string) bool) (name string, addresses []string) {
	for name, urls := range m.Cells {
		addresses = nil
		for _, text := range urls {
			if address, err := addressOf(text); err == nil {
				addresses = append(addresses, address)
			}
		}
		if slices.ContainsFunc(addresses, wanted) {
			return name, addresses
		}
	}
	return "", nil
}

// cellAt also knows a cell by a replica that the client does not dial.
func (c *Client) cellAt(replicaURL string) (*cell, error) {
	member, unknown := c.replicaAt(replicaURL)
	if unknown == nil {
		return member.cell, nil
	}
	if known := c.directory.Load(); known.placement != nil {
		address, _ := addressOf(replicaURL) // A bad one is no replica's.
		if name, _ := known.placement.cellWith(func(listed string) bool { return listed == address }); name != "" {
			return known.named[name], nil
		}
	}
	return nil, unknown
}
