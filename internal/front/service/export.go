package service

import (
	"context"
	"strings"
	"time"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/internal/sys/sleep"
)

// Export is one page of the tasks that have ended in a cell, in the order that
// they ended. Each takes the cell's next slot.
type Export struct {
	Cell string
	// Records are final. Each is an encoded wire.Task, and is in the slot with the same index.
	Records [][]byte
	Slots   []uint64
	// Through is the slot to go on after. The export has caught up once that is Last.
	Through, Last uint64
	// Expired is the newest slot that is past retention, and might have been exported.
	Expired uint64

	tenants   []string
	hasCopies bool
}

// Export returns the next tasks of the grant's tenants after that slot. A page
// may be empty and yet not be the last. With copies it also has those that came with a move.
// If the export has caught up, it waits for another task to end, for as long as waiting lasts.
func (s Service) Export(ctx, waiting context.Context, grant access.Grant, after uint64, copies bool) (*Export, error) {
	if !grant.Has(access.Reading) {
		return nil, ErrForbidden
	}
	export, err := s.exportPage(ctx, grant, after, copies)
	for err == nil && export.isCaughtUp() && sleep.For(waiting, exportPollGap) {
		next, err := s.exportPage(ctx, grant, export.Through, copies)
		if err != nil {
			break // The empty page is true, and the client's next request will hear what is wrong.
		}
		export = next
	}
	return export, err
}

// exportPollGap is how often an export that waits looks again.
const exportPollGap = 50 * time.Millisecond

func (e *Export) isCaughtUp() bool { return len(e.Records) == 0 && e.Through == e.Last }

func (s Service) exportPage(ctx context.Context, grant access.Grant, after uint64, copies bool) (*Export, error) {
	var cell string
	var numbers engine.SlotNumbers
	var export *Export
	err := s.scan(ctx, grant, "", func(e *engine.Engine) { cell, numbers = e.Cell(), e.SlotNumbers() }, func(view *engine.View) (_ int, err error) {
		read := view.Export
		if copies {
			read = view.ExportWithCopies
		}
		if export, err = s.grantedExport(read(numbers.Slot(after)), grant, cell, numbers.Slot(after)); err != nil {
			return 0, err
		}
		return sizeOf(export.Records), nil
	})
	if err == nil {
		copies = copies || export.hasCopies
		err = noteSlots(ctx, s, grant, "export", &wire.Slots{After: numbers.Slot(after), Through: export.Through, Copies: copies}, export.tenants, strings.Clone)
	}
	if err != nil {
		return nil, err
	}
	export.renumber(numbers)
	return export, nil
}

// renumber turns the cell's slots into those that clients know.
func (e *Export) renumber(numbers engine.SlotNumbers) {
	e.Through, e.Last, e.Expired = numbers.Number(e.Through), numbers.Number(e.Last), numbers.Number(e.Expired)
	for i, slot := range e.Slots {
		e.Slots[i] = numbers.Number(slot)
	}
}

func (s Service) grantedExport(found engine.Export, grant access.Grant, cell string, after uint64) (*Export, error) {
	if after > found.Last {
		return nil, s.badField("after", "is past this cell's newest slot")
	}
	export := &Export{Cell: cell, Through: found.Through, Last: found.Last, Expired: found.Expired, hasCopies: found.HasCopies}
	for i, tenant := range found.Tenants {
		if grant.Covers(tenant) {
			export.Records, export.Slots = append(export.Records, found.Records[i]), append(export.Slots, found.Slots[i])
			export.tenants = append(export.tenants, tenant)
		}
	}
	return export, nil
}
