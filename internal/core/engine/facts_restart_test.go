package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/pharmacy"
)

// The cell restores a second engine before every entry, and fails the test if that can't load or goes another way.
func TestACheckpointLoadsAtAnyMomentWhileMovementsWaitForSystemsThatComeAndGo(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBothOrderings(t, func(t *testing.T, c *et.Cell) {
				random := rand.New(rand.NewPCG(seed, 0))
				out := map[string][]string{}
				for step := range 150 {
					system := []string{"register", "register", "billing"}[random.IntN(3)]
					switch random.IntN(11) {
					case 0, 1:
						m := movementOf(c, fmt.Sprint("t", step), pharmacy.Taken, 1, "")
						m.Patient = m.ID
						offerMovement(t, c, m)
						answerAll(c, "formulary", dearer)
					case 2:
						c.Close(system)
					case 3:
						c.Open(system, []et.Abilities{et.Neither, et.Settle}[random.IntN(2)])
					case 4:
						out[system] = append(out[system], forwardAll(c, system)...)
					case 5, 6:
						if calls := append(out[system], forwardAll(c, system)...); len(calls) > 0 {
							c.Commit(&wire.Command{Kind: &wire.Command_Reply{Reply: &wire.Reply{Call: calls[0], Body: []byte(et.Done)}}})
							out[system] = calls[1:]
						}
					case 9:
						if epoch := c.Epoch(system); len(epoch.Stream()) > 0 {
							c.Commit(&wire.Command{Kind: &wire.Command_Unsent{Unsent: &wire.Unsent{
								System: system, Nonce: epoch.Nonce, Number: epoch.Forwarded + 1, Call: epoch.Stream()[0].Call, Refused: true, RetryAfterMs: 300,
							}}})
						}
					case 10:
						if random.IntN(3) == 0 {
							openWithNoKind(c, system)
						}
					case 7:
						c.Tick(100 * time.Millisecond)
					case 8:
						for range random.IntN(8) {
							c.Tick(100 * time.Millisecond)
						}
					}
				}
			})
		})
	}
}
