package onceclient

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// A ListQuery asks for one page of a tenant's tasks. Every field may be left out.
type ListQuery struct {
	Subject string
	State   State
	// Limit is at most 1000, and by default 100.
	Limit int
	// After is the Next of the page before.
	After string
}

// A Page has some of a tenant's tasks, the latest admitted first.
type Page[T any] struct {
	Records []T
	// Next is empty on the last page.
	Next string
}

// List returns a page of a tenant's tasks, ended or not.
func List[R any](ctx context.Context, c *Client, tenant string, q ListQuery) (Page[Task[R]], error) {
	return ListAs[Task[R]](ctx, c, tenant, q)
}

// ListAs is List for an application that has a type of its own for its records.
func ListAs[T any](ctx context.Context, c *Client, tenant string, q ListQuery) (page Page[T], _ error) {
	query := url.Values{}
	for name, value := range map[string]string{c.options.Words.Subject: q.Subject, "state": string(q.State), "after": q.After} {
		if value != "" {
			query.Set(name, value)
		}
	}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	var body json.RawMessage
	if err := c.Do(ctx, http.MethodGet, strings.TrimSuffix(c.taskPath(tenant, ""), "/")+"?"+query.Encode(), nil, &body); err != nil {
		return page, err
	}
	err := errors.Join(decodeMember(body, c.options.Words.Task+"s", &page.Records), decodeMember(body, "next", &page.Next))
	return page, err
}
