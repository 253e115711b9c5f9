package pharmacy

import "time"

// overlap is how long after a line another may be admitted, and yet come before it.
const overlap = overtakingMS * time.Millisecond

// A ledgerEdge finds the lines before From that a page's releases are held against. Otherwise a
// report for each day would miss each skip across midnight. It is given them the latest admitted first.
type ledgerEdge struct {
	bins map[ledgerBin]*edgeOfBin
	// lacking counts the bins whose last release is yet to be found. No line before floor matters to the others.
	lacking int
	floor   time.Time
}

type ledgerBin struct{ cabinet, drug string }

type edgeOfBin struct {
	first ledgerPlace
	// floor is zero until a release before first has been found.
	floor time.Time
}

func (l *LedgerLine) bin() ledgerBin { return ledgerBin{l.Cabinet, l.Drug} }

// edgeOf is given the page's lines in order. If more follow, the last bin's next release may be among those.
func edgeOf(page []LedgerLine, hasMore bool, from time.Time) *ledgerEdge {
	edge := &ledgerEdge{bins: map[ledgerBin]*edgeOfBin{}, floor: from}
	for i := range page {
		if line := &page[i]; edge.bins[line.bin()] == nil && (line.Remaining != nil || hasMore && i == len(page)-1) {
			edge.bins[line.bin()] = &edgeOfBin{first: line.place()}
			edge.lacking++
		}
	}
	return edge
}

// takes reports whether the line bears on the page.
func (e *ledgerEdge) takes(line *LedgerLine) bool {
	bin := e.bins[line.bin()]
	if bin == nil || line.AdmittedAt.Before(bin.floor) {
		return false
	}
	if bin.floor.IsZero() && line.Remaining != nil && line.place().compare(bin.first) < 0 {
		bin.floor = line.AdmittedAt.Add(-overlap)
		e.lacking, e.floor = e.lacking-1, bin.floor
	}
	return true
}

// reaches reports whether a line that was admitted then may bear on it.
func (e *ledgerEdge) reaches(at time.Time) bool { return e.lacking > 0 || !at.Before(e.floor) }
