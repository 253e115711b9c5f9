package shim

// Status is a shim's own view.
type Status struct {
	// Connected says whether it has a connection on which to make calls.
	Connected bool
	// Unanswered counts the calls whose replies it would still take.
	Unanswered int
	Cells      []CellStatus
}

// CellStatus is a shim's standing with one cell.
type CellStatus struct {
	Name        string
	HearsQuorum bool
	// Holds is false for a standby.
	Holds bool
}

// Status returns the shim's own view.
func (s *Shim) Status() Status {
	status := Status{Connected: s.outside.current != nil}
	for _, conn := range s.outside.connections {
		status.Unanswered += len(conn.unanswered)
	}
	for i, c := range s.cells {
		holds := c.epoch != nil && c.latest.open && c.latest.nonce == c.epoch.nonce
		status.Cells = append(status.Cells, CellStatus{s.Cells[i], c.hearsQuorum(), holds})
	}
	return status
}
