package shim

import (
	"time"

	"larchfield.example/unidose/internal/core/wire"
)

// A cell knows a controller by its own calls, and only the shim sees the other cells' too. The shim may die with
// the controller, so it tells each cell what it learns as it goes, and not only as it closes an epoch.

// toldNews is what an epoch's cell has heard of the controller.
type toldNews struct {
	// performances is the connection's count as of the last call that the cell knows.
	performances uint64
	// at is when it was last told of another cell's call, or zero.
	at time.Duration
}

// lastPerformed returns "" for a call from before the epoch, since the cell may know a later one.
func (e *epoch) lastPerformed() string {
	if e.connection.performedAt < e.openedAt {
		return ""
	}
	return string(e.connection.performed)
}

// catchUp comes before each call. It tells a cell that has been quiet of another's last call.
func (st *stream) catchUp() {
	s, e := st.instance.shim, st.epoch
	if e.sent > 0 && s.now-e.sentAt < st.instance.Call {
		return
	}
	if last := e.lastPerformed(); last != "" && originOf(last) != s.Cells[st.cell.index] {
		st.tellProgress(&wire.Forwarded{Answered: last})
	}
}

// spreadNews follows whatever shows who the controller is, and each heartbeat. It reports whether some news is not yet due.
func (in *instance) spreadNews() (waits bool) {
	if !in.Settle {
		return false
	}
	for _, st := range in.streams {
		if st.epoch != nil {
			waits = st.tellOfLastCall() || waits
		}
	}
	return waits
}

// tellOfLastCall tells a busy cell at most once a heartbeat, and a quiet one once in a call's time.
// Most instances serve one cell, so one that has never called this one is told only once in each epoch.
func (st *stream) tellOfLastCall() (waits bool) {
	in, s, e := st.instance, st.instance.shim, st.epoch
	wasTold := e.news.at > 0
	if e.news.performances == e.connection.performances || wasTold && !st.cell.memory.sightings.hasCalled(in.ID) {
		return false
	}
	gap := s.heartbeatInterval()
	if s.now-e.sentAt >= in.Call {
		gap = in.Call
	}
	if wasTold && s.now < e.news.at+gap {
		return true
	}
	e.news.performances, e.news.at = e.connection.performances, s.now
	st.tellProgress(&wire.Forwarded{JustAnswered: string(e.connection.performed)})
	return false
}

// notePerformed takes a call that was made here, and whose reply its own cell is about to be told.
func (conn *connection) notePerformed(call *sentCall) {
	in := conn.instance
	conn.performed, conn.performedAt = append(conn.performed[:0], call.id...), in.shim.now
	conn.performances++
	if e := call.stream.epoch; e != nil && e.connection == conn {
		e.news.performances = conn.performances
	}
	if in.spreadNews() {
		in.watch()
	}
}
