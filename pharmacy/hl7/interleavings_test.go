package hl7

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
)

// A wantedDose is what a prescriber means, under whichever of its numbers it is sent.
type wantedDose struct {
	drug string
	// spellings are its ORC-2 and ORC-3. They have a number in common.
	spellings [2]string
	// ids are those under which the cell has admitted it.
	ids                  []string
	withdrawn, cancelled bool
}

// A ward sends messages about one patient's doses. Each dose's filler's number is the next one's placer's.
type ward struct {
	*waitingCell
	door    *fixture
	random  *rand.Rand
	doses   []*wantedDose
	waiting []string
	history []string
}

func newWard(t *testing.T, door *fixture, seed uint64) *ward {
	c := newWaitingCell(t, byEither)
	w := &ward{waitingCell: c, door: c.behind(door), random: rand.New(rand.NewPCG(seed, 0))}
	for i := 1; i <= 3; i++ {
		short := fmt.Sprint("|", i+1)
		if seed%4 == 0 {
			short = fmt.Sprint(i, "|")
		}
		w.doses = append(w.doses, &wantedDose{drug: fmt.Sprint("d", i), spellings: [2]string{fmt.Sprint(i, "|", i+1), short}})
	}
	return w
}

func (w *ward) count(dose *wantedDose, stateOrReason string) (n int) {
	for _, id := range dose.ids {
		if record := w.cell.Lookup(id); record.State == stateOrReason || record.Reason == stateOrReason {
			n++
		}
	}
	return n
}

func (w *ward) failIf(broken bool, dose *wantedDose, what string) {
	if broken {
		w.t.Fatalf("%s %s: %s", dose.spellings[0], what, strings.Join(w.history, "; "))
	}
}

func (w *ward) say(control string, dose *wantedDose) {
	numbers := dose.spellings[w.random.IntN(2)]
	said := control + " " + numbers + " " + dose.drug
	answer := w.door.tell(w.t, said)
	w.history = append(w.history, said+" gets "+answer)
	if control == "NW" {
		id, _, _ := strings.Cut(strings.TrimPrefix(numbers, "|"), "|")
		if answer != "taken" && !slices.Contains(dose.ids, id) {
			dose.ids, w.waiting = append(dose.ids, id), append(w.waiting, id)
		}
		return
	}
	w.failIf(w.count(dose, pharmacy.Pending) > 0, dose, "was not stopped")
	w.failIf((answer == "too_late") != (w.count(dose, pharmacy.Dispensed) > 0), dose, "got an untrue answer")
	dose.withdrawn = true
	dose.cancelled = dose.cancelled || control == "DC" && answer == "AA"
}

// serve ends the order that has waited longest.
func (w *ward) serve() {
	w.waiting = slices.DeleteFunc(w.waiting, func(id string) bool { return w.cell.Lookup(id).State != pharmacy.Pending })
	if len(w.waiting) == 0 {
		return
	}
	id := w.waiting[0]
	w.cell.Reply("formulary", id, et.Free)
	w.cell.Reply("cabinet", id, []string{et.Released, et.Empty}[w.random.IntN(2)])
	w.history = append(w.history, id+" is "+w.cell.Lookup(id).State)
}

func (w *ward) step() {
	controls := []string{"NW", "NW", "NW", "HD", "DC", "DC"}
	if i := w.random.IntN(len(controls) + 1); i < len(controls) {
		w.say(controls[i], w.doses[w.random.IntN(len(w.doses))])
	} else {
		w.serve()
	}
	for _, dose := range w.doses {
		leaving := w.count(dose, pharmacy.Pending) + w.count(dose, pharmacy.Dispensed)
		w.failIf(leaving > 1, dose, "leaves twice")
		w.failIf(leaving > 0 && dose.cancelled, dose, "leaves after its cancellation got AA")
		w.failIf(w.count(dose, once.Cancelled) > 0 && !dose.withdrawn, dose, "was stopped by another's cancellation")
	}
}

func TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving(t *testing.T) {
	door := newConfiguredFixture(t, byEither)
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newWard(t, door, seed)
			for range 20 {
				w.step()
			}
		})
	}
}
