package shim

// Status is a shim's own view.
type Status struct {
	// Instances counts those that it should call, and Connected those to which it has a connection for that.
	Instances, Connected int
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
func (s *Shim) Status() (status Status) {
	for i, c := range s.cells {
		status.Cells = append(status.Cells, CellStatus{Name: s.Cells[i], HearsQuorum: c.hearsQuorum()})
	}
	status.Connected = s.sockets.current
	for _, in := range s.roster.all {
		if in.wanted() {
			status.Instances++
		}
		for _, conn := range in.outside.connections {
			status.Unanswered += conn.unanswered.count
		}
		for i, st := range in.streams {
			if st.epoch != nil && st.latest.open && st.latest.nonce == st.epoch.nonce {
				status.Cells[i].Holds = true
			}
		}
	}
	return status
}
