// Package correction tells the checkers which steps of a cell's time age no entry of a history.
package correction

import "time"

// A Span is a step forward of a cell's time in which no time is known to have passed.
type Span struct{ FromUS, ToUS int64 }

// Spans are all those of one cell. They do not overlap.
type Spans []Span

// Age is how much older a history's entry grows between two times of the cell.
func (spans Spans) Age(fromUS, toUS int64) time.Duration {
	ageUS := toUS - fromUS
	for _, span := range spans {
		ageUS -= max(0, min(toUS, span.ToUS)-max(fromUS, span.FromUS))
	}
	const centuryUS = 100 * 365 * 24 * 3600 * 1_000_000 // A much longer time would overflow.
	return time.Duration(min(max(ageUS, -centuryUS), centuryUS)) * time.Microsecond
}
