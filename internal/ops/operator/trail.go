package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Trail returns the trail of a subject, or with "" of a tenant or of everything, oldest
// first. It asks every cell, because each keeps what happened while the tenant was
// there, and what it refused. With an error it returns what the other cells hold.
func Trail(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration, tenant, subject string) ([]trail.Entry, error) {
	byCell, errs := make([][]trail.Entry, len(deployment.Cells)), make([]error, len(deployment.Cells))
	words := deployment.App.Words
	var asking sync.WaitGroup
	for i, cell := range deployment.Cells {
		asking.Go(func() {
			for after, more := uint64(0), true; more; {
				query := url.Values{words.Tenant: {tenant}, words.Subject: {subject}, "after": {strconv.FormatUint(after, 10)}, "copies": {"true"}}
				var body json.RawMessage
				var page trail.Page
				ctx, cancel := context.WithTimeout(ctx, patience)
				err := replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodGet, "/v1/trail?"+query.Encode(), nil, &body)
				if err == nil {
					err = deployment.App.Unmarshal(body, &page)
				}
				if cancel(); err != nil {
					errs[i] = fmt.Errorf("the trail of cell %s is missing: %w", cell.Name, err)
					return
				}
				byCell[i], after, more = append(byCell[i], page.Entries...), page.Next, page.Next != 0
			}
		})
	}
	asking.Wait()
	// Each cell that a task has been in says who placed it.
	placed := map[trail.Entry]bool{}
	entries := slices.DeleteFunc(slices.Concat(byCell...), func(entry trail.Entry) (repeated bool) {
		if entry.Action == "placed" {
			entry.At = entry.At.UTC()
			repeated, placed[entry] = placed[entry], true
		}
		return repeated
	})
	slices.SortStableFunc(entries, func(a, b trail.Entry) int { return a.At.Compare(b.At) })
	return entries, errors.Join(errs...)
}
