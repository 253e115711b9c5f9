package tenants

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/engine/instances"
	"larchfield.example/unidose/internal/core/wire"
)

func TestOnlyIdleTenantsAreDropped(t *testing.T) {
	table := New(new(instances.New(&wire.EngineState{}, nil, nil, nil)), func(string) bool { return false })
	const busy = 100
	for n := range 3 * maxIdleTenants {
		if load := table.Of(fmt.Sprint(n)); n%busy == 0 {
			load.Tasks = n + 1
		}
	}
	for n := range 3 * maxIdleTenants {
		if held := table.Of(fmt.Sprint(n)).Tasks; (held == n+1) != (n%busy == 0) {
			t.Fatalf("tenant %d has %d tasks", n, held)
		}
	}
	if kept := table.loads.Len(); kept > maxIdleTenants+2*(3*maxIdleTenants/busy+1) {
		t.Errorf("%d tenants are kept", kept)
	}
}
