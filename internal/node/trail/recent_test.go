package trail_test

import (
	"fmt"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
	. "larchfield.example/unidose/internal/node/trail"
)

func TestTheStalestRefusalsAreForgottenFirst(t *testing.T) {
	r := NewRecorder("a1", slowNode{})
	refuse := func(tenant string) { r.AddRefusedTask(&wire.Event{By: "all", Tenant: tenant}, "too_old", false) }
	kept := func(tenant string) int { return len(r.RecentlyRefused(func(t string) bool { return t == tenant })) }
	for i := range 3000 {
		if refuse(fmt.Sprint("h", i)); i == 1500 {
			refuse("h0")
		}
	}
	if got := [3]int{kept("h0"), kept("h1"), kept("h2999")}; got != [3]int{2, 0, 1} {
		t.Errorf("of the first, second and last tenant it keeps %v", got)
	}
}

func BenchmarkARefusalAmongAllHospitals(b *testing.B) {
	for _, tokens := range []int{1, 6100} {
		b.Run(fmt.Sprint(tokens, " tokens"), func(b *testing.B) {
			r := NewRecorder("a1", slowNode{})
			for i := 0; b.Loop(); i++ {
				r.AddRefusedTask(&wire.Event{By: fmt.Sprint("t", i%tokens), Tenant: fmt.Sprint("h", i%6100)}, "too_old", false)
			}
		})
	}
}
