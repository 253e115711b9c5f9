package recovery_test

import (
	"context"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/recovery"
)

// leftForB is a deployment whose hospital "gone" is in cell b.
type leftForB struct{ replaying }

func (l leftForB) Standing(ctx context.Context, cell, hospital string) (*wire.Standing, error) {
	standing, err := l.replaying.Standing(ctx, cell, hospital)
	if hospital == "gone" {
		standing.Tenant.Home.Cell = "b"
	}
	return standing, err
}

func TestAnOverriddenOrderTakesNoPositionOfAHospitalThatHasLeft(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	w.reject(1, et.Free)
	w.dispense("other", "bob", et.Free)
	w.override("rejected0", et.Free)
	for _, log := range w.logs {
		for i := range log {
			log[i] = strings.Replace(log[i], et.Hospital+":other:", "gone:other:", 1)
		}
	}
	w.restore(backup)
	w.unfence(func(r *recovery.Replay) { r.Cells = leftForB{replaying{ward: w}} })
	if position := w.Lookup("rejected0").Position; position != 1 {
		t.Errorf("it has position %d", position)
	}
}
