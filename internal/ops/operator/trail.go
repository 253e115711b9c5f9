package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"larchfield.example/unidose/internal/core/app"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once/onceclient"
)

// Trail returns the trail of a subject, or with "" of a tenant or of everything, oldest
// first. It asks every cell, because each keeps what happened while the tenant was
// there, and what it refused. With an error it returns what the other cells hold.
func Trail(ctx context.Context, deployment *config.Deployment, replicas *onceclient.Client, patience time.Duration, tenant, subject string) ([]trail.Entry, error) {
	byCell, errs := make([][]trail.Entry, len(deployment.Cells)), make([]error, len(deployment.Cells))
	reader := trailReader{deployment.App, replicas, patience, tenant, subject}
	var asking sync.WaitGroup
	for i, cell := range deployment.Cells {
		asking.Go(func() { byCell[i], errs[i] = reader.read(ctx, cell, nil) })
	}
	asking.Wait()
	// An event may name only a task, as an early cancellation does. A cell that lacks the task has left it out.
	// So has every cell one that names only a docket, which has no record there to say whose it is.
	all, remains := slices.Concat(byCell...), SavedRemains(deployment)
	ids := placedIDs(all)
	for _, retired := range remains {
		if subject != "" {
			saved, _ := retired.trail(tenant, subject, nil) // The second reading tells of any error.
			all = append(all, saved...)
		}
	}
	for _, entry := range all {
		if subject != "" && entry.IsOfADocket() {
			ids[entry.ID] = true
		}
	}
	for i, cell := range deployment.Cells {
		asking.Go(func() {
			lacked := maps.Clone(ids)
			for id := range placedIDs(byCell[i]) {
				delete(lacked, id)
			}
			for some := range slices.Chunk(slices.Sorted(maps.Keys(lacked)), maxTrailIDs) {
				if errs[i] != nil {
					return
				}
				var more []trail.Entry
				more, errs[i] = reader.read(ctx, cell, some)
				byCell[i] = append(byCell[i], more...)
			}
		})
	}
	asking.Wait()
	for _, retired := range remains {
		saved, err := retired.trail(tenant, subject, ids)
		byCell, errs = append(byCell, saved), append(errs, err)
	}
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

// maxTrailIDs keeps a query within a replica's limit on headers, even beside the longest token.
const maxTrailIDs = 128

func placedIDs(entries []trail.Entry) map[string]bool {
	ids := map[string]bool{}
	for _, entry := range entries {
		if entry.Action == "placed" {
			ids[entry.ID] = true
		}
	}
	return ids
}

type trailReader struct {
	app             *app.Definition
	replicas        *onceclient.Client
	patience        time.Duration
	tenant, subject string
}

// read returns all of a cell's pages, or those before an error. ids are those of a [trail.Query].
func (r trailReader) read(ctx context.Context, cell config.Cell, ids []string) (entries []trail.Entry, err error) {
	err = r.eachPage(ctx, cell, ids, func(page []trail.Entry) error {
		entries = append(entries, page...)
		return nil
	})
	return entries, err
}

func (r trailReader) eachPage(ctx context.Context, cell config.Cell, ids []string, take func([]trail.Entry) error) error {
	query := url.Values{r.app.Words.Tenant: {r.tenant}, r.app.Words.Subject: {r.subject}, "copies": {"true"}, "ids": {strings.Join(ids, ",")}}
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	for {
		var body json.RawMessage
		var page trail.Page
		ctx, cancel := context.WithTimeout(ctx, r.patience)
		err := r.replicas.DoInCell(ctx, cell.Replicas[0].URL(), http.MethodGet, "/v1/trail?"+query.Encode(), nil, &body)
		if err == nil {
			err = r.app.Unmarshal(body, &page)
		}
		if cancel(); err != nil {
			return fmt.Errorf("the trail of cell %s is missing: %w", cell.Name, err)
		}
		if err := take(page.Entries); err != nil || page.Next == 0 {
			return err
		}
		query.Set("after", strconv.FormatUint(page.Next, 10))
	}
}
