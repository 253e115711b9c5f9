package onceclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
)

// A census is the most cells that any answer to a request says there are. A client may have
// been given only some, and a request for every cell must not pass over the rest in silence.
type census struct {
	mu    sync.Mutex
	cells int
	// names are those of the cells that have answered. The aliases gave a name that was already
	// there: the client knows that cell twice, as by a balancer's address and by its replicas'.
	names   []string
	aliases []*cell
}

// note does nothing for a nil census.
func (s *census) note(from *cell, answer Attempt) {
	if s == nil {
		return
	}
	cells, _ := strconv.Atoi(answer.cells) // An answer that does not say counts none.
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cells = max(s.cells, cells)
	if slices.Contains(s.names, answer.cell) {
		s.aliases = append(s.aliases, from)
	} else if answer.cell != "" {
		s.names = append(s.names, answer.cell)
	}
}

// inEveryCell calls ask with the cells that the client knows. If their answers show that
// there are more, it learns of those and calls ask again. It returns an error if it can't.
func (c *Client) inEveryCell(ctx context.Context, m message, ask func(r request, cells []*cell)) error {
	for {
		cells, said := c.directory.Load().cells, new(census)
		ask(request{message: m, repeatable: true, census: said}, cells)
		c.deployed.Store(max(c.deployed.Load(), int64(said.cells)))
		known := len(cells) - len(said.aliases)
		if said.cells <= known {
			return nil
		}
		if err := c.LearnPlacement(ctx); c.Cells() == len(cells) {
			return fmt.Errorf("the client knows only %d of %d cells: %w", known, said.cells, cmp.Or(err, errUnavailable))
		}
	}
}

// CellsDeployed returns how many cells there are, by the answers to the client's lists of
// doubts and incidents. It is zero until one has been answered.
func (c *Client) CellsDeployed() int { return int(c.deployed.Load()) }

func (r request) in(cell *cell) request {
	r.cell = cell
	return r
}
