package cli

import (
	"sync"

	"larchfield.example/unidose/internal/setup/config"
)

// inEachCell visits the cells side by side, so that a dead one can't use up the others' patience.
// It returns each cell's error at that cell's index.
func inEachCell(cells []config.Cell, visit func(i int, cell *config.Cell) error) []error {
	errs := make([]error, len(cells))
	var visits sync.WaitGroup
	for i := range cells {
		visits.Go(func() { errs[i] = visit(i, &cells[i]) })
	}
	visits.Wait()
	return errs
}
