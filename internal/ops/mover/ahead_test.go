package mover_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/mover"
)

// pagedCells has a record in each of two slots, and a page for each.
type pagedCells struct {
	mover.Cells
	asked []uint64
}

func (c *pagedCells) Page(_ context.Context, _, _ string, after uint64, _ []byte, _ uint64, _ *wire.LogSlot) (*wire.Page, error) {
	c.asked = append(c.asked, after)
	through := min(after+1, 2)
	return &wire.Page{After: after, Through: through, Records: make([][]byte, through-after)}, nil
}

func TestAPageIsReadAheadOnceAndARefusedOrEmptyOneAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := &pagedCells{}
		cells := mover.ReadingAhead(source)
		for _, after := range []uint64{0, 1, 1, 2, 2} {
			if page, err := cells.Page(t.Context(), "a", "h1", after, nil, 0, nil); err != nil || page.After != after {
				t.Fatalf("the page after %d is %v: %v", after, page, err)
			}
			synctest.Wait()
		}
		if want := []uint64{0, 1, 2, 1, 2, 2}; !slices.Equal(source.asked, want) {
			t.Errorf("the source was asked for %v, want %v", source.asked, want)
		}
	})
}
