package engine

import (
	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/shelf"
)

// Every task waits while the engine reads a file. So the engine asks for what it will need as soon as it
// knows, and whoever runs it has that read on another goroutine. No result depends on whether that happens.

// An Errand is the reading that an engine has asked for.
type Errand struct {
	records, entries *archive.Errand
	spareReads       int
}

// TakeErrand is for between two entries. It reports false if there is nothing to read.
func (e *Engine) TakeErrand() (errand Errand, needed bool) {
	// The rules may read other tags than they claim, but don't say which. To read a thousand entries a second
	// costs little, and covers whole histories in a cell so quiet that its pages could be cold.
	const usPerSpareRead, maxSpareReads = 1000, 2000
	errand = Errand{records: e.table.records.TakeErrand(), entries: e.table.entries.TakeErrand()}
	if errand.entries != nil {
		errand.spareReads, e.errandUS = int(min((e.stampUS-e.errandUS)/usPerSpareRead, maxSpareReads)), e.stampUS
	}
	return errand, errand != Errand{}
}

// Run may be called once, on any goroutine, and at any time or never.
func (errand Errand) Run() {
	errand.entries.Run(errand.spareReads)
	errand.records.Run(0)
}

// expectRead is for a claim of a task that was just admitted. The ticket is for read and prefetchRead.
func (e *Engine) expectRead(tenant string, claim Claim, sinceMS int64) archive.Ticket {
	if !claim.History {
		return 0
	}
	return e.histories.Expect(shelf.Selection{Key: e.scratchHistoryKey(tenant, claim), SinceMS: sinceMS}, claim.Tag)
}

// prefetchRead is for a task that is about to run, and has yet to read that claim.
func (e *Engine) prefetchRead(ticket archive.Ticket) {
	if ticket != 0 {
		e.table.entries.PrefetchExpected(ticket)
	}
}
