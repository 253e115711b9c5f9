package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// Export is one page of the orders that have ended in a cell.
type Export struct {
	// Orders are final records, each with its "slot", in order of slot.
	Orders []json.RawMessage `json:"orders"`
	// Through is the slot to go on after. The export has caught up once that is Last.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// Expired is the newest slot that is past retention, and gone.
	Expired uint64 `json:"expired"`
}

// Export returns the page after that slot, from the cell of the replica at that URL.
func (c *Client) Export(ctx context.Context, replicaURL string, after uint64) (Export, error) {
	var export Export
	err := c.DoInCell(ctx, replicaURL, http.MethodGet, fmt.Sprintf("/v1/export?after=%d", after), nil, &export)
	return export, err
}
