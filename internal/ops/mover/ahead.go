package mover

import (
	"context"

	"larchfield.example/unidose/internal/core/wire"
)

// ReadingAhead returns Cells, for one goroutine, in which a source reads its next page while the destination
// takes the last. A page that was read early is only one that was long on its way, which any page may be.
func ReadingAhead(cells Cells) Cells { return &readingAhead{Cells: cells} }

type readingAhead struct {
	Cells
	// early will have the page that next names.
	next  pageName
	early <-chan readPage
}

type pageName struct {
	cell, tenant, sweptAfter string
	after, parkedAfter       uint64
	eventLog, eventsAfter    uint64
}

type readPage struct {
	*wire.Page
	err error
}

func (r *readingAhead) Page(ctx context.Context, cell, tenant string, after uint64, sweptAfter []byte, parkedAfter uint64, eventsAfter *wire.LogSlot) (*wire.Page, error) {
	if wanted := (pageName{cell, tenant, string(sweptAfter), after, parkedAfter, eventsAfter.GetLog(), eventsAfter.GetSlot()}); r.early == nil || r.next != wanted {
		r.begin(ctx, wanted)
	}
	read := <-r.early
	if r.early = nil; read.err == nil && len(read.GetRecords())+len(read.GetEvents().GetList()) > 0 && !read.Last {
		r.begin(ctx, pageName{cell, tenant, string(read.SweptThrough), read.Through, read.ParkedThrough, read.Events.GetLog(), read.Events.GetThrough()})
	}
	return read.Page, read.err
}

func (r *readingAhead) begin(ctx context.Context, name pageName) {
	early := make(chan readPage, 1)
	r.next, r.early = name, early
	go func() {
		page, err := r.Cells.Page(ctx, name.cell, name.tenant, name.after, []byte(name.sweptAfter), name.parkedAfter, &wire.LogSlot{Log: name.eventLog, Slot: name.eventsAfter})
		early <- readPage{page, err}
	}()
}
