package loop_test

import (
	"slices"
	"testing"

	"larchfield.example/unidose/internal/node/loop"
)

func TestSpreadReturnsWithEachPartDoneOnce(t *testing.T) {
	for parts := range 100 {
		done := make([]int, parts)
		loop.Spread(parts, func(part int) { done[part]++ })
		if !slices.Equal(done, slices.Repeat([]int{1}, parts)) {
			t.Fatalf("the parts were done %v times", done)
		}
	}
}
