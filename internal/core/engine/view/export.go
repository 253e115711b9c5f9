package view

import (
	"iter"
	"slices"

	"larchfield.example/unidose/internal/core/archive"
	"larchfield.example/unidose/internal/core/engine/ondisk"
	"larchfield.example/unidose/internal/core/wire"
)

// These keep a scan's turn to a few milliseconds.
const (
	maxScanSlots = 2048
	maxScanBytes = 2 << 20
)

// Export is the records of the tasks that ended in this cell, from a run of slots.
type Export struct {
	// Slots[i] holds Records[i], an encoded wire.Task of Tenants[i].
	Slots   []uint64
	Records [][]byte
	Tenants []string
	// HasCopies says that some of them are Copied.
	HasCopies bool
	// Through is the last slot looked at, Last the cell's newest, and Expired the
	// newest that is gone and might have been exported.
	Through, Last, Expired uint64
}

// Ended has no copies.
func (v *View) Ended(after uint64) Export {
	return v.export(after, nil)
}

// EndedOf is Ended for some tenants, and reads no other's records.
func (v *View) EndedOf(tenants []string, after uint64) Export {
	export := Export{Through: max(after, v.Records.Expired()), Last: v.Records.Last()}
	type head struct {
		archive.Item
		next func() (archive.Item, bool)
	}
	var heads []head
	for _, tenant := range tenants {
		next, stop := iter.Pull(v.Records.InGroup(tenant, export.Through))
		defer stop()
		if item, found := next(); found {
			heads = append(heads, head{item, next})
		}
	}
	for read, bytes := 0, 0; len(heads) > 0; read++ {
		if read == maxScanSlots || bytes >= maxScanBytes {
			return export
		}
		first := 0
		for i := range heads {
			if heads[i].Slot < heads[first].Slot {
				first = i
			}
		}
		item, more := heads[first].Item, false
		if heads[first].Item, more = heads[first].next(); !more {
			heads = slices.Delete(heads, first, first+1)
		}
		export.Through, bytes = item.Slot, bytes+len(item.Value)
		if item.Class&ondisk.ClassCopied == 0 && !ondisk.HoldsNoTask(item.Class) {
			export.Slots, export.Records, export.Tenants = append(export.Slots, item.Slot), append(export.Records, item.Value), append(export.Tenants, item.Group)
		}
	}
	export.Through = max(export.Through, export.Last)
	return export
}

// Export adds the copies of tasks that their own cell may have forgotten.
func (v *View) Export(after uint64) Export {
	if len(v.ForgottenMoves) == 0 {
		return v.Ended(after)
	}
	return v.export(after, func(copied *wire.Task) bool { return copied.Moves < v.ForgottenMoves[copied.Tenant] })
}

// ExportWithCopies has every final record.
func (v *View) ExportWithCopies(after uint64) Export {
	return v.export(after, func(*wire.Task) bool { return true })
}

// export has no copies if wantsCopy is nil.
func (v *View) export(after uint64, wantsCopy func(*wire.Task) bool) Export {
	passedOver := v.Unexported.GetWithoutAny()
	if wantsCopy == nil {
		passedOver = v.Unexported.GetWithoutOwn()
	}
	export := Export{Through: max(after, v.Records.Expired()), Last: v.Records.Last(), Expired: v.Records.Expired() - passedOver}
	end := min(export.Last, export.Through+maxScanSlots)
	for bytes := 0; export.Through < end && bytes < maxScanBytes && v.Err() == nil; {
		export.Through++
		item, _ := v.Records.At(export.Through)
		bytes += len(item.Value)
		if ondisk.HoldsNoTask(item.Class &^ ondisk.ClassCopied) {
			continue
		}
		if item.Class&ondisk.ClassCopied == 0 || wantsCopy != nil && wantsCopy(v.decode(item.Value)) {
			export.Slots, export.Records = append(export.Slots, item.Slot), append(export.Records, item.Value)
			export.Tenants, export.HasCopies = append(export.Tenants, item.Group), export.HasCopies || item.Class&ondisk.ClassCopied != 0
		}
	}
	return export
}
