package hl7

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	et "larchfield.example/unidose/internal/core/engine/enginetest"
	"larchfield.example/unidose/internal/core/replica"
	"larchfield.example/unidose/internal/core/wire"
	"larchfield.example/unidose/internal/front/host"
	"larchfield.example/unidose/internal/node/trail"
	"larchfield.example/unidose/internal/node/trail/trailtest"
	"larchfield.example/unidose/internal/setup/config"
	"larchfield.example/unidose/once"
	"larchfield.example/unidose/pharmacy"
	"larchfield.example/unidose/pharmacy/intake"
	"larchfield.example/unidose/pharmacy/settings"
)

// A waitingCell is a replica with a real engine behind the real service. Its orders wait for the formulary.
type waitingCell struct {
	*cellDesk
	t    *testing.T
	door *fixture
}

func newWaitingCell(t *testing.T, named func(*wire.Settings)) *waitingCell {
	return newWaitingCellBehind(t, newFixture(t), named)
}

func newWaitingCellBehind(t *testing.T, door *fixture, named func(*wire.Settings)) *waitingCell {
	c := &waitingCell{cellDesk: newCellDesk(t, named), t: t, door: door}
	app := *pharmacy.App
	app.Doors = func(server *once.Server[pharmacy.Request]) error {
		c.door.service = pharmacy.Service{Server: server}
		return nil
	}
	_, err := host.New(&config.Deployment{App: app.Definition()}, config.Replica{}, c, c.door.keeper)
	must(t, err)
	return c
}

func (c *waitingCell) Do(_ context.Context, request *replica.Request, _ time.Duration) replica.Answer {
	switch {
	case request.Read != nil:
		ready := request.Read(c.cell.Engine, c.cell.LastPosition())
		if ready && request.Scan != nil {
			request.Scan(c.cell.View(c.cell.Disk))
		}
		return replica.Answer{Unavailable: !ready}
	case request.Command != nil:
		receipt := c.cell.Commit(request.Command)
		return replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why, Record: receipt.Record}
	}
	asked := request.Tasks.At(0)
	receipt := c.cell.Commit(wire.CommandOf(asked))
	return replica.Answer{Refusal: receipt.Refusal, Why: receipt.Why, Record: c.cell.Record(asked.Tenant, asked.ID)}
}

func (c *waitingCell) DoorTerms() *once.Terms { return c.Terms() }

func (c *waitingCell) Deployment() *config.Deployment {
	return &config.Deployment{App: pharmacy.Definition}
}

func (c *waitingCell) Trail() *trail.Recorder { return trailtest.New(c.t) }

// tell sends a message such as "NW P|F", which has ORC-1, ORC-2 and ORC-3, and then any fields such as ORC-8=rx.
// It returns AA or the last reason.
func (c *waitingCell) tell(said string) string {
	words := strings.Fields(said)
	placer, filler, _ := strings.Cut(words[1], "|")
	fields := []string{"ORC-1", words[0], "ORC-2", placer, "ORC-3", filler}
	for _, word := range words[2:] {
		field, value, _ := strings.Cut(word, "=")
		fields = append(fields, field, value)
	}
	ack := c.door.exchange(c.t, with(fields...))
	return ack[strings.LastIndex(ack, ":")+1:]
}

// play takes steps with "; " between.
func (c *waitingCell) play(script string) {
	for step := range strings.SplitSeq(script, "; ") {
		if said, want, isMessage := strings.Cut(step, " gets "); isMessage {
			if got := c.tell(said); got != want {
				c.t.Errorf("%s got %s, want %s", said, got, want)
			}
		} else if id, state, isState := strings.Cut(step, " is "); isState {
			c.cell.Want(id, state)
		} else {
			c.happen(strings.Cut(step, " "))
		}
	}
}

func (c *waitingCell) happen(verb, object string, _ bool) {
	switch verb {
	case "list":
		c.cell.Reply("formulary", object, et.Free)
	case "release":
		c.cell.Reply("cabinet", object, et.Released)
	case "empty":
		c.cell.Reply("cabinet", object, et.Empty)
	case "override":
		c.cell.Commit(&wire.Command{Kind: &wire.Command_Override{Override: &wire.Override{Tenant: et.Hospital, Id: object}}})
	case "cancel":
		c.cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: object}}})
	case "wait":
		length, err := time.ParseDuration(object)
		must(c.t, err)
		c.cell.Tick(length)
	case "by":
		c.apply(c.t, map[string]*settings.Tables{"placer": byPlacer, "filler": byFiller}[object])
		c.cell.Tick(time.Second)
	default:
		c.t.Fatalf("there is no step %s", verb)
	}
}

func playEach(t *testing.T, named func(*wire.Settings), scripts map[string]string) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { newWaitingCell(t, named).play(script) })
	}
}

func TestOnlyItsKeyNamesAnOrder(t *testing.T) {
	playEach(t, namedBy(byFiller), map[string]string{
		"an order lacks it":           "NW P|F gets pending; NW P| gets malformed",
		"a cancellation lacks it":     "NW P|F gets pending; DC P| gets malformed; F is pending; DC |F gets AA; F is failed cancelled",
		"an order gains a number":     "NW |F gets pending; NW P|F gets taken; DC P|F gets AA; F is failed cancelled",
		"two counters overlap":        "NW 100|101 gets pending; NW 101|102 gets pending; DC |101 gets AA; 101 is failed cancelled; 102 is pending",
		"a cancellation comes first":  "DC |F gets no_order; DC P|F gets no_order; NW P|F gets cancelled",
		"a held order is placed anew": "NW P|F gets pending; HD P|F gets AA; NW P|G gets pending; DC P|G gets AA; G is failed cancelled",
		"a hold leaves its id free":   "HD P|F gets unsupported; NW P|F gets pending",
	})
}

// later is a date past the change and orders.ahead.
const later = "ORC-9=20270104084000"

func TestAMessageFromBeforeAChangeOfKeyFindsOnlyARecordThatItsIDHas(t *testing.T) {
	playEach(t, namedBy(byPlacer), map[string]string{
		"a resend":                    "NW P|F gets pending; by filler; NW P|F gets cannot_tell; wait 1h; NW P|F gets cannot_tell",
		"an order dated just after":   "by filler; NW P|F ORC-9=20270104083500 gets cannot_tell; wait 9m; NW P|F " + later + " gets pending",
		"both keys agree":             "NW A|A gets pending; by filler; NW A|A gets pending; NW B|B gets pending; DC C|C gets no_order",
		"a cancellation":              "NW P|F gets pending; by filler; DC P|F gets cannot_tell; DC |F gets cannot_tell; DC P|F ORC-9= gets cannot_tell",
		"one that has its own date":   "NW P|F gets pending; by filler; wait 9m; DC P|F " + later + " gets cannot_tell; DC Q|G " + later + " gets no_order",
		"an early cancellation":       "DC P|F gets no_order; by filler; NW P|F gets cannot_tell",
		"its id is an older order's":  "NW 2|3 gets pending; by filler; NW 7|2 gets cannot_tell; DC 7|2 gets cannot_tell; 2 is pending",
		"its sender moves the number": "NW 2| gets pending; by filler; DC |2 gets AA; 2 is failed cancelled",
		"a later order is cancelled":  "by filler; wait 9m; NW P|F " + later + " gets pending; DC P|F gets AA; F is failed cancelled",
		"the key is changed back":     "NW P|F gets pending; by filler; by placer; NW P|F gets pending; NW Q|G gets cannot_tell",
	})
}

// convertedFrom gives a cell the text that format 12 had for those fields.
func convertedFrom(paths string) func(*wire.Settings) {
	return func(s *wire.Settings) {
		s.Agreed = `{"*":{"fields.hospital":["MSH-4"],"fields.order_id":[` + paths + `]}}`
	}
}

func TestTheConversionRefusesOnlyWhatMayHaveHadAnotherID(t *testing.T) {
	playEach(t, convertedFrom(`"ORC-2"`), map[string]string{
		"the usual key": "cancel F; by placer; NW P|F gets pending; DC Q|G gets no_order; DC P|F gets AA",
	})
	for _, change := range []string{"by placer", "by filler"} {
		c := newWaitingCell(t, convertedFrom(`"ORC-2","ORC-3"`))
		c.cell.Offer(c.cell.Order("F", "p1", "d1")) // Its message had no ORC-2.
		c.play(change + "; NW P|F gets cannot_tell; DC P|F gets cannot_tell")
	}
	playEach(t, convertedFrom(`"ORC-2","ORC-3"`), map[string]string{
		"the first of two":                     "by placer; NW P|F gets pending",
		"the last of two":                      "by filler; NW P|F gets cannot_tell; NW |G gets pending",
		"a cancellation waits under the other": "cancel F; by placer; NW P|F gets cannot_tell; NW Q|G gets pending",
		"it is sent again":                     "cancel F; by placer; DC P|F gets no_order; NW P|F gets cannot_tell",
		"a later one is another order's":       "by placer; cancel F; NW P|F gets pending",
	})
}

func TestACellThatWentByItsFilesRefusesOnlyANumberThatHasAnOrder(t *testing.T) {
	c := newWaitingCell(t, namedBy(byFiller))
	c.cell.Offer(c.cell.Order("P", "p1", "d1"))
	terms, now := *c.Terms(), time.UnixMilli(c.cell.NowMS())
	terms.Former = []once.Agreed{{Until: now, LatestDate: now.Add(5 * time.Minute)}}
	c.lagging, c.door.tables = &terms, byFiller
	c.play("NW P|F gets cannot_tell; DC P|F gets cannot_tell; NW Q|G gets pending; DC R|H gets no_order")
}

func TestADoorThatKnowsOfNoFormerKeyPlacesAndCancelsNothing(t *testing.T) {
	c := newWaitingCell(t, namedBy(byFiller))
	c.play("NW P|F gets pending; by placer")
	c.lagging = &once.Terms{} // It has just started, and its file has the cell's key.
	c.play("NW P|F gets unavailable; DC P|F gets unavailable")
}

func TestACancellationOfACourseStopsItsDoses(t *testing.T) {
	playEach(t, namedBy(byPlacer), map[string]string{
		"they wait":              "NW 1| ORC-8=rx gets pending; NW 2| ORC-8=rx&cpoe^f gets pending; NW 3| ORC-8=ry gets pending; DC rx| gets no_order; 1 is failed cancelled; 2 is failed cancelled; 3 is pending",
		"one comes later":        "DC rx| gets no_order; NW 1| ORC-8=rx gets cancelled",
		"by the JSON door":       "NW 1| ORC-8=rx gets pending; cancel rx; 1 is failed cancelled; NW 2| ORC-8=rx gets cancelled",
		"another sender has it":  "NW 1| ORC-8=rx MSH-3=pharmacy gets pending; DC rx| gets no_order; 1 is failed cancelled",
		"one has left":           "NW 1| ORC-8=rx gets pending; list 1; release 1; DC rx| gets no_order; 1 is dispensed",
		"one is leaving":         "NW 1| ORC-8=rx gets pending; list 1; DC rx| gets pending; DC rx| gets pending; release 1; DC rx| gets too_late",
		"its bin is empty":       "NW 1| ORC-8=rx gets pending; list 1; DC rx| gets pending; empty 1; DC rx| gets no_order",
		"one is overridden":      "NW 1| ORC-8=rx RXE-10=9 gets pending; list 1; override 1; DC rx| gets no_order; 1~o is failed cancelled",
		"or is later":            "NW 1| ORC-8=rx RXE-10=9 gets pending; list 1; DC rx| gets no_order; override 1; 1~o is failed cancelled",
		"the first has its id":   "NW rx| gets pending; list rx; release rx; NW 2| ORC-8=rx gets pending; DC rx| gets too_late; 2 is failed cancelled",
		"it is an old course":    "NW 1| ORC-8=rx gets pending; DC rx| ORC-9=20260101 gets no_order; 1 is failed cancelled",
		"another patient's":      "NW 1| ORC-8=rx gets pending; DC rx| PID-3=p9 gets other_order; 1 is pending; DC ry| PID-3=p9 gets no_order; NW 2| ORC-8=ry gets pending",
		"another namespace's":    "NW 1| ORC-8=rx&cpoe gets pending; DC rx^lab| gets other_order; 1 is pending",
		"a hold is not kept":     "NW 1| gets pending; HD 1| gets AA; NW 2| ORC-8=1 gets pending; HD rx| gets unsupported",
		"by its filler's number": "NW 1| ORC-8=^F gets pending; NW 2| ORC-8=F gets pending; DC rx|F gets no_order; 1 is failed cancelled; 2 is pending; NW 3| ORC-8=^F gets cancelled; NW F| gets pending",
		"and it is leaving":      "NW 1| ORC-8=^F gets pending; list 1; DC rx|F gets pending; release 1; DC rx|F gets too_late",
		"which a dose shares":    "NW 1|F ORC-8=^F gets pending; NW 2|F ORC-8=^F gets pending; DC 1|F gets AA; 2 is pending; NW 3|F ORC-8=^F gets pending",
		"which two courses have": "DC rx|F gets no_order; DC ry|F PID-3=p9 gets no_order; NW 1| ORC-8=^F gets cancelled; NW 2| ORC-8=^F PID-3=p9 gets cancelled; NW 3| ORC-8=^F PID-3=p8 gets pending",
		"which is another's id":  "NW 1| ORC-8=^F gets pending; DC F| gets no_order; 1 is pending",
		"a dose is no course":    "NW 1| ORC-8=rx gets pending; NW 2| ORC-8=rx gets pending; DC 1| ORC-8=rx gets AA; 2 is pending",
	})
	playEach(t, namedBy(byFiller), map[string]string{
		"by its filler's number": "NW |1 ORC-8=P^F gets pending; DC |P gets no_order; 1 is pending; DC P|F gets no_order; 1 is failed cancelled",
		"by its placer's number": "NW |1 ORC-8=P gets pending; DC P|F gets no_order; 1 is failed cancelled; NW |2 ORC-8=P gets cancelled",
	})
}

func TestACancellationIsNeverToldThatAForgottenDoseDidNotLeave(t *testing.T) {
	playEach(t, namedBy(byPlacer), map[string]string{
		"it has the order's date": "NW 1| gets pending; list 1; release 1; DC 1| gets too_late; wait 169h; wait 1s; DC 1| gets too_old",
		"it has none":             "NW 1| gets pending; list 1; release 1; wait 169h; wait 1s; DC 1| ORC-9= gets no_order; DC 1| gets too_old",
		"its order is known":      "NW 1| gets pending; DC 1| ORC-9=20260101 gets AA; DC 2| ORC-9=soon gets no_order",
	})
}

func TestAResendIsToldOfItsOverride(t *testing.T) {
	for script, want := range map[string]string{
		"wait 1s":                           "except by a pharmacist's override",
		"override 1":                        `the order 1\R\o, is unfinished and may release its dose`,
		"override 1; list 1~o; release 1~o": `its dose was released by its override, the order 1\R\o`,
		"override 1; wait 1m":               "is failed too: no dose was or will be released",
	} {
		c := newWaitingCell(t, namedBy(byPlacer))
		c.play("NW 1| RXE-10=9 gets pending; list 1; " + script)
		resend := c.door.complete(with("ORC-2", "1", "RXE-10", "9"))
		if ack := string(c.door.open(t.Context(), c.door.keeper.Check, resend, false).answer(t.Context())); !strings.Contains(ack, want) {
			t.Errorf("after %s it gets %q", script, ack)
		}
	}
}

// A wantedDose is what a prescriber means. Its filler's number is the next one's placer's.
type wantedDose struct {
	spellings            []string
	withdrawn, cancelled bool
}

func TestAWithdrawalStopsItsDoseAndNoOtherInAnyInterleaving(t *testing.T) {
	door := newFixture(t)
	for seed := range uint64(200) {
		random, c := rand.New(rand.NewPCG(seed, 0)), newWaitingCellBehind(t, door, namedBy(byFiller))
		var doses []*wantedDose
		for i := 1; i <= 3; i++ {
			doses = append(doses, &wantedDose{spellings: []string{fmt.Sprint(i, "|", i+1), fmt.Sprint("|", i+1), fmt.Sprint(i, "|")}})
		}
		// ends counts the records of a dose, under any id, by their state or reason.
		ends := func(dose int) map[string]int {
			counts := map[string]int{}
			for id := range 5 {
				if c.cell.Record(et.Hospital, fmt.Sprint(id)) == nil {
					continue
				}
				if record := c.cell.Lookup(fmt.Sprint(id)); record.Drug == fmt.Sprint("d", dose) {
					counts[record.State]++
					counts[record.Reason]++
				}
			}
			return counts
		}
		for range 20 {
			i, control := random.IntN(len(doses)), []string{"NW", "NW", "NW", "HD", "DC", "DC", "serve"}[random.IntN(7)]
			if id := fmt.Sprint(i + 2); control == "serve" && ends(i)[pharmacy.Pending] > 0 {
				c.play("list " + id + "; " + []string{"release ", "empty "}[random.IntN(2)] + id)
			} else if control != "serve" {
				answer := c.tell(fmt.Sprint(control, " ", doses[i].spellings[random.IntN(3)], " RXE-2=d", i))
				if control != "NW" && answer != "malformed" {
					doses[i].withdrawn = true
					doses[i].cancelled = doses[i].cancelled || answer == "AA" || answer == "no_order"
					if counts := ends(i); counts[pharmacy.Pending] > 0 || (answer == "too_late") != (counts[pharmacy.Dispensed] > 0) {
						t.Fatalf("seed %d: a withdrawal got %s, and left %v", seed, answer, counts)
					}
				}
			}
			for i, dose := range doses {
				counts := ends(i)
				leaving := counts[pharmacy.Pending] + counts[pharmacy.Dispensed]
				if leaving > 1 || leaving > 0 && dose.cancelled || counts[once.Cancelled] > 0 && !dose.withdrawn {
					t.Fatalf("seed %d: %+v has %v", seed, dose, counts)
				}
			}
		}
	}
}

func TestThePlacersNumberNamesNothingNewWhereFHIRGoesByTheFillers(t *testing.T) {
	inFHIR := []intake.Tables{{Hospitals: []string{et.Hospital}, FHIROrderID: intake.Filler}}
	playEach(t, namedBy(&settings.Tables{Vocabularies: inFHIR}), map[string]string{
		"an order":              "NW P|F gets unsupported; NW P| gets unsupported",
		"a cancellation":        "DC P|F gets unsupported",
		"FHIR's key is changed": "by placer; NW P|F gets cannot_tell; DC P|F gets cannot_tell; wait 9m; NW P|F " + later + " gets pending",
	})
	playEach(t, namedBy(&settings.Tables{Vocabularies: inFHIR, Sites: byFiller.Sites}), map[string]string{"the keys agree": "NW P|F gets pending; DC P|F gets AA"})

	c := newWaitingCell(t, namedBy(byPlacer))
	c.play("NW P|F gets pending")
	c.apply(t, &settings.Tables{Vocabularies: inFHIR})
	c.play("NW P|F gets pending; NW Q|G gets unsupported; DC P|F gets AA; P is failed cancelled")
}

func TestOneOrderThroughTwoSitesOfAHospitalLeavesOnce(t *testing.T) {
	site := func(facility, hospital, key string) settings.Site {
		return settings.Site{Facility: facility, Hospital: hospital, Fields: map[string][]string{"order_id": {key}}}
	}
	hub := func(key string) settings.Site {
		s := site("B", "", key)
		s.Fields["hospital"] = []string{"ORC-21"}
		return s
	}
	const refused, placed = " gets unsupported", " gets pending"
	for name, c := range map[string]struct {
		sites  []settings.Site
		script string
	}{
		"the placer's yields": {[]settings.Site{site("A", "h1", "ORC-2"), site("B", "h1", "ORC-3")},
			"NW P|F MSH-4=A" + refused + "; NW P|F MSH-4=B" + placed + "; DC P|F MSH-4=A" + refused + "; F is pending"},
		"a site with no key yields": {[]settings.Site{{Facility: "h1"}, site("B", "h1", "ORC-3")}, "NW P|F" + refused + "; NW P|F MSH-4=B" + placed},
		"neither is the placer's": {[]settings.Site{site("A", "h1", "ORC-4"), site("B", "h1", "ORC-3")},
			"NW P|F ORC-4=G MSH-4=A" + refused + "; NW P|F ORC-4=G MSH-4=B" + refused},
		"a hub yields to the hospital's own": {[]settings.Site{site("A", "h1", "ORC-2"), hub("ORC-3")}, "NW P|F MSH-4=B" + refused + "; NW P|F MSH-4=A" + placed},
		"no site yields to a hub":            {[]settings.Site{hub("ORC-3")}, "NW P|F" + refused + "; NW P|F MSH-4=B" + placed},
		"the keys agree":                     {[]settings.Site{site("A", "h1", "ORC-3"), hub("ORC-3")}, "NW P|F MSH-4=A" + placed + "; NW P|G MSH-4=B" + placed},
		"two hospitals":                      {[]settings.Site{site("A", "h1", "ORC-2"), site("B", "h2", "ORC-3")}, "NW P|F MSH-4=A" + placed},
		"the other's key is changed": {[]settings.Site{{Facility: "h1"}, site("B", "h1", "ORC-3")},
			"NW P|F MSH-4=B" + placed + "; by placer; NW P|F gets cannot_tell; wait 9m; NW Q|G " + later + placed},
	} {
		t.Run(name, func(t *testing.T) {
			newWaitingCellBehind(t, newFixture(t, c.sites...), namedBy(&settings.Tables{Sites: c.sites})).play(strings.ReplaceAll(c.script, "MSH-4=B", "MSH-4=B ORC-21=h1"))
		})
	}
}
