package onceclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/segmentio/encoding/json"
)

// Export is one page of the tasks that have ended in a cell.
type Export struct {
	// Records are final, each with its "slot", in order of slot.
	Records []json.RawMessage `json:"-"`
	// Through is the slot to go on after. The export has caught up once that is Last.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// Expired is the newest slot that is past retention, and might have been exported.
	Expired uint64 `json:"expired"`
}

// Export returns the page after that slot, from the cell of the replica at that URL.
func (c *Client) Export(ctx context.Context, replicaURL string, after uint64) (Export, error) {
	return c.export(ctx, replicaURL, fmt.Sprintf("/v1/export?after=%d", after))
}

// ExportWithCopies adds the records that came to the cell with a move. It fills an archive's gap
// if the cell that ran those tasks is gone.
func (c *Client) ExportWithCopies(ctx context.Context, replicaURL string, after uint64) (Export, error) {
	return c.export(ctx, replicaURL, fmt.Sprintf("/v1/export?after=%d&copies=true", after))
}

func (c *Client) export(ctx context.Context, replicaURL, path string) (Export, error) {
	var export Export
	var members map[string]json.RawMessage
	if err := c.DoInCell(ctx, replicaURL, http.MethodGet, path, nil, longPage{&members}); err != nil {
		return export, err
	}
	var err error
	for name, into := range map[string]any{c.options.Words.Task + "s": &export.Records, "through": &export.Through, "last": &export.Last, "expired": &export.Expired} {
		if member, given := members[name]; given {
			err = errors.Join(err, json.Unmarshal(member, into))
		}
	}
	return export, err
}
