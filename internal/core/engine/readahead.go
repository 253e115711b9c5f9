package engine

import (
	"strings"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/engine/planning"
	"larchfield.example/unidose/internal/core/engine/table"
	"larchfield.example/unidose/internal/core/shelf"
	"larchfield.example/unidose/internal/core/wire"
)

// Every task waits while the engine reads a file. So the engine asks for what it will need as soon as it
// knows, and whoever runs it has that read on another goroutine. No result depends on whether that happens.

// A Readahead is the reading that an engine has asked for.
type Readahead struct {
	records, entries *archive.Readahead
	values           *table.Readahead
	spareReads       int
}

// TakeReadahead is for between two entries. It reports false if there is nothing to read.
func (e *Engine) TakeReadahead() (readahead Readahead, needed bool) {
	// To wake a goroutine is dear. With so many in flight the next entry is near, so the reading can wait for it.
	const busyTasks, busyGapUS = 256, 10_000
	if since := e.stampUS - e.readaheadUS; e.InFlight() >= busyTasks && 0 < since && since < busyGapUS {
		return Readahead{}, false
	}
	// The rules may read other tags than they claim, but don't say which. To read a thousand entries a second
	// costs little, and covers whole histories in a cell so quiet that its pages could be cold.
	const usPerSpareRead, maxSpareReads = 1000, 2000
	readahead = Readahead{records: e.table.Records.TakeReadahead(), entries: e.table.Entries.TakeReadahead(), values: e.table.TakeReadahead()}
	if readahead.entries != nil {
		readahead.spareReads, e.readaheadUS = int(min((e.stampUS-e.readaheadUS)/usPerSpareRead, maxSpareReads)), e.stampUS
	}
	return readahead, readahead != Readahead{}
}

// Run may be called once, on any goroutine, and at any time or never.
func (readahead Readahead) Run() {
	readahead.entries.Run(readahead.spareReads)
	readahead.values.Run()
	readahead.records.Run(0)
}

// expectRecords takes in those of the task's overrides, which a cancellation covers.
func (e *Engine) expectRecords(notice *wire.Notice) {
	for overrides := range ondisk.MaxOverrides + 1 {
		e.table.Records.ExpectLatest(notice.GetTenant(), notice.GetId()+strings.Repeat(ondisk.OverrideSuffix, overrides))
	}
}

// expectRead is for a claim of a task that was just admitted. The ticket is for read and prefetchPasses.
func (e *Engine) expectRead(tenant string, claim planning.Claim, sinceMS int64) archive.Ticket {
	if !claim.History {
		e.table.Expect(e.stateKey(tenant, claim))
		return 0
	}
	return e.histories.Expect(shelf.Selection{Key: e.scratchHistoryKey(tenant, claim), SinceMS: sinceMS}, claim.Tag)
}
