package engine

import (
	"google.golang.org/protobuf/proto"

	"larchfield.example/unidose/internal/core/wire"
)

// A task is exported by the cell in which it ended, and the copies that a move makes are not. But a
// restored cell may have forgotten a tenant's leaving, and so its tasks, which its replay passes over.
// Only copies are then left. The tenant's home says so, and every cell that knows exports those copies.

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

// Export adds the copies of tasks that their own cell may have forgotten.
func (v *View) Export(after uint64) Export {
	if len(v.forgottenMoves) == 0 {
		return v.Ended(after)
	}
	return v.export(after, func(copied *wire.Task) bool { return copied.Moves < v.forgottenMoves[copied.Tenant] })
}

// ExportWithCopies has every final record.
func (v *View) ExportWithCopies(after uint64) Export {
	return v.export(after, func(*wire.Task) bool { return true })
}

func holdsNoTask(c class) bool { return c == classOvertaking || c == classLeftBehind }

func unexportedOf(record *wire.Task) *wire.Unexported {
	switch {
	case holdsNoTask(classOf(record)):
		return &wire.Unexported{WithoutOwn: 1, WithoutAny: 1}
	case record.Copied:
		return &wire.Unexported{WithoutOwn: 1}
	}
	return nil
}

// export has no copies if wantsCopy is nil.
func (v *View) export(after uint64, wantsCopy func(*wire.Task) bool) Export {
	passedOver := v.unexported.GetWithoutAny()
	if wantsCopy == nil {
		passedOver = v.unexported.GetWithoutOwn()
	}
	export := Export{Through: max(after, v.records.Expired()), Last: v.records.Last(), Expired: v.records.Expired() - passedOver}
	end := min(export.Last, export.Through+maxScanSlots)
	for bytes := 0; export.Through < end && bytes < maxScanBytes && v.Err() == nil; {
		export.Through++
		item, _ := v.records.At(export.Through)
		bytes += len(item.Value)
		if holdsNoTask(item.Class &^ classCopied) {
			continue
		}
		if item.Class&classCopied == 0 || wantsCopy != nil && wantsCopy(v.decode(item.Value)) {
			export.Slots, export.Records = append(export.Slots, item.Slot), append(export.Records, item.Value)
			export.Tenants, export.HasCopies = append(export.Tenants, item.Group), export.HasCopies || item.Class&classCopied != 0
		}
	}
	return export
}

func (e *Engine) forgottenMoves() (byTenant map[string]uint64) {
	for _, tenant := range e.state.Tenants {
		if home := tenant.Home; home.ForgottenMove > 0 {
			if byTenant == nil {
				byTenant = map[string]uint64{}
			}
			byTenant[home.Tenant] = home.ForgottenMove
		}
	}
	return byTenant
}

// withForgottenMove returns the home, or a copy of it, that knows of that forgotten move too.
func withForgottenMove(home *wire.Home, version uint64) *wire.Home {
	if version > home.ForgottenMove {
		home = proto.CloneOf(home)
		home.ForgottenMove = version
	}
	return home
}
