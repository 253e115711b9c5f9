package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
)

func TestAWrongGuessExcusesOnlyItsOwnHospitalFromTheAudit(t *testing.T) {
	for hospital, caught := range []bool{false, true} {
		setup := defaultSetup()
		setup.guessing, setup.system("cabinet").settle = true, false
		w := newWorld(1, setup, nil)
		s, cabinet := scene{w, t, w.cells[0]}, w.system("cabinet")
		w.start()
		w.demandRest()

		cabinet.lostReplies = 1
		s.placed(plainDrug)
		inDoubt := func() int { return s.cell.furthest().InDoubt() }
		s.await("the call is in doubt", func() bool { return inDoubt() > 0 })
		const guess = `{"ref":"guess","released":false}`
		resolve := &wire.Resolve{Reply: &wire.Reply{Call: s.cell.furthest().Doubts()[0].Call, Body: []byte(guess)}, By: guesser, Why: guess}
		w.ask(s.cell.replicas[0], &replica.Request{Command: &wire.Command{Kind: &wire.Command_Resolve{Resolve: resolve}}}, time.Second, func(*replica.Answer) {})
		s.await("the guess takes effect", func() bool { return inDoubt() == 0 })
		cabinet.lostReplies = 0

		// Only the audit can tell that an order was billed twice.
		other := s.newOrder(hospital, "bob", "c1", plainDrug)
		w.setup.guessing = false // Or the cabinet might withhold its reply.
		s.place(other)
		s.awaitDispensed(other)
		w.setup.guessing = true
		billing := w.system("billing")
		billing.log = append(billing.log, billing.log[len(billing.log)-1])

		w.finish()
		if (w.err != nil) != caught || caught && !strings.Contains(fmt.Sprint(w.err), "audit:") {
			t.Errorf("with a guess at hospital 0 and a double charge at hospital %d, the run ended with: %v", hospital, w.err)
		}
	}
}
