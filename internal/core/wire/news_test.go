package wire_test

import (
	"math/rand/v2"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAListenerThatLacksNothingKnowsWhatItsTellerDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	teller, listener := wire.NewTeller(random.Uint64()), wire.Listener{}
	var told, heard [8]int
	sure, alls := 0, 0
	for step := range 10_000 {
		changed, all := random.IntN(2*len(told)), teller.OwesAll()
		hasNews := changed < len(told)
		if hasNews {
			told[changed] = step
		}
		serial := teller.Tell(all || hasNews)
		if random.IntN(10) == 0 {
			continue // It is lost.
		}
		if all {
			heard, alls = told, alls+1
		} else if hasNews {
			heard[changed] = step
		}
		if listener.Hear(serial, all, hasNews); listener.Lacks() {
			teller.Asked()
		} else if sure++; heard != told {
			t.Fatalf("step %d: heard %v, was told %v", step, heard, told)
		}
	}
	if sure < 8000 || alls > 1000 {
		t.Errorf("it was sure %d times, and was told all %d times", sure, alls)
	}
}
