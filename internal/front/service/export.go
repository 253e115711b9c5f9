package service

import (
	"context"
	"slices"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/record"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
)

// Export is one page of the tasks that have ended in a cell, in the order that
// they ended. Each takes the cell's next slot.
type Export struct {
	Cell string
	// Records are final, and each is in the slot with the same index.
	Records []*record.Record
	Slots   []uint64
	// Through is the slot to go on after. The export has caught up once that is Last.
	Through, Last uint64
	// Expired is the newest slot that is past retention, and gone.
	Expired uint64
}

// Export returns the next tasks of the grant's tenants after that slot. A page
// may be empty and yet not be the last. With copies it also has those that came with a move.
func (s Service) Export(ctx context.Context, grant access.Grant, after uint64, copies bool) (*Export, error) {
	if !grant.Has(access.Reading) {
		return nil, ErrForbidden
	}
	var cell string
	var export *Export
	err := s.scan(ctx, grant, "", func(e *engine.Engine) { cell = e.Cell() }, func(view *engine.View) (err error) {
		read := view.Export
		if copies {
			read = view.ExportWithCopies
		}
		export, err = s.decodeExport(read(after), grant, cell, after)
		return err
	})
	if err == nil {
		copies = copies || slices.ContainsFunc(export.Records, func(r *record.Record) bool { return r.Copied })
		err = noteSlots(ctx, s, grant, "export", &wire.Slots{After: after, Through: export.Through, Copies: copies}, export.Records, func(r *record.Record) string { return r.Tenant })
	}
	if err != nil {
		return nil, err
	}
	return export, nil
}

func (s Service) decodeExport(found engine.Export, grant access.Grant, cell string, after uint64) (*Export, error) {
	if after > found.Last {
		return nil, s.badField("after", "is past this cell's newest slot")
	}
	export := &Export{Cell: cell, Through: found.Through, Last: found.Last, Expired: found.Expired}
	for i, encoded := range found.Records {
		task, err := record.Decode(s.App, encoded)
		if err != nil {
			return nil, err
		}
		if grant.Covers(task.Tenant) {
			export.Records, export.Slots = append(export.Records, task), append(export.Slots, found.Slots[i])
		}
	}
	return export, nil
}
