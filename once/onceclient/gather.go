package onceclient

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// UnreachedError comes with a list that lacks the part of some cells.
type UnreachedError struct {
	// addresses are those of all their replicas, and first is why the first gave no answer.
	addresses []string
	first     error
}

func (e *UnreachedError) Error() string { return "not every cell answered: " + e.first.Error() }

func (e *UnreachedError) Unwrap() error { return e.first }

// Lacks reports whether the list lacks the cell of the replica at that URL. A nil error lacks none.
func (e *UnreachedError) Lacks(replicaURL string) bool {
	address, _ := addressOf(replicaURL) // A bad one is no replica's.
	return e != nil && slices.Contains(e.addresses, address)
}

// gather asks every cell for a list, and joins the answers of those that give one. One cell's
// failure must not hide what the others have.
func gather[T any](ctx context.Context, c *Client, path string) (list []T, err error) {
	get, err := c.newRequest(http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	unknown := c.inEveryCell(ctx, get, func(r request, cells []*cell) { list, err = gatherFrom[T](ctx, c, r, cells) })
	if err == nil && unknown != nil {
		err = &UnreachedError{first: unknown}
	}
	return list, err
}

func gatherFrom[T any](ctx context.Context, c *Client, r request, cells []*cell) ([]T, error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	byCell, errs := make([][]T, len(cells)), make([]error, len(cells))
	var asking sync.WaitGroup
	for i, cell := range cells {
		asking.Go(func() {
			if errs[i] = c.resend(ctx, r.in(cell), &byCell[i]); errs[i] == nil && c.options.Stragglers > 0 {
				time.AfterFunc(c.options.Stragglers, giveUp)
			}
		})
	}
	asking.Wait()
	for _, alias := range r.census.aliases {
		byCell[slices.Index(cells, alias)] = nil
	}
	unreached := &UnreachedError{first: cmp.Or(errs...)}
	if unreached.first == nil {
		return slices.Concat(byCell...), nil
	}
	if !slices.Contains(errs, nil) {
		return nil, unreached.first
	}
	for i, cell := range cells {
		if errs[i] == nil {
			continue
		}
		byCell[i] = nil
		for _, replica := range cell.replicas {
			unreached.addresses = append(unreached.addresses, replica.address)
		}
	}
	return slices.Concat(byCell...), unreached
}
