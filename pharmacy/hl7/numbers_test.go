package hl7

import (
	"context"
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
	t *testing.T
	// meanwhile, unless nil, happens just before the next order reaches the log.
	meanwhile func()
}

func newWaitingCell(t *testing.T, tables *settings.Tables) *waitingCell {
	cell := et.New(t, namedBy(tables))
	cell.Tick(31 * time.Minute) // to MSH-7
	return &waitingCell{cellDesk: &cellDesk{cell: cell}, t: t}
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
	if meanwhile := c.meanwhile; meanwhile != nil {
		c.meanwhile = nil
		meanwhile()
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

func (c *waitingCell) send(tables *settings.Tables, text string) string {
	return c.behind(newConfiguredFixture(c.t, tables)).exchange(c.t, text)
}

// behind puts the cell behind a fixture's door.
func (c *waitingCell) behind(f *fixture) *fixture {
	app := *pharmacy.App
	app.Doors = func(server *once.Server[pharmacy.Request]) error {
		f.service = pharmacy.Service{Server: server}
		return nil
	}
	_, err := host.New(&config.Deployment{App: app.Definition()}, config.Replica{}, c, f.keeper)
	must(c.t, err)
	return f
}

// tell sends a message such as "NW P|F", which has ORC-1, ORC-2 and ORC-3, and may end with a drug. It returns AA or the reason.
func (f *fixture) tell(t *testing.T, said string) string {
	words := strings.Fields(said + " d1")
	placer, filler, _ := strings.Cut(words[1], "|")
	ack := f.exchange(t, with("ORC-1", words[0], "ORC-2", placer, "ORC-3", filler, "RXE-2", words[2]))
	return ack[strings.LastIndex(ack, ":")+1:]
}

var byEither = siteOf(settings.Site{Fields: map[string][]string{"order_id": {"ORC-2", "ORC-3"}}})

// play takes steps with "; " between: a message and its answer, an id and its state, or a change of naming.
func (c *waitingCell) play(tables *settings.Tables, script string) {
	for step := range strings.SplitSeq(script, "; ") {
		if said, want, isMessage := strings.Cut(step, " gets "); isMessage {
			if got := c.behind(newConfiguredFixture(c.t, tables)).tell(c.t, said); got != want {
				c.t.Errorf("%s got %s, want %s", said, got, want)
			}
		} else if id, state, isState := strings.Cut(step, " is "); isState {
			c.cell.Want(id, state)
		} else if id, leaves := strings.CutSuffix(step, " leaves"); leaves {
			c.cell.Reply("formulary", id, et.Free)
			c.cell.Reply("cabinet", id, et.Released)
		} else if step == "a minute passes" {
			c.cell.Tick(time.Minute)
		} else {
			tables = map[string]*settings.Tables{"by filler": byFiller}[step]
			c.apply(c.t, tables)
		}
	}
}

func TestAnOrderIsOneUnderEachOfItsNumbers(t *testing.T) {
	for name, c := range map[string]struct {
		script string
	}{
		"the order gains one":           {"NW |F^rx gets pending; NW P^cpoe|F^rx gets taken"},
		"the cancellation gains one":    {"NW |F^rx gets pending; DC P^cpoe|F^rx gets AA; F is failed cancelled"},
		"the order loses one":           {"NW P|F gets pending; NW |F gets taken"},
		"the cancellation loses one":    {"NW P^cpoe|F^rx gets pending; DC |F^rx gets AA; P is failed cancelled; DC |F^rx gets AA"},
		"and is too late":               {"NW P|F gets pending; P leaves; DC |F gets too_late; DC |F gets too_late"},
		"and is a hold":                 {"NW P|F gets pending; HD |F gets AA; P is failed cancelled; NW P2|F gets pending"},
		"an early one lacks one":        {"DC |F gets AA; NW P|F gets cancelled"},
		"an early one has one more":     {"DC P|F gets AA; NW |F gets cancelled"},
		"an early one gains one":        {"DC P| gets AA; DC P|F gets AA; NW |F gets cancelled"},
		"and is taken in either form":   {"DC P| gets AA; DC P|F gets AA; DC P|G gets AA; NW P|F gets cancelled"},
		"a cancelled order gains one":   {"NW |F gets pending; DC |F gets AA; NW P|F gets taken"},
		"a held order is resumed":       {"NW |F gets pending; HD |F gets AA; NW P|F gets pending"},
		"a hold follows an early one":   {"HD P| gets unsupported; DC P| gets AA; HD P| gets AA"},
		"unless it was then cancelled":  {"NW |F gets pending; HD |F gets AA; DC |F gets AA; HD |F gets AA; NW P|F gets taken"},
		"two early ones share an id":    {"DC 2|3 gets AA; DC |2 gets AA; NW 1|2 gets cancelled; NW 2|3 gets cancelled"},
		"or differ in another number":   {"DC P|F gets AA; DC P|G gets AA; NW |F gets cancelled; NW |G gets cancelled"},
		"one has met its order":         {"NW P|F gets pending; DC |F gets AA; NW Q|F gets pending"},
		"or was too late for it":        {"NW P|F gets pending; P leaves; DC |F gets too_late; NW Q|F gets pending"},
		"two doses share one":           {"NW P|F gets pending; NW Q|F gets pending; DC R|F gets AA; DC P|F gets AA; Q is pending"},
		"and it cancels what it can":    {"NW P|F gets pending; P leaves; NW Q|F gets pending; DC |F gets too_late; Q is failed cancelled"},
		"two counters overlap":          {"NW 2|3 gets pending; NW 3|4 gets pending; DC 1|2 gets AA; DC 4|5 gets AA; 2 is pending; 3 is pending"},
		"and one number is of two":      {"NW 2|3 gets pending; NW 3|4 gets pending; DC |3 gets AA; 2 is failed cancelled; 3 is pending"},
		"one placed anew has lost one":  {"NW P|F gets pending; HD P|F gets AA; NW |F gets pending; DC P|F gets AA; F is failed cancelled"},
		"or has gained one":             {"NW |F gets pending; HD |F gets AA; NW P|F gets pending; HD |F gets AA; P is failed cancelled"},
		"or follows a failure":          {"NW P|F gets pending; a minute passes; NW |F gets pending; F leaves; DC P|F gets too_late; DC P|F gets too_late"},
		"a next dose is no successor":   {"NW |F gets pending; NW P|F d2 gets pending; HD |F gets AA; DC |F gets AA; DC |F gets AA; P is pending"},
		"nor is one after a DC":         {"NW |F gets pending; DC |F gets AA; NW P|F d2 gets pending; DC |F gets AA; P is pending"},
		"an order takes a shared id":    {"DC 2|3 gets AA; DC |2 gets AA; NW 2|3 gets cancelled; DC |2 gets AA; NW 1|2 gets cancelled"},
		"its namespace is respelt":      {"NW |F^rx gets pending; NW P|F^rx^1.2^ISO gets taken; NW |G gets pending; NW Q|G^rx gets taken"},
		"a wording lacks the number":    {"DC 2| gets AA; DC 2|3 gets AA; NW 3|4 gets pending"},
		"nor is another drug":           {"NW |F gets pending; HD |F gets AA; NW P|F d2 gets pending; DC |F gets AA; P is pending"},
		"one number is in both fields":  {"NW B|B gets pending; NW A|B d2 gets pending; DC |B gets AA; B is failed cancelled"},
		"another filler has the number": {"NW P|F^rx gets pending; DC |F^lab gets AA; P is pending"},
	} {
		t.Run(name, func(t *testing.T) { newWaitingCell(t, byEither).play(byEither, c.script) })
	}
}

func TestTwoNumberingsOfAnOrderInFlightAtOnceReleaseOneDose(t *testing.T) {
	c := newWaitingCell(t, byEither)
	c.meanwhile = func() { c.play(byEither, "NW |F gets pending") }
	c.play(byEither, "NW P|F gets taken")
}

func TestACancellationFindsItsOwnOrderAcrossAChangeOfNaming(t *testing.T) {
	for name, script := range map[string]string{
		"it came before the change":       "DC P|F gets AA; by filler; NW P|F gets cancelled; NW P|F gets cancelled; NW Q|G gets pending",
		"its name is an older order's":    "NW 2|3 gets pending; by filler; NW 7|2 gets taken; DC 7|2 gets other_order; 2 is pending",
		"its name is another's former":    "by filler; DC |2 gets AA; NW 2|3 gets pending",
		"its sender has moved the number": "NW 2| gets pending; by filler; DC |2 gets AA; 2 is failed cancelled",
	} {
		t.Run(name, func(t *testing.T) { newWaitingCell(t, byPlacer).play(byPlacer, script) })
	}
}

func TestACancellationFromAfterAChangeOfNamingStopsNoOrderByItsFormerName(t *testing.T) {
	c := newWaitingCell(t, byPlacer)
	c.apply(t, byFiller)
	c.cell.Tick(time.Second)
	c.cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "2"}}})
	c.play(byFiller, "NW 2|3 gets pending")
}

func TestACancellationByASecondNumberStopsItsOrderOrIsRefused(t *testing.T) {
	for _, row := range []struct{ sender, patient, ack, state string }{
		{"PHARM", "p1", "AE F:other_order", "pending"},
		{"PHARM", "", "AE F:other_order", "pending"},
		{"CPOE", "p9", "AE F:other_order", "pending"},
		{"THEATRE", "p9", "AA", "pending"},
	} {
		c := newWaitingCell(t, byEither)
		c.send(byEither, with("MSH-3", "CPOE", "ORC-2", "P", "ORC-3", "F"))
		if got := c.send(byEither, with("MSH-3", row.sender, "PID-3", row.patient, "ORC-1", "DC", "ORC-2", "", "ORC-3", "F")); got != row.ack {
			t.Errorf("%+v got %s", row, got)
		}
		c.cell.Want("P", row.state)
	}
}

// CPOE has an order with the filler's number F. So has THEATRE, whose cancellation comes before its order.
func TestAnEarlyCancellationStopsItsOrderJustIfItWasAccepted(t *testing.T) {
	type step struct{ sender, control, placer, want string }
	for name, steps := range map[string][]step{
		"refused for its second number": {
			{"CPOE", "NW", "", "pending"}, {"THEATRE", "DC", "B", "other_order"}, {"THEATRE", "DC", "B", "other_order"},
			{"THEATRE", "NW", "B", "pending"}, {"THEATRE", "DC", "B", "AA"}, {"THEATRE", "NW", "B", "cancelled"}, {"CPOE", "NW", "", "pending"},
		},
		"refused for its id": {
			{"CPOE", "NW", "A", "pending"}, {"THEATRE", "DC", "", "other_order"}, {"THEATRE", "NW", "", "pending"}, {"THEATRE", "DC", "", "AA"},
		},
		"refused, and its id stays free": {{"CPOE", "NW", "", "pending"}, {"THEATRE", "DC", "B", "other_order"}, {"WARD", "NW", "B", "pending"}},
		"a hold is refused alike":        {{"CPOE", "NW", "", "pending"}, {"THEATRE", "HD", "B", "other_order"}, {"THEATRE", "NW", "B", "pending"}},
		"accepted, and sent again": {
			{"THEATRE", "DC", "B", "AA"}, {"CPOE", "NW", "", "pending"}, {"THEATRE", "DC", "B", "AA"}, {"THEATRE", "NW", "B", "cancelled"},
		},
		"another's is no repeat of it": {{"THEATRE", "DC", "", "AA"}, {"CPOE", "NW", "A", "pending"}, {"PHARM", "DC", "", "other_order"}},
	} {
		c := newWaitingCell(t, byEither)
		for i, s := range steps {
			drug := map[string]string{"CPOE": "d1", "THEATRE": "d2", "WARD": "d3"}[s.sender]
			got := c.send(byEither, with("MSH-3", s.sender, "ORC-1", s.control, "ORC-2", s.placer, "ORC-3", "F", "RXE-2", drug))
			if !strings.HasSuffix(got, s.want) {
				t.Errorf("%s: step %d, %v, got %s", name, i, s, got)
			}
		}
	}
}

func TestARenumberedResendIsKnownWhateverTheTablesNowMakeOfIt(t *testing.T) {
	readBy := func(tables intake.Tables) *settings.Tables {
		tables.Hospitals, tables.DrugSystems = []string{et.Hospital}, []string{"L"}
		return &settings.Tables{Sites: byEither.Sites, Vocabularies: []intake.Tables{tables}}
	}
	for _, tables := range []intake.Tables{{Wards: map[string]string{"c1": "c2"}}, {Drugs: []intake.Drug{{ID: "d2", Codes: []string{"L|d1"}}}}} {
		c := newWaitingCell(t, byEither)
		c.play(readBy(intake.Tables{}), "NW |F d1^^L gets pending")
		c.play(readBy(tables), "NW P|F d1^^L gets taken; NW Q|G d1^^L gets pending")
	}
}

func TestACancellationWithOnlyAnIDGainsNoNumberFromAnother(t *testing.T) {
	c := newWaitingCell(t, byEither)
	c.cell.Commit(&wire.Command{Kind: &wire.Command_Cancel{Cancel: &wire.Cancel{Tenant: et.Hospital, Id: "2"}}})
	c.play(byEither, "DC 2|3 gets AA; NW 3|4 gets pending")
}

func TestAHeldDoseThatIsDatedAnewIsStoppedByItsFirstNumber(t *testing.T) {
	c := newWaitingCell(t, byEither)
	c.play(byEither, "NW |F gets pending; HD |F gets AA")
	c.send(byEither, edit(with("ORC-2", "P", "ORC-3", "F"), "083000", "083030"))
	c.play(byEither, "P is pending; DC |F gets AA; P is failed cancelled")
}

func TestACancellationStopsTheDoseThatFollowedAnEmptyBin(t *testing.T) {
	for _, row := range []struct{ reason, quantity, drug, state string }{
		{"out_of_stock", "2", "d1", "failed cancelled"},
		{"out_of_stock", "2", "d2", "pending"},
		{"dose_limit", "1000", "d1", "pending"},
	} {
		c := newWaitingCell(t, byEither)
		c.send(byEither, with("ORC-2", "", "ORC-3", "F", "RXE-10", row.quantity))
		if c.cell.Reply("formulary", "F", et.Free); row.reason == "out_of_stock" {
			c.cell.Reply("cabinet", "F", `{"released":false,"remaining":0}`)
		}
		c.cell.Want("F", "rejected "+row.reason)
		c.send(byEither, with("ORC-2", "A", "ORC-3", "F", "PV1-3", "c2", "RXE-2", row.drug))
		c.play(byEither, "A is pending; DC |F gets AA; A is "+row.state)
	}
}
