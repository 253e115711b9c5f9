package waiting

import (
	"math/rand/v2"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestSetsCombineAsTheirMembersDo(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "c", "d", "unnamed"}
	draw := func() *wire.TenantSet {
		if random.IntN(8) == 0 {
			return nil
		}
		return setOf([]string{names[random.IntN(4)], names[random.IntN(4)]}[:random.IntN(3)], random.IntN(2) == 0)
	}
	for range 1000 {
		a, b, isShared := draw(), draw(), false
		for _, name := range names {
			inA, inB := Has(a, name), Has(b, name)
			if Has(Both(a, b), name) != (inA && inB) || Has(Either(a, b), name) != (inA || inB) || Has(Not(a), name) == inA {
				t.Fatalf("%v and %v are combined wrongly at %s", a, b, name)
			}
			isShared = isShared || inA && inB
		}
		if IsEmpty(Both(a, b)) == isShared {
			t.Fatalf("%v and %v share %v", a, b, Both(a, b))
		}
	}
}
