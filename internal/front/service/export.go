package service

import (
	"context"

	"larchfield.example/unidose/internal/core/engine"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/setup/access"
	"larchfield.example/unidose/pharmacy"
)

// Export is one page of the orders that have ended in a cell, in the order that
// they ended. Each takes the cell's next slot.
type Export struct {
	Cell   string     `json:"cell"`
	Orders []Exported `json:"orders"`
	// Through is the slot to go on after. The export has caught up once that is Last.
	Through uint64 `json:"through"`
	Last    uint64 `json:"last"`
	// Expired is the newest slot that is past retention, and gone.
	Expired uint64 `json:"expired"`
}

// Exported is a final record and its slot.
type Exported struct {
	Slot uint64 `json:"slot"`
	pharmacy.Record
}

// Export returns the next orders of the grant's hospitals after that slot. A page
// may be empty and yet not be the last.
func (s Service) Export(ctx context.Context, grant access.Grant, after uint64) (*Export, error) {
	if !grant.Has(access.Reading) {
		return nil, ErrForbidden
	}
	var cell string
	var export *Export
	err := s.scan(ctx, grant, "", func(e *engine.Engine) { cell = e.Cell() }, func(view *engine.View) (err error) {
		export, err = decodeExport(view.Export(after), grant, cell, after)
		return err
	})
	if err == nil {
		err = noteSlots(ctx, s, grant, "export", &wire.Slots{After: after, Through: export.Through}, export.Orders, func(e Exported) string { return e.Hospital })
	}
	if err != nil {
		return nil, err
	}
	return export, nil
}

func decodeExport(found engine.Export, grant access.Grant, cell string, after uint64) (*Export, error) {
	if after > found.Last {
		return nil, &pharmacy.FieldError{Field: "after", Problem: "is past this cell's newest slot"}
	}
	export := &Export{Cell: cell, Orders: []Exported{}, Through: found.Through, Last: found.Last, Expired: found.Expired}
	for i, encoded := range found.Records {
		record, err := pharmacy.DecodeRecord(encoded)
		if err != nil {
			return nil, err
		}
		if grant.Covers(record.Hospital) {
			export.Orders = append(export.Orders, Exported{found.Slots[i], *record})
		}
	}
	return export, nil
}
