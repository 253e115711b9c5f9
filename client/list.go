package client

import (
	"context"

	"larchfield.example/unidose/once/onceclient"
)

// A Query asks for one page of a hospital's orders. Every field may be left out.
type Query struct {
	Patient string
	State   State
	// Limit is at most 1000, and by default 100.
	Limit int
	// After is the Next of the page before.
	After string
}

// A Page has some of a hospital's orders, the latest admitted first.
type Page = onceclient.Page[Record]

// Orders returns a page of a hospital's orders, in any state. An order keeps its place from
// page to page, so none is listed twice.
func (c *Client) Orders(ctx context.Context, hospital string, q Query) (Page, error) {
	page, err := onceclient.ListAs[Record](ctx, c.generic, hospital, onceclient.ListQuery{Subject: q.Patient, State: onceclient.State(q.State), Limit: q.Limit, After: q.After})
	return page, translate(err)
}
