package replicad

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/setup/config"
)

func TestANewCellIsToldItsSureShareOfEachOfItsSystems(t *testing.T) {
	d := &config.Deployment{
		Cells: []config.Cell{{Name: "a"}, {Name: "b"}},
		Systems: []config.System{
			{Name: "shared", Sockets: 64},
			{Name: "own", Sockets: 64, Cells: []string{"a"}},
			{Name: "another's", Sockets: 64, Cells: []string{"b"}},
			{Name: "ordered", Ordered: true},
		},
	}
	for ordering, want := range map[string][]uint32{"lanes": {31, 62}, config.OrderingTotal: {1, 1}} {
		d.Ordering = ordering
		var got []uint32
		for _, window := range firstWindows(d, "a") {
			got = append(got, window.Calls)
		}
		if !slices.Equal(got, want) {
			t.Errorf("under %s its windows are %v, want %v", ordering, got, want)
		}
	}
}
