package pharmacysim

import (
	"math/rand/v2"
	"strings"
	"testing"

	"larchfield.example/unidose/internal/core/wire"
)

func TestAGuessDoesNotPassForALineOfTheSystemsLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, system := range []string{"cabinet", "billing", "register"} {
		for range 20 {
			if said := guess(random, system, nil); said != "" && !strings.Contains(said, `"ref":"`+wire.ManualRef) {
				t.Fatalf("the guess %s is not marked as a person's", said)
			}
		}
	}
}
