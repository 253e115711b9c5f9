package onceclient

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/placement"
	"larchfield.example/unidose/internal/core/wire"
)

// The client has its own copy of the hash, so that it need not import the cells' formats.
func TestTheClientPlacesATenantWhereTheCellsDo(t *testing.T) {
	cells := []string{"a", "b", "c"}
	theirs := placement.New(&wire.Placement{Cells: cells, Homes: []*wire.Home{{Tenant: "t7", Cell: "d"}}})
	ours := placementMap{Founding: cells, listed: map[string]string{"t7": "d"}}
	for i := range 100 {
		if tenant := fmt.Sprint("t", i); ours.Cell(tenant) != theirs.Cell(tenant) {
			t.Errorf("%s is in cell %s, not %s", tenant, theirs.Cell(tenant), ours.Cell(tenant))
		}
	}
}
