package recovery_test

import (
	"errors"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/ops/operator"
	"larchfield.example/unidose/internal/ops/recovery"
)

func TestOneInstancesLogIsNotTakenForAnothersToo(t *testing.T) {
	w := newWard(t)
	backup := w.Backup()
	for _, patient := range []string{"ann", "bob", "cyd"} {
		w.dispense(patient, patient, et.Free)
	}
	w.restore(backup)
	log, r := w.logs["cabinet"], w.newReplay()
	r.Configured = &wire.Instances{List: []*wire.Instance{{System: "cabinet", Rest: true}, {System: "cabinet", Name: "west", Tenants: []string{"h900"}}}}
	for name, copies := range map[string][2][]string{"the same": {log, log}, "an earlier": {log[1:], log[:2]}, "a later": {log[:2], log[1:]}} {
		r.Logs["cabinet"], r.Logs["cabinet/west"] = file(copies[0]...), file(copies[1]...)
		if err := r.Run(t.Context()); !errors.Is(err, operator.ErrNotWhole) || !strings.Contains(err.Error(), "a copy of the other") {
			t.Fatalf("with %s copy as west's, the replay ended with %v", name, err)
		}
	}

	// One vendor's export may really have both instances' calls.
	r.Logs["cabinet"], r.Logs["cabinet/west"], r.Despite = file(log...), file(log...), []string{recovery.DespiteLostAt, "a:1:" + et.Hospital + ":ann:cabinet:1"}
	w.unfence(func(whole *recovery.Replay) { *whole = r })
	w.wantCounted("ann", 1, 0)
}
