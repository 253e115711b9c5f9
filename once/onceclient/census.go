package onceclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
)

// A census has every cell that any answer to a request says there is. A client may have
// been given only some, and a request for every cell must not pass over the rest in silence.
type census struct {
	mu    sync.Mutex
	cells []string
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
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range strings.SplitSeq(answer.cells, ",") {
		if name != "" && !slices.Contains(s.cells, name) {
			s.cells = append(s.cells, name)
		}
	}
	if slices.Contains(s.names, answer.cell) {
		s.aliases = append(s.aliases, from)
	} else if answer.cell != "" {
		s.names = append(s.names, answer.cell)
	}
}

// inEveryCell calls ask with the cells that the client knows. If their answers name one that it may not
// have asked, it learns the placement and calls ask again. It returns an error if it surely lacks a cell.
func (c *Client) inEveryCell(ctx context.Context, m message, ask func(r request, cells []*cell)) error {
	for {
		known, said := c.directory.Load(), new(census)
		ask(request{message: m, repeatable: true, census: said}, known.cells)
		for _, name := range said.cells {
			c.deployed.Store(name, true)
		}
		// To count them would not do: a cell that the client knows may have been retired, and another added.
		if !slices.ContainsFunc(said.cells, func(name string) bool { return known.named[name] == nil && !slices.Contains(said.names, name) }) {
			return nil
		}
		err := c.LearnPlacement(ctx)
		if c.Cells() > len(known.cells) {
			continue
		}
		if asked := len(known.cells) - len(said.aliases); asked < len(said.cells) {
			return fmt.Errorf("the client knows only %d of %d cells: %w", asked, len(said.cells), cmp.Or(err, errUnavailable))
		}
		return nil // Some cell was asked and did not answer, which ask has seen.
	}
}

// CellsDeployed returns the cells that the answers to the client's lists of doubts and incidents
// have named, in order. There are none until one has been answered.
func (c *Client) CellsDeployed() (names []string) {
	for name := range c.deployed.Range {
		names = append(names, name.(string))
	}
	slices.Sort(names)
	return names
}

func (r request) in(cell *cell) request {
	r.cell = cell
	return r
}
